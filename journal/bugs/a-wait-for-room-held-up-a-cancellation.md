# A wait for room held up a cancellation

**How it showed.** The workers were full. A plain HTTP/2 client had 4,000 submissions waiting, and retried each when it was told to. On that connection a message, and the cancellation that would have freed room, took 5 to 7 s.

**Found by.** An independent tester (a model).

**Cause.** [A flood backs up in its sender](../backing-up-floods.md), and each refusal counts towards it until its time to retry. With 256 places and half a second for each, the connection was read at 512 requests a second, for as long as the cluster stayed full.

**Fix.** A refusal for want of room does not count. It is no sign of a busy gateway, and it does not pass by itself.

**Test.** `TestSubmissionsThatWaitForRoomHoldUpNoConnection`.

**Cost.** A caller who repeats such a submission blindly is read as fast as in 00ee13eb.

**What is left.** On three crowded cores the tester's calls still took 2 s, where 00ee13eb took 0.1 s at most. By reading, the 8,000 repeats a second are each pending until they are refused, so this is the wait behind one's own flood that the rule accepts. A second connection avoids it.
