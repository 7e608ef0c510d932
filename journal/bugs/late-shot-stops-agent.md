# A late shot stopped the agent

- **Showed.** A device that streamed from a thread reported a shot after `run` had returned. The agent exited, and other devices' windows
  were revoked.
- **Found by.** A tester of the second release.
- **Cause.** Any line for a call that was not open was fatal.
- **Fix.** Both sides drop lines for calls that have ended.
- **Test.** `TestOnlyAnAnswerToNoCallBreaksThePipe`, `test_a_late_shot_and_an_endless_estimate_fail_nothing_else`.
