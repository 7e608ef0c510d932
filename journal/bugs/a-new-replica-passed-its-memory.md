# A replica that took over a lane passed 1 GiB

**How it showed.** In the soak, three journal nodes went from under 400 MiB to between 1,053 and 1,196 within seconds of getting a lane's replica. The peak grew with the history.

**Found by.** The soak, with heap profiles.

**Cause.** The log's cache was bounded only by bytes, so a light load filled it with half a million small entries, about 110 MiB. A replica that caught up also queued a copy of its ledger for each checkpoint that it passed, about 50 MiB. The collector gave the heap twice all that again, and up to 750 MiB once it took the catching up for a heavy load.

**Fix.** A lane caches at most 32,768 entries, only the newest ledger waits to be saved, and a backlog earns the heap no room.

**Test.** `TestSmallEntriesDoNotFillTheCache`, `TestOnlyTheNewestLedgerWaitsToBeSaved`, `TestCatchingUpIsNotCountedAsLoad`, and [the soak](../soak.md).

**Cost.** A follower that is further behind is served from the disk.
