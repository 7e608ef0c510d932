# Logical time lags after a start whose leader was paused

**This bug is open.** It was found after the release's code was frozen.

**How it showed.** A whole cluster restarted, with right clocks. One journal node was paused for 3.5 s, while a second restarted and the third was wiped. It led lane 0 from 0.1 s after it resumed.
For that whole term, 14 s, logical time was 0.89 s behind the clocks, so 108 commands ran late by the wall clock. None overlapped, repeated or was out of order. It was seen once, at `b63ef71c`; no earlier build was tried.

**Found by.** A tester, on the running system.

**Cause.** `noteClock` takes a sample that has waited in a socket for a fresh one. If both others' samples are old, the leader starts from the newer of them, the median of the three clocks.
`helm.steer` then narrows its leeway to 250 ms, because `least` and `most` are equal. With all three clocks heard they always are, so the old samples need not agree with each other.
Fresh samples now look like clocks that stepped ahead, and logical time waits 30 s to follow them. By the code, a new leader or `reprise cluster accept-clocks` ends the wait sooner.

The lag is the age of the newest sample. A running node sends one each second, so it should seldom be much over a second, however long the pause.

**Tests.** `TestFreshSamplesEndTheLagOfAPausedStart` gives a leader samples that are 0.89 s and 3 s old, and then fresh ones: logical time is 0.89 s behind for 30 s. It is marked as a known bug.
`TestOneStaleSampleLeavesNoLag` shows that one old sample does no harm. They prove that this cause gives such a lag. The samples of the real run were not examined, and that run was not repeated.

**A fix that is not applied.** [leeway-after-a-pause.patch](../experiments/leeway-after-a-pause.patch) changes one line: the leeway narrows no further than to cover the leader's own clock, up to 5.25 s.

- It passed the test above, the other tests of `internal/journal/lane`, and those in `clocks_test.go`, `leases_test.go` and `stops_test.go` of `internal/lab/sim`, once each. The known bug among those still shows.
- It was not checked on real processes, in the run that showed the bug, with five replicas, at a change of leader after a pause, or against the other tests.
- By the code, it has a cost. While a leader's own clock has been ahead since its term began, a second wrong clock can move logical time by up to 5.25 s at once, where the manual says 250 ms. And a lag of more than that still waits.
