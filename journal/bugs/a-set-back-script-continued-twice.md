# A set-back script continued twice

**How it showed.** An independent tester (a model) restored a site, and resumed a script that holds a booking and calls `continue_with`. Commands ran twice, with no confirmation.

**Cause.** A set-back script was stopped only at `Submit` and `RetryArray`.

**Fix.** It may call only the listed methods, which start no work. A new method is barred until somebody adds it.

**Test.** `TestASetBackScriptStartsNoWork`.

**Cost.** Sends to other jobs wait for `confirm --allow-repeats` too.
