# A script's continuation paid again for what the first job had

**How it showed.** In two ways, `reprise rerun --continue` sent a device commands that the first job had paid for.

- A job was cancelled, or died of `outcome_unknown`, in a sweep. Its continuation ran every row and command of that batch again, and all later batches.
- A script tagged its job with an argument, and was continued with another value. It borrowed nothing after that line.

**Found by.** A second reading, and then on a running cluster.

**Cause.** Only a whole batch was lent, and a thread stops borrowing at its first request that is not. A change of tags was one of those requests.

**Fix.** The replies of a batch's successful commands and whole rows are given again, and its request is marked so that the session runs only the rest. The thread goes on borrowing,
since a spread run submits all its shares before it waits for one. Tags and sharing have places of their own in the record, as emitted values have.

**Test.** `test_continuations.py`.

**What is left.** An unfinished row, or an unfinished command that is no sweep, starts again at its first shot. So does a row that was still on its way to the session when the job ended.
