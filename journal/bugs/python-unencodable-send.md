# One bad key spoiled every later send

- **Showed.** After `send(..., key=numpy.int64(0))`, each send on that handle raised the same `TypeError`.
- **Found by.** A tester of the second release.
- **Cause.** The request was in doubt before it was encoded, and so was repeated for ever.
- **Fix.** Part, key and tag become plain integers first. A request in doubt that the cluster refuses outright is forgotten.
- **Test.** `test_a_send_that_cannot_be_encoded_spoils_no_other`.
