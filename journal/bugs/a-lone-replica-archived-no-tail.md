# A lone replica archived no tail

A lane lost its majority, and one replica ran on or came back. Without its [tail](../stalled-lanes.md#the-rules), a restore ends every lane at the stall. There were six ways to get none.

| Showed | Found by | Cause |
|---|---|---|
| A segment had closed just before the stall. | An independent tester (a model) | A tail waited for every closed segment, and a segment needs the word of most of its files' holders. |
| The test of that fix gave up waiting, once in 48 runs. | CI | A replica saves a commit only with its next entry. If the entry that closed a segment was its last, then after a restart its index was ahead of its commit, and waited for a leader. The tail read the rules from that empty index. |
| The replica lacked a pack. | A reading of the design (a model) | Only the lack of holders led to a tail. |
| A segment was archived after the tail. | The same | The replica remembered having written a tail, and a restore looked for one only after the last segment. |
| The tail was deleted. | An independent tester (a model) | The same memory. |
| The backlog was over 256 MiB. | The same | A tail was built in memory, so it had a limit. |

**Fix.** One rule: while a data lane stands still, each replica sees to it that the archive has all of its log. That runs beside the archiving of segments, and needs neither it nor the index.
It asks the archive where the segments end, checks that its log leads there, and looks again every 10 s. A tail is written and read as a stream, in the same format.
A restore also takes a tail that began before the last segment, if it has that segment's very entries.

**How the failure in CI was traced.** By reading what a restarted index waits for, and then by forcing it. With the saved commit set back to the segment's end, the test failed three times in three, with the same message. Unforced, it passed 24 runs in 24, so we cannot prove that CI met no other cause.
The test also had races of its own: it waited a minute for an idle segment that lasts a minute, and its pattern matched a temporary file.

**Tests.** `archive/standstill_test.go`, in simulated time. `TestAReplicaThatIsLeftAloneArchivesAClosedSegmentAsATail` now forces that order.

**Cost.** Each replica of a stalled lane lists its folder twice every 10 s. A restore reads a tail twice, as its checksum comes last.
