# Logical time lags after a start whose leader was paused

**How it showed.** A whole cluster restarted, with right clocks. One journal node was paused for 3.5 s, while a second restarted and the third was wiped. It led lane 0 from 0.1 s after it resumed.
For that whole term, 14 s, logical time was 0.89 s behind the clocks, so 108 commands ran late by the wall clock. None overlapped, repeated or was out of order. It was seen once, at `b63ef71c`; no earlier build was tried.

**Found by.** A tester, on the running system.

**Cause.** `noteClock` took a sample that had waited in a socket for a fresh one. If both others' samples are old, the leader starts from the newer of them, the median of the three clocks.
`helm.steer` then narrows its leeway to 250 ms, because `least` and `most` are equal. With all three clocks heard they always are, so the old samples need not agree with each other.
Fresh samples now look like clocks that stepped ahead, and logical time waits 30 s to follow them. By the code, a new leader or `reprise cluster accept-clocks` ends the wait sooner.

The lag is the age of the newest sample. A running node sends one each second, so it should seldom be much over a second, however long the pause.

**Fix.** A replica's reading counts only as a prompt answer to the receiver's own question: one that took at most 250 ms, or within 250 ms of what the last took. A slow link delays every answer, and so is still heard; a pause delays only those that were under way.
At first any answer that was quicker than the last counted, so a long pause excused a shorter one after it. Two equal pauses in a row still look like a slow link.
The question's stamp counts the machine's sleeps, so this also replaces the guess by which readings were dropped after a sleep. A leader with no prompt reading asks again at once, and seals a round trip later.

**What lost.** [leeway-after-a-pause.patch](../experiments/leeway-after-a-pause.patch) kept the leeway wide enough to cover the leader's own clock. A second wrong clock could then move logical time by 5.25 s at once, where the manual says 250 ms, and a longer lag still waited.

**Tests.** `TestFreshSamplesEndTheLagOfAPausedStart` gives a leader samples that are 0.89 s and 3 s old, and then fresh ones. Before the fix, logical time was 0.89 s behind for 30 s. `TestOnlyAPromptAnswerTellsAClock` has the rule. The samples of the real run were not examined.
