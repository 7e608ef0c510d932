# A search missed a script's `.001`

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** `args.rate = 0.001` missed a script that ran with `--rate .001`, `+0.001` or `1.e-3`, and `!=` found it.

**Cause.** Only JSON's spellings counted as numbers.

**Fix.** These count too, also in columns that an earlier release stored. A word with leading zeros stays a text.

**Test.** `TestAScriptsNumberIsFoundHoweverItIsSpelled`.
