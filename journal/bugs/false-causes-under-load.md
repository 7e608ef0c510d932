# False causes under load

**How it showed.** On 400 nodes under load, `reprise cluster` said "no replica supplies its checkpoint; check the journal nodes' disks" while all disks were sound, and "lane 2 has no leader" for 30 s in which it had one.
`reprise status` blamed "a long operation or a busy worker" for a part that waited for a lane that was down.

**Found by.** Independent testers (models).

**Cause.** Each text took silence for one of its possible causes. A copy that loaded one checkpoint after another also looked stuck, if each look found it at the start of one.

**Fix.** A cause is named only on evidence, and otherwise the text says what is waited for.

| Names | Only if |
|---|---|
| Disks and the archive, for a checkpoint | Every replica has answered that it lacks it. |
| A disk, for slow commits | That replica says that its writes take over 250 ms. |
| The nodes and the network, for a lane's leader | Half of its replicas do not answer either. If most follow one leader, that is named. |
| A lane or memory, for a part | Its copy is holding it for that. |

**Limit.** Full cores and full links look alike, so slow commits name neither. An index that stands still and a replica that lags name no cause.

**Tests.** `trouble_test.go` in `internal/exec/copies`, `TestSoundDisksAreNotBlamedForSlowCommits`, `TestALaneIsNotCalledLeaderlessForASlowAnswer` and `TestStatusNamesOnlyWhatAPartWaitsFor`.
