# One script's memory stopped its runner's unit

**How it showed.** By reading: under systemd's default `OOMPolicy=stop`, the kernel's killing of one script ends the whole unit, with everyone's scripts.

**Found by.** An independent tester (a model).

**Cause.** The unit did not set the policy.

**Fix.** `deploy/reprise@.service` has `OOMPolicy=continue`.

**Test.** `TestTheUnitOutlivesAScriptThatTheKernelKills` in `internal/script/process` reads the unit. It was not tried under systemd.
