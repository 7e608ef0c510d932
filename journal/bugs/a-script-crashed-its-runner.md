# A script's request crashed its runner

**Found by.** An independent tester (a model).

**How it showed.** A wait for a reply that named no job ended the runner five times, and another researcher's script then failed as interrupted too often.

**Cause.** The host read the first of no jobs, on a goroutine where a panic ends the process.

**Fix.** That request is refused, and any panic in answering a script fails only that script.

**Tests.** `TestARequestThatPanicsTheHostFailsOnlyItsScript`.
