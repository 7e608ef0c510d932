# One large call ended a service

**How it showed.** A service of 64 MiB that kept nothing made a dict of each word in a call. A stranger's call of 4 MB failed it with "out of memory".

**Found by.** An independent tester (a model), on real processes.

**Cause.** A call is [priced](../pricing-messages.md) by its own size, which cannot tell what the program will make of it.

**Fix.** From semantics 5, the cell copies a process before it takes a large call. If that step meets a limit that no supervisor handles, the copy goes back to waiting, and the caller gets `limit`. A failed step sends nothing, so only its telemetry and an escalation remain.

**Rejected.** A restart needs no copy, but a service that counts would then answer wrongly.

**Tests.** `TestALargeCallThatMeetsALimitLeavesItsProcessAsItWas` and `TestAnUnsupervisedServiceOutlivesACallThatItHasNoMemoryFor`.

**Cost.** For a call of a 1,024th of the limit or more, the service pays fuel for copying up to eight times the call's size. The copy is not held against its memory.

**What is left.** A supervisor is still needed if the process holds more than that, hands the work to a later step, keeps ever more, or raises an ordinary error. The last has a marked test, `TestAnUnsupervisedServiceOutlivesAnErrorInOneCall`.
