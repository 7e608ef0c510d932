# An item's false never reached a script

**How it showed.** `--each mitigate=true,false` ran both members with the option on, if that was its default. The table showed nothing for the second, and a list's items as separate arguments.

**Found by.** An independent tester (a model).

**Cause.** `false` was left off the command line, which is right only for a switch that is off by default. The table was read back from those words.

**Fix.** `false` is always `--no-NAME`. An `argparse` parser that has only `--NAME` accepts that word if the switch is off, and otherwise stops the script and says why. An item that its words do not show is stored beside them.

**Test.** `test_an_item_turns_a_switch_off_however_it_is_declared_or_else_fails`, `TestTheItemsOfAnArray`.

**Cost and limits.** Another library's parser must declare `--no-NAME`, or it refuses the word. Guessing from the script's source was rejected, as a wrong guess is silent.
