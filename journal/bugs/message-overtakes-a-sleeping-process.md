# In a rerun, a message can overtake a sleeping process (open)

**How it shows.** In a changed program, one process gets its outcomes at once and then sleeps. Another sleeps for longer, and then listens. A client's message comes
before that, goes to `main`, and the rerun stops with "the program still waits for a message".

**Cause.** Messages come early for the sake of the process that is ahead. They wait for a timer that the job had too, but a rerun sees only its earliest timer, and here that is the other process's.

**State.** Open. An unchanged program is never ahead. A program that listens before it sleeps gets its messages.

**Test.** `TestAMessageWaitsForAProcessThatIsNotAheadWhileAnotherSleepsToo`, expected to fail.
