# Notes made a sound service slow

**How it showed.** A busy shared service without a supervisor added 20,000 samples to a histogram for each call. For 1,500 calls its workers took 8 to 11 s of processor time, where the last release took 1 to 2 s. And a failed call that had written once into each of 150 scratch arrays still ended its service.

**Found by.** An independent tester (a model), in [the fix that undoes a failed call by its changes](a-bad-call-ended-a-busy-service.md).

**Cause.** Every write left the inner loop and took a note, even for an element that had one. The buffer of notes was grown anew for each call. The notes also kept alive the garbage that the step had made, until they were given up for their weight.

**Fix.** Every 257th note takes its whole object, if that is no larger than 257 notes, and a bit in the object's header then lets the inner loop change it. What changes most is thus sampled first, with no counter in any object, and the copies never outweigh the notes. The bit follows from the saved notes, so a restore sets it again. A census drops the notes of objects that nothing else reaches. The buffer is kept, up to 4 MiB for each of a worker's goroutines.

At first only replacements counted, and every 256th. Another tester (a model) then ended a service by pushing and popping a list of one element, whose two kinds of note alternate. So removals count too, and the stride is prime.

**Test.** `TestFrequentChangesOfSmallObjectsCostLittleMoreWhenTheyAreNoted`, `TestNotesAreGivenUpBeforeTheyTakeMuchMemory`, and new statements in `TestChangesThatAreTakenBackLeaveNoTrace`.

**Cost.** The tester's two loads now take 2.8 and 1.5 s, against the last release's 2.1 and 1.4 (one run each, on crowded cores). Writes that are scattered over large objects, or that fill new ones, still take a note each.
