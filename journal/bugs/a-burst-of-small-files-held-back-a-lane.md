# A burst of small files held back a lane's archive

**How it showed.** A researcher may add 12,000 files at once, and a segment waits for every file of its time. Beside a distant bucket the lane's archive fell minutes behind, and a restore would have lost that much of everybody's inputs.

**Found by.** A test in simulated time, written with [the earlier fix](many-small-files-filled-a-node-and-stopped-the-archive.md).

**Cause.** The files were acknowledged sooner than the archive could take them.

**Fix.** The holders archive a burst's small files at once, each from another place in the list, and acknowledge it when they are done. Until then no segment hears of it, and the client is told to wait, as for the pace. A segment then passes over what its node has seen archived.
A burst is a claim beyond [an allowance](a-large-file-held-back-a-lane.md). It does not wait if it will be done within 2 s, if the archive refuses it, or if that has taken no file for 8 s.

| Rejected | Why |
|---|---|
| Archive the segment first, and name the late files | Every drill during a burst would need `--partial`, a restored job would lack files that it was told were saved, and some replica would have to remember the debt across a restart. |
| Pack small files | That is a new format in sweeps, restores and inheritance. It would still be the way to make bursts quick. |
| A smaller allowance | One request may list 12,000 files, and a folder takes them far sooner than a distant bucket. |

No format or message changes. A holder that restarts, or has the last release, lists the claim at once, and the segment waits as before.

**Test.** `TestOneResearchersBurstOfSmallFilesHoldsBackNoSegment` and `TestABurstWaitsLittleForAnArchiveThatIsQuickOrDown`.

**Cost.** Whoever saves thousands of files waits for the archive, and each holder reads each claim once. When the archive falls silent, a burst waits 8 s, once a minute.
