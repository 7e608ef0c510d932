# A replica waited for uploads that had ended

**How it showed.** With five replicas and a checkpoint every 300 ms, one replica lacked some 50 packs for as long as the load lasted. `reprise cluster wait` and `may-stop` waited, although no node was down. A majority had every pack.

**Found by.** A tester, on the running system.

**Cause.** An upload ends once a majority has its packs, and then answers no more. A replica that was a little late still asked it first, and lost one of its four places for 750 ms each time. So it was late for the next checkpoint too.

**Fix.** Once a pack is committed, a transfer from its worker is given up, and peers are asked first.

**Test.** `TestACommittedPackIsNotAwaitedFromItsUpload`. Both runs that had failed then passed.

**Cost.** A pack that had partly come is fetched again from its start.

**What remains.** At that pace, on a busy machine, `reprise cluster` still names up to four packs now and then.
