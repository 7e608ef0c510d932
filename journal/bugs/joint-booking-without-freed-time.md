# A joint booking of a job that takes no freed time (partly open)

**How it showed.** With `no_freed_time`, `book(["quantum", "analog"], 600, at=tomorrow)` got `time_taken` because a device was down today.

**Cause.** To try other devices, a joint booking forfeits all its windows. They become freed time, which such a job may not take, even its own.

**Fix.** In semantics 3 its stated time counts as if it had named its devices, so an outage that does not reach that time does not stop it.

**Still open.** If the outage does reach that time, the booking gets `time_taken` unless another device is free for each of its windows. Releasing the
windows instead would let jobs outside the fault's scope take them. It needs a joint request that resumes several windows.

**Tests.** `TestAJointBookingThatTakesNoFreedTimeGetsAFarTimeOnADeviceThatIsDown`. `TestAJointBookingThatTakesNoFreedTimeDodgesAnOutageThatCoversItsTime` is expected to fail.
