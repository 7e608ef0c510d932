# A job could not book again the time that it had just given up

**How it showed.** A program stopped a long command by releasing its window, and in the same step booked that device for three seconds later. It got `time_taken`.
A booking that could not move began five seconds late. The last release granted both at once.

**Found by.** A tester of the fix for commands that ran on without news, on the running system.

**Cause.** Such time [stays closed](command-runs-on-without-news.md) until the agent confirms, so that the old command cannot run in another job's window. It was closed to its own job too.

**Fix.** The grid notes whose time it was, and lets that job book it. An agent hears of the new window no sooner than of the release, so it runs one at a time. The time stays closed to all others, whatever becomes of the new window.

**Test.** `TestAJobThatGivesUpABusyWindowMayBookItsTimeAgainAtOnce`.

**Limit.** If two jobs give up time on one device before its agent confirms, which usually takes two epochs, it is closed to both.
