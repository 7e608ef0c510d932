# A session was not told of shots that overflowed its mailbox

**How it showed.** A streamed command whose shots all met a full mailbox could come back `ok` with its `counts` and no `shots`. One that lost only some got others in their place, at the end.
It then had the right number, but with gaps in the device's sequence, and without its largest shots.

**Found by.** The author of the fix for [analog streams](an-analog-stream-could-not-be-joined.md), on the running system, with a provider's shot of a million numbers and a session of 16 MiB.

**Cause.** A cell logged a shot that it rejected, and told no process. A device need not report single shots, so an outcome without any looked sound.

**Fix.** Under semantics 3 (`FailsAtALostShot`), a command fails at the first shot that its cell cannot take. Its later shots and the device's outcome are rejected as `late`, so the shots that came are its first,
and checkpoints need nothing new. The error is `mailbox_full` if waiting messages fill more than half of their room, and the shot would fit without them. Otherwise the shot's size is to blame, and it is `limit`. An unreadable shot gives `malformed`.

A session passes on `limit`, with the advice to raise `memory_mib`. It treats `mailbox_full` as it does a window's end: it keeps the shots, takes the rest in smaller pieces, and logs a `retry`.
To fail there too would refuse any long stream from a device that is faster than the session.

At first, any shot that met a mailbox over half full counted as `mailbox_full`, so a session went on without an oversized one. The cell now decodes the lost shot to weigh it, since a list of numbers takes many times its text.
The weighing had a flaw of its own: if a message's first bytes brought on a census, the garbage that this freed was taken off its size, and the mailbox could outgrow its room. The census now comes first (`WeighsMailAlone`).

**Tests.** `TestALostShotFailsItsCommand`, `TestAnOversizedShotIsNotTakenForCongestion`, `TestAMessagesSizeDoesNotDependOnGarbage`, `test_a_shot_that_overflows_the_mailbox_fails_its_command`, `test_shots_that_come_faster_than_a_session_takes_them_go_on_in_pieces`.

**Cost.** A program that let its shots overflow now gets an error in place of the device's value. The device finishes the failed command, and that time is lost. The cell pays for decoding the shot that it loses.

**The bias that was left.** A larger shot was likelier to be the one at which a piece was cut, and the session took another in its place. In semantics 5 (`CutsStreamsBlindly`), the shot that fills the room is still delivered,
and the next is lost whatever its size. One of over a quarter of the room that does not fit gives `limit`. So mailboxes may hold a quarter more than their room. If only the outcome is lost, the session takes a further shot for its sake, and keeps the earlier one.
See `TestWhereAStreamIsCutDoesNotDependOnTheLostShot`.

**Limits.** Until semantics 3 is in force, a session notices only that an analog outcome has no shots at all.
