# A passing doubt outlived its leader

**How it showed.** In the simulator, two of three journal nodes' clocks stepped a year ahead, and the leader died half a second later. Every device then stayed idle, although all other clocks were right. That would have lasted until the clocks were set, or for 3.6 days. No release had this.

**Found by.** An independent tester (a model), by reading.

**Cause.** A leader whose clock has stepped [doubts the time](windows-run-late-after-a-sleep.md) until it has heard the other machines again, which takes up to a second. Its successor took the doubted seal for that of a start after a stop, which only the replicas' clocks can end.

**Fix.** A successor keeps a seal's doubt only until it knows the clocks, and then judges anew. The doubt of a start or a sleep needs no seal: it is in each message from which a replica learns logical time.

**Test.** `TestADoubtFromTheJournalNodesClocksAloneOutlivesNoLeader`.

**What is left.** Before an upgrade is finalized, a successor of the last release still keeps the doubt. `reprise cluster` then says that no device runs, and to set the clocks.
