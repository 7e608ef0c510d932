# One deaf listener alarms all

**Open.**

**How it shows.** A listener has gone or hears nothing, so a reply to it waits for up to 6 s. If a checkpoint is taken meanwhile, and both of the shard's copies are then replaced,
as in a quick rolling restart of the workers, every older `Replies` stream ends with word of a loss, and agents are told of one. They have missed nothing.
On real processes, one reply to a session without a stream, `reprise checkpoint`, and `may-stop` and a restart for each worker are enough.
The Go and Python sessions read the log and go on.

**Cause.** A copy says only through which epoch all of its replies are delivered, so one that waits hides the rest. New copies cannot send again what lies before
their checkpoint, and do not know whose it was. `may-stop` does not wait for replies.

**What would fix it.** A copy that is being moved could stay until its relay lets go, or copies could pass on the addresses that still wait.

**Test.** `TestOneDeafListenerAlarmsNoOtherWhenWorkersRestartInTurn` is expected to fail. `TestWorkersThatRestartInTurnRaiseNoAlarm` is the same without that listener.
