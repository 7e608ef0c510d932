# Ending the fifth release's protocol

## The problem

Nodes spoke the protocols of two earlier releases, and served three semantics. Seven predicates and four files existed only for nodes of 794c98bf, and every rolling test ran twice.

Taking a protocol off the list is not enough. A cluster of 00ee13eb that was never finalized speaks a protocol that stays, under rules that go.
A leader switches such a journal at once, as after a full stop. So the first new node that the old ones elected would have ended them all, with no way back.

## Options

| Option | Verdict |
|---|---|
| Only the command refuses | An operator who restarts nodes by systemd never meets it. |
| A node exits if its topology has the old rules and it meets an old node | An empty node of a cluster that was founded long ago has such a topology too, and so has one that was down at the switch. |
| After a full stop, wait for `finalize` too | Nodes would have to serve semantics 5 meanwhile, which is what was to end. |
| **Such a node takes only statuses and topologies from old nodes** | Chosen, with the command's refusal. It gets no vote, so it cannot switch. If its topology was only stale, it hears of a later one and goes on. Otherwise it is not ready, and the old cluster shows why. |

If an operator starts most replicas of the control lane with this release all the same, they elect each other and switch. The old nodes then stop, as after `finalize --ignore-down`.

## What nearly went wrong

`rules.Named` raised any version to the oldest that is served, and three callers used it for a version that an old job, agent or runner had stated. With the floor at 6, a rerun would have given a job of semantics 5 a later rule.
`Named` is now exact, and only `InForce` has the floor. The archiver uses the exact one too: it must not archive by the new rules before the switch is committed.

## How it was checked

Four outside cases had found bugs in the upgrade from 794c98bf. All four were clear on that upgrade just before its protocol went. [Their ports](experiments/ported-switch-cases.patch) to the switch from 6 to 7 are clear, and each shows its bug once [the fixes are taken out](experiments/unfixed-switch.patch).

| Case | Taken out | Then |
|---|---|---|
| A lane stalls before the switch | That a committed switch governs what is unverified | The restore lost 908 of 1,082 messages. |
| A lane stalls just after it | The same | It lost 797 of 962. |
| A removal after a lane has grown | The saved debt of files | The node was removed without `--accept-loss`. |
| An agent starts with an empty folder and a late network, in a cluster that 794c98bf founded | The claim of a start that no grid answers | Commands failed. |

Semantics 6 already archives what is unverified, so the first two bugs cannot arise at this switch. Their patch also makes that rule begin with 7.

`TestAnUpgradeRollsForwardAndBackUnderLoad` takes a loaded cluster of 00ee13eb forward, back and forward. The two tests in `test/e2e/unfinalized_test.go` take an unfinalized one through a full stop, and through the refusals, its own `finalize` and a roll with two empty disks.
Once each, by hand, an archive was written while 794c98bf and 00ee13eb ran side by side, and through their switch. This release replayed and restored both, less their last 4.3 and 2.5 s.

## What stays

- All stored data of 794c98bf, and the archive's rules for a switch from 5, which a full stop still makes.
- The witness's `resumed_in`, since it is in a stored file.
- The agent's way to leave without a handover, and the grid's answer that it is too early for a standby. Journals and grids that are catching up still have those rules.

## What is left

Under semantics 5, no topology records that a former sole replica still owes its files. A full stop in the middle of such a move loses that fact, unless the node is up to say so. The manual asks to finish moves first.
