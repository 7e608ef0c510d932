# A job's control characters reached an operator's terminal

**How it showed.** `status --wait --json`, `finish --json` and `rerun` wrote a job's ESC as it was.

**Found by.** A tester of the second release.

**Cause.** The command printed its error unescaped. JSON also leaves DEL and U+0080 to U+009F alone, which terminals obey.

**Fix.** Errors are escaped line by line, and JSON results escape those characters, with the same meaning.

**Test.** `TestAJobsErrorCannotSteerATerminal`.
