# The throttle woke a paused script

**How it showed.** In three of the 200 trials of crashes, a submitted script ran to its end although the test had paused it.

**Cause.** A runner holds a script to its cores with SIGSTOP and SIGCONT. It continued every process, whoever had stopped it. That was inferred from one trial's log; nothing else sends that signal.

**Fix.** It continues only those that it stopped, and not one that has been sent SIGSTOP again, which the kernel shows as pending.

**Limit.** A pause that comes within microseconds of the throttle's own signal can still be lost.

**Tests.** `TestTheThrottleEndsNoPauseButItsOwn`. The trials are unchanged.
