# Any 404 passed for a deletion

**How it showed.** On a mock of S3, `Delete` reported success for a proxy's bare 404, and for a missing bucket.

**Found by.** A review of the code against S3's contract (by a model).

**Cause.** The library sends HEAD first. Its refusals have no body, so all were read as a missing object.

**Fix.** That HEAD is answered in the process, so only DELETE is sent, and only `NoSuchKey` counts as gone. Calling the SDK directly would have needed a copy of the library's rules for prefixes and escapes, and a wrong key is deleted without complaint.

**Test.** `TestOnlyTheStoresOwnWordMakesAnObjectDeleted`.
