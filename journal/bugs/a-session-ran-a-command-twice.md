# A session ran a command twice

- **Found by.** An earlier review, by reading.
- **Showed.** After an agent's crash, a session sent a command again although it had `outcome_unknown`, so equipment could act twice.
- **Cause.** Only [scripts](a-scripts-command-ran-twice.md) had been given the safe rule.
- **Fix.** A session passes on `outcome_unknown`, unless it was opened with `retry_unknown=True`.
- **Test.** `test_a_command_that_may_have_run_is_repeated_only_if_asked`.
- **Cost and limits.** Such a command now fails. If its agent only falls silent, it waits up to a minute for it, also in a session that may move.
