# A bad call ended a busy service

**How it showed.** A shared service without a supervisor held a table, and took over 80 calls a second. One call with a value of the wrong type ended it for everyone.

**Found by.** An independent tester (a model).

**Cause.** A call was undone only from a copy of the process, and a busy service could not pay for copies.

**Fix.** In semantics 7, a step that gets no copy has its [changes noted](../failed-calls.md#noting-changes), and they are taken back if it fails.

**Test.** `TestAFailedCallEndsNoServiceThatIsBusy`, `TestABusyServiceLosesWhatAFailedCallChanged`, `TestChangesThatAreTakenBackLeaveNoTrace`.

**Cost.** Such a service copies its stack for each call, and each write leaves the interpreter's fast paths. An independent tester (a model) gave one 1,500 calls of 20,000 writes. Its workers took 8 to 11 s of processor time, where the last release took 1.1 to 1.5 s. Fuel rose only half as much, so other jobs on those workers pay for the rest. Calls of 500 writes cost no more than before.
Keeping the notes' buffer between calls, and noting a small list only once, should win back most of that.

**Left.** It still ends if a call fails in a later step, or after half a million changes under the default memory limit. Objects that the step itself has made are noted too, and so kept alive: 150 scratch arrays of 1.6 MB, each written once, ended a service. A census could drop the notes of what nothing else reaches.
A running service must be submitted again to get the rule.
