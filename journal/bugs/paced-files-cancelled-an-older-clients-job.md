# Paced files cancelled an older client's job

**How it showed.** Of ten parallel submissions of 1,900 inputs by the last release's client, two were cancelled.

**Found by.** An independent tester (a model).

**Cause.** The pace answered `resource_exhausted` with `Reprise-No-Room`, which that client repeats only for a submission.

**Fix.** It answers `unavailable` with that header. Every client repeats that, and today's waits without limit.

**Test.** `TestOnlyWhatOutrunsTheArchiveWaits`, `TestAWaitForRoomDoesNotUseUpTheRetries`.

**Limit.** The older client still gives up after its 20 s of retries, as one of those ten did. Its job is not cancelled, and it prints how to submit again.
