# Retries skipped refused members

**How it showed.** While its service restarted, an array with `--retries` had its remaining items refused, and failed.

**Found by.** An independent tester (a model).

**Cause.** Only failed and terminated members were tried again, and at once, so a missing service would have used up those tries too.

**Fix.** Under semantics 5, a refused member is tried again. While a linked service is missing or ending, a retry waits until a minute after the item's last try.

**Test.** `TestARetryWaitsAWhileForItsService` and `TestARetryWaitsForAServiceThatIsFinishing`.

**Cost and limits.** An array whose service is gone for good fails a minute later for each retry. The wait ends early if a busy grid has forgotten the last try.
