# A search missed lists and objects

**How it showed.** `client.runs("result")` found none of three jobs that had returned a dict. `args.fit` and `result != 0` missed such jobs too.

**Found by.** A second reading, and then on a running cluster.

**Cause.** Only numbers and texts were values. The test compared the columns with a look at every job, and both followed that rule.

**Fix.** A list or an object is a value too, which is unequal to all others.

**Test.** `TestConditions`.
