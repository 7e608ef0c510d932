# A program's file cost a step its result

**How it showed.** An independent tester (a model) resumed, without the cache, a step whose program wrote the same file again. The step's new time replaced the saved one, and the script differed from its record. No release had this.

**Cause.** [A fix](a-steps-entry-held-the-users-token.md) caused it: the entry no longer had anything with which to compare such a file.

**Fix.** The entry has a short salted tag for each. [Why](../calls-with-other-effects.md).

**Test.** `test_without_the_cache_a_saved_result_stands_if_a_program_writes_the_same`.

**Cost.** A reader learns 16 bits about each such file, and one difference in 65,536 is missed.
