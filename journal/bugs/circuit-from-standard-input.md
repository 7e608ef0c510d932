# `reprise circuit -` did not read standard input

It opened a file named `-`, although the manual says that this is standard input for every command. It now reads as the others do. `TestCircuitReadsStandardInputAndBits` shows it.

**Found by.** A tester of the second release.
