# A batch's results took the room to send them

**How it showed.** `TestUnreadResultsAreChargedAndMakeWayForAReader` got `resource_exhausted` for its whole batch, before any result. With 16 copies on four cores, it failed 7 of 128 runs.

**Found by.** CI.

**Cause.** A large result was charged its size while it waited, and twice as much again when it was sent. Waiting results could thus fill the caller's room, so that the first could not leave, and the stream ended.

**Fix.** A result is charged once, as it comes, for itself and its encoding. One that does not fit is refused alone. Under the same load, the test then passed 128 runs of 128.

**Test.** `TestAResultThatWasGivenRoomCanBeSent`.

**Cost.** Half as many large results can wait in a caller's room, or a third with JSON. Small results are still charged as they are sent, so a room that is quite full can still end a batch, which may be repeated.

**What failed.** Making look-ups wait at half of the room: 25 runs then took over 70 s.
