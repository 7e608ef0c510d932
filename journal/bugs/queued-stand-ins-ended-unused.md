# A continuation lost the windows that it had queued

**How it showed.** A program booked 140 windows at its start, and ran a command in each. Continued from a run of 100, it got a device for one more, and `window_ended` for the other 39.

**Found by.** A tester, on the running system.

**Cause.** Each booking got a stand-in, and all of those began at once. They ended while the first new command waited for real time.

**Fix.** From semantics 3 (`BooksQueuedStandIns`), once a process has had all that the loan has for it, a command that books its stand-in also books the holder's later ones, in order.
Those with a stated time are left alone, since they do not end early.

**Test.** `TestAContinuationGetsTheWindowsThatItHasQueued`.

**Cost.** Those windows are paid for whether or not they get a command, as in a job that borrows nothing.

**A second case.** A tester of this fix showed on the running system that they still ended together if the program was slower than one window before its first new command.
With windows of 0.3 s and a sleep of 0.1 s after each command, all four new commands got `window_ended`. A holder's stand-ins on one device now expire one after another, as its windows would,
though each still shows a start of now. To delay the starts would make a program that sleeps until them wait for outcomes that it has already. `TestAContinuationsQueuedStandInsLastUntilTheirTurn` shows it.
The search for the one ahead covers the part's last 256 bookings, so a queue that is spread more thinly than that ends as before.
