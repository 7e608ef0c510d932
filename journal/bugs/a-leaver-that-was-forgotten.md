# A wiped leaver was waited for in vain

**How it showed.** A replica was moving away, its successor was given up for another, and it then lost its disk in a power cut. It never ran the lane again, and the others waited to hear from it.

**Found by.** A tester of the second release.

**Cause.** A lane recorded one leaving node, and giving up the successor overwrote it.

**Fix.** Each change of replicas also lists the earlier leavers that are still members, in `still_leaving`. They run the lane, and may run the grid.

**Test.** `TestAWipedLeaverIsNotWaitedForInVain`.

**Cost.** A field in the topology, which earlier releases pass on unread.
