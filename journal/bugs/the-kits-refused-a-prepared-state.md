# The kits refused a prepared state

**How it showed.** `prepare_state` with complex amplitudes failed on every served device.

**Found by.** An independent tester (a model).

**Cause.** The listing checked the arguments of a circuit's own gates, which may ignore them.

**Fix.** Only what is listed is checked.

**Test.** `TestListings`.
