# The retry of a dependent needed its source

- **Showed.** Once the source was unshared, an unchanged retry failed with `not_found`.
- **Found by.** An independent tester (a model).
- **Cause.** The gateway read the sources before it looked up the request id.
- **Fix.** A source's error counts only for a new job.
- **Test.** `TestARetryReturnsADependentWhoseSourceWasUnshared`.
