# Where an old disk could hide a commit, wait

## Problem

Three rules let a lane start sooner after a majority had been down. Each believed a worker's disk, or did without the workers, and each lost acknowledged inputs while only a minority of the replicas' disks were old.
A fourth made a sound majority wait, though only a minority had been down.

| Rule | What it cost | Test that showed it |
|---|---|---|
| An [absence](lost-machines.md#absences) counted though its witnesses had restarted | [Two old witnesses hid its end](bugs/witnesses-forgot-together.md) | `TestTwoRolledBackWitnessesCostNoEntry` |
| Most workers could answer for drained nodes, and any one node could stay silent | [A lane that had grown forked](bugs/a-lane-that-grew-onto-drained-nodes-forked.md) | `TestAGrowthThatEveryWorkerMissedDoesNotForkALane` |
| `cluster lost` took effect with no worker up | [96 of 178 messages were discarded](bugs/a-word-of-a-loss-outran-the-witnesses.md) | `TestAWordOfALossAwaitsTheWitnesses` |
| Any two witnesses could open an absence | [It could not end](bugs/a-returned-replica-stayed-shunned.md) | `TestMachinesThatWereAwayStandInForOnesThatHaveFailed` |

The second had been mended five times, each time with one more condition on growth. [The proofs](limits.md#the-end-of-an-absence) showed trade-offs, and we had taken the side of serving.

## The rule

While only a minority is ever down at once, a lane serves unaided. After a majority has been down, it waits wherever an old disk could hide a commit, and says for whom.

1. **A witness of an absence counts only if it has been running since that opened.** A census needs all but one of them. The leader opens another absence within about 4 s of a witness's restart.
2. **When half of a lane starts together, it hears every journal node that its files name,** drained or not, unless that is removed or declared lost.
3. **A word of a loss waits for half of the workers that ran as witnesses:** at least two, and at most three. It then gives the others 2 s.
4. **No absence opens unless two witnesses would outlast any minority of the voters,** with their machines, with their zones, or with as many workers, if those are a minority too. It takes more than three if it must, and if there are any.

The first deleted the count of wiped and restarted witnesses. The second deleted the workers' record of resumed nodes, their vote on drained ones, and the conditions on growth.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which witnesses count | Those that did not read the absence from their disks | Three lines, and passes the test. But a wiped witness that a late message tells of the settled absence would count. So a witness must have heard of the opening itself. |
| | Name each witness's run in the absence | The same guarantee, but a new format. |
| | Hear all of them, as before | Needless. A silent witness knows no less than a restarted one, and the model agrees. |
| Whom a word of a loss awaits | Any one worker | The first to boot may have gone down with the replicas that lag. |
| | Any workers that are in touch | **We built this first.** Of 400 workers five are witnesses, so three that knew nothing ended the wait. |
| | All witnesses, or most | The lost machines take theirs along. Only three are sure to lie outside a zone. |
| Ending an absence | One witness ends it, and a census needs all to have run on | Safe, and on three machines it would keep both the stand-in and a process's restart. But the last release believes a restarted witness, so beside it one machine's image would lose entries. Not built. |
| | Open none unless it can end without any one machine | Five machines still stop, if two die as another returns. |
| Which witnesses may fail | Those on voters' machines, or in one zone | **We built this first.** A worker with a machine of its own was taken never to fail, and so were two zones of five. 19 of 240 generated runs stalled. |
| | One for each voter that may fail | Two workers could never witness an absence, though no job runs with one. |
| | A minority of the workers that run | A journal node forgets a worker after two minutes' silence, so a long partition would stall as before. It counts every witness that it has ever heard, until that is drained or removed. |

On one host, as under `reprise up`, no machine fails alone, so only the minority of the workers counts.

## What it costs

| Fault | Before | Now |
|---|---|---|
| A machine is dead and not yet replaced, and the power fails | Unaided | `cluster lost`, for three or five replicas |
| The same, and another replica's disk is wiped, so that half are gone | Unaided | `--accept-loss` |
| A spare is dead and not removed, and the power fails | Unaided | `cluster lost` |
| Four or six replicas lose a machine in a power cut, in a cluster with more journal nodes | Unaided | `cluster lost`, if it was no replica of some lane |
| Of three machines with all the workers, one is dead and a journal node restarts | Unaided | `cluster lost` |
| Of five such machines, two are dead and a journal node restarts | Unaided | `cluster lost` |
| Of three replicas and three workers, one of each is dead, and a journal node restarts | Unaided | `cluster lost` |
| Of five replicas and five workers, two of each are dead, and a journal node restarts | Unaided | `cluster lost` |
| Three or more workers share two other machines, one replica of three is dead, and a journal node restarts | Unaided | `cluster lost` |
| In any of those five layouts, what was away returns as another minority dies | `cluster lost` | Unaided |

In those restarts a majority is down, and `may-stop` refuses them. They stay unaided if the workers that are left are on three machines, or four for five replicas, and no minority of the zones has all of those but one.
Five replicas need no absence to restart beside one dead machine.

## Beside the last release

No message or file changes its layout. A replica of the last release keeps its own rules, so all four hold only once every journal node has this one. It is made no less safe meanwhile:

- A new witness no longer records returns, so it says and saves that any node may have been resumed. An old replica then waits for drained nodes too.
- Old workers could still answer for them, and growth no longer waits for those to know better. So until `cluster finalize`, no lane grows with a node that was once drained. Repairs and moves go on.
- A new leader ends an old leader's absence if that could not always end.

## Evidence

[The guard's model](census.md#the-model) now lets any number of witnesses restart, and asks the product whether those that are left suffice. It loses a promise if a restarted one is believed, or if the census does without two.
The simulator's runs that cut the power beside a dead or replaced machine demand the wait and its message, give the command, and then check the journal as ever.

## Limits

- Witnesses save mere progress every 5 s, and may all have old or empty disks. So [a false word of a loss](limits.md#a-false-word-of-a-loss) can still cost entries.
- If fewer than half of the witnesses can be started, even with empty folders, only `--accept-loss` is left.
- An absence still cannot end if a replica and all its witnesses but one fail as the absent one returns. That takes half of the workers that are witnesses, who in a large cluster are few of all. The lane names the command.
