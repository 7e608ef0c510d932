# A service's notes overfilled its workers

**How it showed.** Twelve busy services that wrote to scratch arrays took workers of 1,024 MiB to 2,500 MiB, with no job spilled. One long call with short ones arriving took them to 1,976 MiB. On a full machine they would die again at each restart. The last release peaked at about 350 MiB.

**Found by.** An independent tester (a model), in [the fix that undoes a failed call by its changes](a-bad-call-ended-a-busy-service.md).

**Cause.** Three functions count a machine's memory, and only the census knew of the notes. The worker's own count took what they kept alive for garbage. The recount for an arriving call lowered the total without them, so the census never came.

**Fix.** Every count goes on through the notes, and the footprint includes what they hold. Those counts that are part of the semantics also thin the notes or give them up. The worker's comes at no fixed point, so it changes nothing.

**Test.** `TestNoCountOverlooksWhatTheNotesKeepAlive`.

**Cost and limits.** Such services now take turns on disk, where the last release let their garbage go. A call that replaces a table of over a quarter of the limit, and then fails, still ends its service; the same tester found that the manual did not say so.
