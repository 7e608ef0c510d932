# A census of one moment

## Problem

A replica that starts [takes a census](stale-disks.md) to find the promises that its disk may have forgotten. The argument for it counted voters, as if all reports were made at once
and the voters never changed. Neither holds, and each gap [lost committed entries](bugs/a-census-missed-a-promise.md) inside the fault model. Thousands of random seeds had found none of them.

## Options

| Option | Verdict |
|---|---|
| Narrow the fault model, so that silent and stale voters together are a minority | Breaks the promise that any nodes may be down while a minority has old disks. |
| Put every peer's run on every vote and acknowledgement, and let the counter drop outdated ones | Not built. It adds to the commit path, and what a voter knows of runs must itself survive its restart. |
| Drop the reports from before a voter's restart | Five lines, and ends the first loss. The model still loses a promise in four other ways. |
| Make every leaver a learner first, and hear all learners | Not built. A newcomer that dies while it fills would then hold up every start. |
| Forbid a leaver to stand | Not built. If only the leaver has its removal, it has the best log, and a majority that is up elects nobody. |
| **Begin again at any news of whom to hear, and count the adjacent voters too** | Chosen. It costs a round trip at a start, and two empty entries after a change of voters. |

**One moment.** All answers are to questions asked after the last news of a restart, a loss, a change of members or a step of an absence. So there is a moment at which every
reporting run existed, and each report shows that moment or a later one. Whoever counts a promise then either answers from the same run, or had finished before that moment. In the second case a majority had promised by then, and
one of its heard members is sound.

**Adjacent voters.** etcd's Raft changes voters when an entry is applied, so for a while some replicas count by the old set and some by the new. A change now names the former voters, and a second entry clears them. Once
that is committed, a candidate that has not applied the change cannot win. A third entry tells a majority's disks so, and only then is a leaver let go. A report gives the voters at the end of its log, for a change that nobody heard knows to be committed.

**Ending an absence** by all other voters had the same flaw, since each could save the end and forget it in turn. They now say so twice, with no restart between. This was found by reasoning; no test plays it, as it takes four rollbacks.

## The model

`model_test.go` in `internal/journal/replica` searches all states, in the ordinary tests. It follows one decision and one census a message at a time, and lets the other replicas restart, forget and recover without limit.
It asks the product's own `tally` whether enough have been heard.

| Voters | Absent | States | Result |
|---|---|---|---|
| 3, 4, 5 or 6 | | under 150,000 | holds |
| 3 to 4, 4 to 5, and back | | up to 2.2 million | holds |
| 5 to 6, and back | | 4 to 5 million | holds |
| 3 or 5 | 1 or 2 | under 2 million | holds |
| 3 to 4, and back | 1 | about 2 million | holds |

Each of 25 planted bugs breaks it. It takes Raft as given, and takes other decisions and censuses to be right, which is an induction on the first failure. It has one absence and one change, opens an absence in one step, and leaves out founding and damaged logs.
A second model has [disks from before several changes](repair.md#nodes-that-return-and-old-disks).

## What failed

- The first model followed every replica's census, for two restarts. Three voters with an absence took 4.3 million states, and five did not finish. An earlier one, for spin, had only three voters, and ran in no test.
- We had reasoned that an absence needs only fresh witnesses. The model showed that reports from before it settled must go too.
- At first a leaver's log counted in the floor. It can be the longest while the leaver can no longer stand, so no replica ever reached the floor: 4 of 10 seeds of `TestALaneOutlivesACrashOfItsLeaderAsALeaverIsRemoved`.
  Leaving it out [lost commits](bugs/a-census-left-out-a-newcomers-log.md), so it counts again, and the others copy it.
- The extra probes shifted the random stream, and `TestMovesThatDoNotHelpDieDown` saw 5 moves against its bound of 4. Over 40 seeds, the code before the change broke that bound in 11, with up to 7. The lead went back to the preferred replica and was taken again, too slowly
  to count as futile. It now counts so for 15 s after a return, and all 40 seeds keep the bound.
- A witness that had forgotten an absence held up every census, though the specification allows one to be stale. The simulator met that once it drew clusters of two workers, where a journal node is the third witness: seed 22116. One may now have forgotten.

## Second reading

- **The product does what the model assumes.** It begins again on the first word from any run, on a declared loss, on other members and on each step of an absence, and dates testimony as it does reports. The model shares only `tally` with it, so the plays in `census_test.go` must hold the rest.
- **No start was found to hang.** `TestALaneStartsAfterAStopAtAnyStepOfAChange` stops some or all replicas while a lane grows, shrinks, moves or replaces a dead one, also beside a full disk. A lane asks for `cluster lost` only while its leader still lists the dead one. A peer that restarts every 30 ms holds up nobody.
  By the rule, a newcomer whose promotion is in the best log is waited for too, though that may be uncommitted.
- **One forgetful witness is safe,** since an end lies with two and all must answer. A wiped worker beside a rolled-back witness [is refused](bugs/witnesses-forgot-together.md).
- **The change to the count of moves stands.** The test's bound is as it was, and only moves by choice wait longer, not the election after a crash.

## The rules of a start

A replica cannot tell that its disk is old. So after every start it ignores elections until enough peers have reported their logs. It then votes only in later terms, and only for a log
as good as the best reported, and it campaigns once its own is that good. A voter that does not answer in 300 ms is asked through the other replicas. It asks all over again whenever it learns of a restart, a loss, an absence or new members, and when [all who have the best log fall silent](bugs/the-best-log-died-after-its-report.md). While a replica is being
promoted or removed, the table applies to both the old voters and the new.

| Situation | Needed |
|---|---|
| 1 replica | A worker running. In lane 0, also a wait of 1.5 s, in which the nodes of a cluster that has grown can dial it. |
| 3 replicas; or 5, of which two or more restart | All running |
| One of 5 restarts, or a new node joins | All voters running; or a current majority with the leader, and a wait of 2.5 s. That relies on monotonic clocks that keep running while a process is paused. |
| One of 4 or 6 is silent, and no replica is moving | All other journal nodes and a worker running, and a wait of 2.5 s. They [depose](even-lanes.md) a leader that none of them hears. |
| The missing replicas are absent or lost | All the others running |

A lane refuses to start if a majority is known to be stale: damaged, or empty while a peer holds committed entries. A new lane's replicas first sync a mark, which a wiped disk lacks. One
that is added later waits 300 ms for that, and then begins with any majority whose processes are older than the lane.

**Witnesses** guard against disks that are all old or all empty. Every journal node, and the five lowest-numbered workers, keeps how far each lane has got and who its members are. When half or more
of a lane's replicas start together, they ask the witnesses. They adopt a later membership, and refuse to start if a witness saw a commit that they lack. Every other journal node in their
topology or `reprise.toml` must answer, [drained or not](saved-before-serving.md), unless lost. None need answer beside an absence and a voter that has been running. A worker must answer too, if a voter does not or the lane has under 3 replicas. They wait 2 s for more, unless two workers have answered.

From semantics 2, a replica that is silent for 1 s is **absent**, once witnesses outside the lane have recorded it, of which two would outlast any minority of the voters' machines, and any zone. The others can then restart without it, while all of those witnesses but one have
run on. It takes part again once all the others, or two witnesses, have recorded its return. One that dies as the others restart must be declared **lost** by an operator. That counts its disk among the minority,
until a replica restarts or hears from it. It takes effect once half of the workers that were witnesses have answered: at least two, and at most three.

| Damage | Result |
|---|---|
| The last batch is torn | The log is cut there. |
| Earlier records of the newest segment, or a snapshot | The log is cut, or the lane starts empty, and it is stale until it has caught up. A sole replica needs `--accept-loss`. |
| An older entry | It is fetched from a peer into a patch file. If no peer has it and it is not committed, the replica is stale after 1 s. |
| A sector of the newest segment or a snapshot fails three reads | It counts as damaged. Any other error in reading them stops the start. |
| The best log after a start is on a disk that takes no writes | After 1 s, the others copy its last entries, also from its memory. Those replace a conflicting tail only if that log ends in a later term. If it cannot be read either, it is stale. |
| A write or sync fails | Nothing is confirmed, and it is tried in a new segment every 100 ms. |

A leader proposes no entry that its ledger would refuse. It gives up its term, and reports why.

## What goes unnoticed

Beyond a stale minority, only witnesses can notice old disks. More than five workers are witnesses if the topology would otherwise leave under three outside some zone.

| Case | Goes unnoticed if |
|---|---|
| A sole replica is rolled back | the copy is newer than what the answering workers last heard: up to 1.2 s before the stop, or 6.2 s if they restarted too |
| A sole replica is wiped or rolled back | every worker that answers has lost or rolled back its disk as well |
| Old replicas return after the lane grew or moved | neither their disks nor their `reprise.toml` name any of the later replicas, and no later replica, and no worker that remembers, reaches them within the wait. They then serve until a client, agent, node or archive that saw the growth reaches them, and stop for good. |
