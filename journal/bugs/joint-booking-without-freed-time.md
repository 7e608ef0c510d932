# A joint booking of a job that takes no freed time

**How it showed.** With `no_freed_time`, `book(["quantum", "analog"], 600, at=tomorrow)` got `time_taken` because a device was down, though another was free or it came back in time.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** To try other devices, or to wait for one, a joint booking forfeited its windows. They became freed time, which such a job may not take, even its own.
Releasing them instead would let jobs outside the fault's scope take them.

**Fix.** In semantics 3 its stated time counts as if it had named its devices, so an outage that does not reach that time does not stop it. If one does, each further request resumes all the windows
of the one before, and only what it leaves becomes freed time. If no other devices are free, it gets the same again, and holds them free of charge while it waits.

**Tests.** `TestAJointBookingThatTakesNoFreedTimeGetsAFarTimeOnADeviceThatIsDown`, `TestAJointBookingThatTakesNoFreedTimeDodgesAnOutageThatCoversItsTime`, `TestAJointBookingThatTakesNoFreedTimeWaitsForItsDevicesFreeOfCharge`.

**Cost.** While such a job waits, nobody else can book that time on its other devices.
