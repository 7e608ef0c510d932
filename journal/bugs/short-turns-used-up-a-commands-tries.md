# A busy second used up a command's three tries

**How it showed.** On a busy machine, the last of 12 commands in a session with turns of 0.3 s failed with `window_ended`, though each of its pieces needed 34 ms.

**Found by.** `test_the_command_that_meets_each_windows_end_is_not_given_up`, once in CI. That run left no record of the session. Busy cores alone did not repeat it in 18 runs. Stalling the agents for 0.35 s at a time did; one stall of 1.5 s did not, nor did stalls of workers or journal nodes.

**Cause.** A turn in which nothing finished counted as a try, even if the agent had slept through it. Three short turns pass in about a second. The first guess, that commands sent ahead used up their tries, was wrong: nothing is sent behind a piece of a split command.

**Fix.** The turns that a command loses to `window_ended` within 5 s are one try, so it is given up only after 10 s without progress. Bookings, and turns of 5 s or more, count as before. Not counting such turns at all would repeat for ever a command that [its device cannot tell to be too long](paused-provider-blamed-the-command.md). Sparing only pieces that are known to fit would miss a command's first piece.

**Tests.** `test_a_command_outlasts_short_windows_that_its_agent_sleeps_through` and `test_a_command_that_loses_every_window_is_given_up`.

**Cost.** A command of that kind takes short turns for about 10 s before it fails, and not just three.
