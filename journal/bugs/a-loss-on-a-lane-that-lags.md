# A stream is not told of a loss on a lane that lags (open)

**How it shows.** A `Replies` stream opens while its job's lane is behind, so its messages land in epochs that were sealed before it opened. If their replies are lost with both copies,
and the next copies start from a checkpoint between those epochs, the stream goes on as if it had missed nothing.

**Cause.** A notice [ends only streams that opened before its last epoch was sealed](streams-ended-after-a-power-cut.md). That goes by the control lane's seal, which the job's lane may not have reached.

**What would fix it.** A stream could go by the epoch that the slowest data lane has reached.

**Test.** `TestAStreamIsToldOfALossOnALaneThatLags` is expected to fail. It gives a gateway's listener the reply and the notice. In the simulator, a lane that got no markers for 2 s put a message
in an epoch that was sealed about 2 s before it was sent. No test stages the lag and the loss together.
