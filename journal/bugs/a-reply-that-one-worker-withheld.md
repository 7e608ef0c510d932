# A reply that one worker withheld was neither passed nor told

**How it showed.** One worker is down, and a second loses a reply from its memory. The digests still agree, so a checkpoint passes the reply, and the first worker comes back from that checkpoint.
Only one copy vouches for the reply. It waited for good, with its cell's later replies behind it, and no listener was told.

**Found by.** Reading the gate, and then a test of it. It was not seen on a cluster.

**Cause.** The gate gave replies up only when fewer than two copies claimed to have them, so one worker's claim kept it waiting.

**Fix.** If a shard's replies stand still for 5 s while some copy began after them, the gate gives them up as far as that copy's start. Listeners are told, and read them from the log.

**Tests.** `TestAReplyThatAWrongCopyWithholdsIsGivenUpInTheEnd`.
