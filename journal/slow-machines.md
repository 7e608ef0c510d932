# Tests on a slow machine

## What failed now and then

Each was seen on 32 cores at a load of 50 to 150.

| Test | Cause | Change |
|---|---|---|
| The gateway's, with "no majority" | They bypass the client to reach one node, and so made no retry. A node gives up after a second, and cannot tell a stalled machine from a lost majority. | They repeat a call that ends in `unavailable`, and no other. A longer patience for tests would have left the real one untested. |
| The rolling upgrade | An old worker that met the new rules in a checkpoint's bytecode, and not in a seal, refused in other words. With 150 live jobs that happened twice in two runs. | The test accepts both, and checks the version that is named. |
| The same, possibly | A killed node looks gone before its folder's lock is free: in 10 of 60 kills, for up to 2 ms. | A starting node waits for a lock that no running node holds. |
| Python's split command | Its pieces outlasted a window of 2 s, and one was rightly run again. | It allows that, and counts the backend's runs. |
| The page's selected text | A refresh that was under way replaced the text. | The job's summary looks again when the answer comes. The other panels do not yet. |
| The page of a job that queued | The page had no row for the window. The job seems to have used and released it at a logical time before its start, and the timeline dropped such windows. | A window that has reported its settings stays. |
| Jobs that outgrow the workers | [Address space](spilling.md#address-space) | |

Python's test of a provider's faults once counted 52 runs where it allows 43. An agent that woke from a pause started its nine queued commands before it heard that their window
was revoked; a directed test showed the same. After a second's silence of its own, it now starts nothing until it has a schedule from after that. An agent that is only cut off still goes on to its window's end.

## The time of the checks

Most packages keep one or two cores busy, and the simulator's tests ran one after another, starting late. With eight cores or more, the longest packages now start first, each has four cores,
and Python's tests and the checks that wait for no clock run beside them. Running their tests side by side took the simulator's package from 176 to 79 s and the replica's from 107 to 21, the later runs at a lower load.
A rarer collection saves about a fifth of the simulator's processor time. On fewer cores nothing overlaps, as tests on real clocks would starve.

## Three more, at a load of 200

| Test | Cause | Change |
|---|---|---|
| `TestSendersAreRunAgainFromTheirCheckpoints` | It asked once for a checkpoint, which a starved shard may skip for a later one. Six at once on two cores failed 5 of 12 times. | It asks as `reprise checkpoint` does, within the same minute. Six at once then passed 6 of 6 times. |
| `TestSummariesAgreeWithTheLogs` | Its client did not retry when a node that was held up said `unavailable` | The tests of views retry that |
| `TestAJobThatQueuedOpensOnItsWork` | Its job met two faults and took 7.5 s, probably as the agent was held up | It [checks its premise](bugs/two-tests-took-a-stall-for-a-failure.md). |

In a later run under such a load, `TestAMessageDoesNotWaitForAnotherJobsLookUp` hung. It sent once without a retry, and did not look at that call's error until the message had arrived.
The error was not kept. It now repeats a call that is refused as `unavailable`.

## Clusters that start together

A full run at 719e396f failed eight tests. One was [a race in the product](bugs/a-removed-nodes-word-came-before-its-removal.md). Four of the web page and two of the gateway failed in one minute,
in which a cluster's hashes stood still for 28 s. The eighth gave up on a cluster of the second release, before its upgrade.

The likely cause is that `test/e2e` started 32 clusters at once, one for each core, where a package is meant to take four cores. That was not proved. It and `internal/node` now run eight tests at a time.

`TestRepliesFromTheLogEndWithSharing` was also wrong. A stream that breaks and is opened again after the unsharing rightly ends at once, which it now accepts in that case alone.
