# One request id named two jobs

**How it showed.** The promise check found a job refused with `unknown_program` beside one that ran, under the same request id. It needs no fault: once the grid's 32 MiB of programs
is full, the second submission of any new program did it. Nothing ran twice, but the list advised submitting again.

**Found by.** The promise check.

**Cause.** A gateway first tries a program's hash alone. The grid made a listed job of each miss, and another of the submission that followed.

**Fix.** From semantics 3 a miss makes no job. The gateway finds none, and sends the program.

**Test.** `TestProgramThatTheGridLacksIsSentAgain`.

**Cost.** Such a submission takes 50 ms longer, since no refusal is pushed.
