# `commands` named the wrong process

**How it showed.** Until a process took a command's outcome, `commands` said that process 0 had sent it.

**Found by.** An independent tester (a model).

**Cause.** The process was read from the record that delivers the outcome.

**Fix.** The replayed cell names it as the command is issued.

**Test.** `TestACommandNamesItsProcessBeforeItsOutcomeIsTaken`.
