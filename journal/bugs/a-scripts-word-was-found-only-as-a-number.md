# A script's word was found only as a number

**How it showed.** `args.state = "10"` missed a script that was run with `--state 10`, though it found one with `--state 01`.

**Found by.** An independent tester (a model).

**Cause.** A word that reads as a number was searched as that number alone.

**Fix.** A condition on a text is held against the word itself. The stored columns keep only the number, and make such a job a candidate, so past jobs are found too.

**Test.** `TestAScriptsWordIsFoundByItsTextAndByItsNumber`

**Cost and limits.** Tables still show such a word as a number.
