# A what-if changed a bystander's fault

**How it showed.** Seeds 2820000324 and 2820001661 broke the second test of containment. Without a device's fault, two jobs outside its scope got other notices of their own crash.

**Found by.** The simulator.

**Cause.** Under `abort_owner`, a notice asked its job to end the group's plans only if the owner had any. The device's fault had kept an array of that owner open.

**Fix.** Every such notice asks.

**Test.** Both seeds, in `TestSeedsThatOnceFailed`.

**Cost.** One more request from each part that `abort_owner` ends.
