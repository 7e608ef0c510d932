# A rerun ignored a booking's needs

**How it showed.** A changed program asked for another provider or more qubits. Its rerun and its continuation got the recorded device, and that device's outcomes.

**Found by.** An independent tester (a model).

**Cause.** Recorded devices were chosen by name and domain alone.

**Fix.** A device is lent only if it is known to meet the needs: from the grid's list, or from the needs of a booking that got it. In cells this is a rule of semantics 5.

**Test.** `TestABookingGetsNoRecordedDeviceThatMissesItsNeeds`, `TestABookingThatWasNeverGrantedGetsNoStandInForAnothersDevice`.

**Cost.** A rerun from evidence has no list of devices, so it stops at needs that no recorded booking has shown to be met.
