# An item's false touched other options

**How it showed.** `readout=false` turned `--readout-correction` off, and any script lost a `--no-noise` that it meant to pass on to a second parser.

**Found by.** An independent tester (a model).

**Cause.** The fix that gives a script `--no-NAME` changed every parser for every such word, and argparse took the word for an abbreviation.

**Fix.** The manifest lists the words that an item's false has made. Only those are touched, and they abbreviate nothing.

**Test.** `test_an_items_false_touches_no_other_option_or_word`.

**Cost.** Under plain Python, a parser that has only `--NAME` refuses the word.
