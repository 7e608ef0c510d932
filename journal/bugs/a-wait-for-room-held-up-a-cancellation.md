# A wait for room held up a cancellation

**How it showed.** The workers were full. A plain HTTP/2 client had 4,000 submissions waiting, and retried each when it was told to. On that connection a message, and the cancellation that would have freed room, took 5 to 7 s.

**Found by.** An independent tester (a model).

**Cause.** [A flood backs up in its sender](../backing-up-floods.md), and each refusal counts towards it until its time to retry. With 256 places and half a second for each, the connection was read at 512 requests a second, for as long as the cluster stayed full.

**Fix.** A refusal for want of room does not count. It is no sign of a busy gateway, and it does not pass by itself.
That left 2 s, since each submission still counted until it was answered. Now submissions wait for turns after they have been read, and stop no connection.

**Test.** `TestSubmissionsThatWaitForRoomHoldUpNoConnection`, `TestAFloodOfSubmissionsTakesTurnsUnlessOthersShareItsConnection`.

**Cost.** A caller who repeats such a submission blindly is read as fast as in 00ee13eb. A flood's waiting submissions take memory, within their sender's share.
