# Small inputs decoded to gigabytes

**How it showed.** One researcher took a journal node with a budget of 1 GiB past 2 GiB: with ten requests of four million empty files, with a script that wrote its runner's list of left files, or with a manifest of 349,000 empty files.

**Found by.** An independent tester (a model).

**Cause.** Inputs were charged by their size. Two or three bytes can stand for a struct of a hundred.

**Fix.** `platform/decoded` weighs an input by its type's shape, without decoding it. The door holds that weight for every method and for each request in a pipe, until it ends, and refuses one of over 96 MiB. A list of left files is charged to its reader.
A manifest, a script's notices or such a list is not read if it weighs over five times its size, which no real one does.

**Rejected.** A limit for each list: it comes after the decoding, and the next new list would lack it. Charging each byte at the worst rate: a 4 MiB payload would take a caller's whole share. Weighing in the codec: Connect does not tell that who is calling.

**Test.** `TestARequestIsChargedForWhatItDecodesTo`, `TestOnlyARequestThatWouldFillANodeIsRefused`, `TestNoInputDecodesToManyTimesItsSize`. Once, a megabyte was also put in each list and text of nearly every method.

**Cost and what is left.** One more pass over each request, and one more copy unless it is in a pipe. A manifest of 262,000 words is still decoded for each look at its job, which is slow, but takes turns.
