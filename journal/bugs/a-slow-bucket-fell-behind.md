# A slow bucket fell behind

**How it showed.** Beside a sound bucket that took 0.3 s for each request, a restore after 70 s lost 29 s of inputs, and at 0.5 s it lost 48. At 0.05 s it lost 2. Each figure is one run on a mock of S3, and the last release loses as much.
With 1,900 small files at 0.5 s, [the burst](a-burst-of-small-files-held-back-a-lane.md) was acknowledged before it was archived, and the restore lost 81 s.

**Found by.** An independent tester (a model).

**Cause.** A lane closes a segment every 5 s, and each took over 20 requests in a row. Most were checks that rest on no other. And a burst took the archive for silent after 8 s without a whole file, which at that pace needs longer.

**Fix.** The checks go side by side. The replica that wrote the last segment makes them while it looks whether the next is there, and does not compare its own last object with its log again. That leaves nine requests in a row.
A burst's patience grows with the store's measured round trip.

| Rejected | Why |
|---|---|
| Remember the archive's name and horizon between segments | Each is read so that a folder which was unmounted or swept meanwhile gets no write. |
| Upload several segments at once | It would keep up with any latency, but only a backlog has several, and by then a restore loses over 10 s. |

**Result.** One run each, on the same mock. At 0.3 s a restore lost 7 s. At 0.5 s it lost 21 s in one run, still catching up from a script's first files, and 4 s in the run with 1,900 files.

**Test.** `TestAStoreThatTakesHalfASecondForEachRequestKeepsUp`, in simulated time.

**Left.** Beyond about 0.55 s the archive still falls behind, and `reprise cluster` says so. Once logs let segments go, each also takes a dozen requests to check, which was not measured. A replica that stands in needs two more.
