# A caller made a service too large to undo

**How it showed.** One good call with 200,000 numbers, and then a short bad one, ended a shared service that kept one counter. One bad call ended any that held over 1 MiB.

**Found by.** Independent testers (models).

**Cause.** A call [is undone from a copy of its process](../failed-calls.md), which was bounded at 1 MiB. The last call's value was still in a variable, so callers chose how large the process was.

**Fix.** In semantics 7, a service that has paid for its earlier copies may copy up to a quarter of its memory limit: the share of fuel already bounds the cost. One that is in debt has room for its last call besides its 4 KiB. The quarter leaves out the last call too: at first it did not, and a tester ended the service with a call that filled it.

**Rejected.** Restarting the process by default. The counter would start again from 0, and the service would answer wrongly with no error. Allowing for the largest call ever taken: one call could then slow a service for good.

**Test.** `TestAFailedCallEndsNoServiceThatHoldsMegabytes`, `TestACallerCannotMakeAServiceTooLargeToUndo`.

**Cost and what is left.** A quiet service with a large table now copies it for each call. A service that is both large and busy, or that fails in a later step, still needs a supervisor. A running service must be submitted again to get the rule.
