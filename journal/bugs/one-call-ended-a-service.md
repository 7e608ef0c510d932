# One call ended a service

**How it showed.** A service of 64 MiB that kept nothing made a dict of each word in a call. A stranger's call of 4 MB failed it with "out of memory". So did a call with a number in place of text, by an ordinary error.

**Found by.** An independent tester (a model), on real processes.

**Cause.** An error that no supervisor handles fails the job. Nothing can tell what a program will make of a call: it is [priced](../pricing-messages.md) by its own size.

**Fix.** The cell copies a process before it takes a call. If that step fails, the copy goes back to waiting, and the caller gets the error. A failed step sends nothing, so only its telemetry and an escalation remain.
From semantics 5 that holds for a large call that meets a limit. From semantics 6 it holds for [any error in a service that allows other researchers](../failed-calls.md), unless a supervisor would restart the process.

**Tests.** `TestALargeCallThatMeetsALimitLeavesItsProcessAsItWas`, `TestAFailedCallEndsNoServiceThatAllowsOthers` and `TestAnUnsupervisedServiceOutlivesAnErrorInOneCall`. The simulator's studies have such a service, and a caller that checks each answer.

**Cost.** The service pays fuel for the copy, which is not held against its memory.

**What is left.** A supervisor is still needed if the process holds over 1 MiB of changeable data and over eight times the call, or over 4 KiB and is busy, or hands the work to a later step. `TestAFailedCallEndsNoServiceThatHoldsMegabytes` is marked for the first.
