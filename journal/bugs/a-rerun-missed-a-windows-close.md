# An unchanged rerun missed a window's close

**How it showed.** A program that ran commands until `window_ended` succeeded. Its unchanged rerun stopped with "has no recorded outcome", in 8 jobs of 8.

**Found by.** A tester, on the running system.

**Cause.** An agent puts a window's last outcome and its close in one input. The rerun judged both before the program had run, saw a recorded command still to come, and dropped the close. That command then waited for it.

**Fix.** Such an input is given in two pieces, and the close is judged once the program has taken the outcome.

**Test.** `TestAWindowMayCloseInTheInputOfItsLastOutcome`. The agent of the generated journals had never put the two together.

**Cost.** None. A continuation still tries a process's last command again if that failed, as is its purpose, so it uses one more window for such a program.
