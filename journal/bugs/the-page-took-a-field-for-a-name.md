# The page's search took a field for a name

**Found by** an independent tester (a model), in a browser.

**How it showed.** `tags.paper` or `fault` found jobs in `reprise jobs`, and none on the page.

**Cause.** The page took a text as a condition only if it had an operator.

**Fix.** Whatever the command's parser accepts is a condition.

**Test.** `TestThePageReadsAFieldAloneAsACondition`.
