# Early messages that filled a lane

**How it showed.** One researcher's large messages with an `after_epoch` 99 ahead made a lane refuse two thirds of another's.

**Found by.** A tester of the second release.

**Cause.** The lane held them in one pool, and refused every offer while that was full.

**Fix.** A gateway takes 512 KiB a second of a caller's messages on trust. The rest wait there until their epoch has begun. A full pool refuses only offers that it would hold.

**Tests.** `TestLargeEarlyMessagesWaitAtTheGateway`.

**Cost.** A large request with an epoch that its node has not seen costs a question to the grid.
