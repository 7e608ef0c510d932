# `--arg` sorted a job's arguments

**How it showed.** `reprise rerun --arg m=3.0`, with the value that `m` had, gave another result or stopped at a command that differed, if the program looped over its arguments. `submit --arg z=1 --arg a=2` gave it `a` first.

**Found by.** A tester, on the running system.

**Cause.** The command joined the arguments in a Go map, which is encoded in the order of its keys.

**Fix.** They are joined as in a dict: a name keeps its first place and takes its last value, and new names come last.

**Test.** `TestArgKeepsTheOrderOfArguments`.

**Cost.** A script that gives `--arg` out of alphabetical order now submits another text than it did. Recorded jobs keep theirs.
