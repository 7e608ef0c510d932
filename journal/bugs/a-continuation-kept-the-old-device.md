# A continuation kept the old device

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** Continued for another device, a script's steps got the old device's outcomes, and ran new commands there.
- **Cause.** A changed opening parted only the main strand, and a request names its session by position.
- **Fix.** Nothing is lent to a session that was opened otherwise, or to a step that began after its thread had parted.
- **Test.** `lender_test.go`.
