# A stopped Python provider gave commands no time

**How it showed.** After SIGTERM or Ctrl-C, a nearly finished command was cancelled, and ran again.

**Found by.** An independent tester (a model).

**Cause.** Python abandoned its commands before it asked the agent to stop.

**Fix.** `serve` passes the first signal to the agent, and answers it until it has left. The agent ignores a second SIGTERM, since a service manager may signal both.

**Test.** `test_a_command_may_finish_when_its_provider_is_stopped`.
