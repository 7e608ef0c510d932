# A command that never began was unknown

**How it showed.** A command that was sent to a dead agent failed with `outcome_unknown`, and so failed its script.

**Found by.** The trials of [the fix that brought that error](a-scripts-command-ran-twice.md).

**Cause.** Nothing said what the agent had started. A note on disk could come back from a copy, and a command would then run twice. A note in the journal would add a commit to each command.

**Fix.** Before it starts a command, an agent writes the epoch in which that was sent into a file in `/dev/shm`, if it is the latest so far. That memory outlives a process, and is in no copy of a disk.
The successor journals the number with its start, and cells fail later commands as `revoked`, which sessions send again. The number counts only if:

- its writer has ended, which the file's lock shows, and no other user could write it;
- the folder is a tmpfs, and the file is the writer's own inode. Older bytes that are written into that very file would still be believed;
- its writer is the incarnation that the grid replaces. It begins at the epoch in which that took charge, and so covers the commands of earlier ones.

**Tests.** `test_a_command_that_is_sent_to_a_dead_agent_runs_at_its_successor`, `test_a_command_that_its_dead_agent_had_begun_is_not_sent_again`, `TestOnlyCommandsThatADeadAgentMayHaveBegunAreUnknown`, and `trace_test.go` in `agent` and `node`.

**Cost and limit.** One write of 16 bytes in each epoch with a command, and a crash leaves that file behind. The outcome stays unknown after a reboot, on another machine or in a new container, without `/dev/shm`, if the agent is back only after a minute, or if the window ends before its death is noticed.
So it does for a command that was sent no later than the epoch of one that began, on any of the agent's devices.

A window whose command awaits a silent agent loses its place. A tester (a model) found that the quicker answer then cost a booking all its time if a rival got a turn, so a session now asks again for two minutes. A queue that stays busy for longer still takes the rest.
