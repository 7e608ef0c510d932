# A bad call ended a busy service

**How it showed.** A shared service without a supervisor held a table, and took over 80 calls a second. One call with a value of the wrong type ended it for everyone.

**Found by.** An independent tester (a model).

**Cause.** A call was undone only from a copy of the process, and a busy service could not pay for copies.

**Fix.** In semantics 7, a step that gets no copy has its [changes noted](../failed-calls.md#noting-changes), and they are taken back if it fails.

**Test.** `TestAFailedCallEndsNoServiceThatIsBusy`, `TestABusyServiceLosesWhatAFailedCallChanged`, `TestChangesThatAreTakenBackLeaveNoTrace`.

**Cost.** Such a service copies its stack for each call, and a write that needs a note leaves the interpreter's fast paths. At first every write did, which [made sound services slow](notes-made-a-sound-service-slow.md).

**Left.** It still ends if a call fails in a later step, or after half a million changes to large objects under the default memory limit.
A running service must be submitted again to get the rule.
