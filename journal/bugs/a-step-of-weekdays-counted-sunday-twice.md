# A step of weekdays counted Sunday twice

**How it showed.** `0 2 * * sat-tue/2` ran on Saturday, Sunday and Tuesday.

**Found by.** An independent tester (a model).

**Cause.** The parser's week runs from 0 to 7, and both are Sunday.

**Fix.** A stepped range that the parser gets wrong is refused.

**Test.** `TestBadTimesAreRefused`.
