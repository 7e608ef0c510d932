# One back-off, one cache, and how files are replaced

A reading of the whole tree found the same plumbing written several times. None of these changes was timed.

| Concern | Now | What stays, and why |
|---|---|---|
| Waits that double | Twelve loops use `platform/backoff`, with the waits that they had. | Elections and moves of the lead double a wait by a count of recent events, which fades. Two patiences of clients have no cap. |
| Caches | The gateway's map of two generations went, for `golang-lru`. Ended jobs also expire by age, which takes one loop over the oldest. | The library's expiring cache has no floor of entries, and starts a goroutine that never ends. |
| Replacing a file | Three callers that stream use `replace.Stream`, or its unsynced form. | `replace.Files` follows links and keeps owners, which would be wrong in a script's folder. `disk.WriteFile` works on the simulator's disk, and the archive's store inside an `os.Root`. |

The old map held from one to two times its limit, and the library holds just the limit, at one allocation for each entry.

Python's `session.py` gave the checking and packing of commands to `_batching.py`. `Command`, `Batch` and `Session` stay, since the pickles of scripts' steps and of users name their module.

A search for runs of six equal lines in the product's Go, Python and JavaScript found idioms, such as a lock with its release, and no logic that was written twice. A later one, for five lines, found only more of those, the frozen schemas, and checkers that must share no code with what they check.
