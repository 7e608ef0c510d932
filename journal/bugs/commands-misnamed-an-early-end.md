# The list of commands misnamed an early `window_ended`

**How it showed.** A program heard [`window_ended`](an-early-end-let-commands-overtake.md), but `reprise commands` and Python's `job.commands()` gave `device_error: window_ended: ...`.

**Found by.** The author of the fix for commands that overtook, while testing it.

**Cause.** The list put `device_error` before all of a device's words.

**Fix.** It leaves that out where they begin with `window_ended: `.

**Test.** `test_a_program_hears_at_once_that_its_command_would_meet_the_windows_end`.
