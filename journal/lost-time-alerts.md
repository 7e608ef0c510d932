# Showing operators what researchers lose

## Problem

In an operator's trial, every device was down and every journal disk slow for three minutes. None of 14 alerts fired, and `reprise cluster` said "No problems". No metric was about devices, windows or the queue.

## Where to count

| Option | Verdict |
|---|---|
| From refunds | Only projects with a quota pay, and a revoked window is refunded whole at once, though its device may be back in a second. |
| From the grid's records, outside it | Every replica would decode each block again. Lapses name jobs, and not seconds. |
| In the grid's saved state | Counters would survive a restart, but become part of the semantics and of every checkpoint. |
| **Beside the grid's decisions, unsaved** | Chosen. It works under any semantics, and costs an epoch one pass over the devices that have an outage. |

A device that is down is counted as its reserved time passes, so a week's window pages in its first minute. Time that a fault has freed still counts, or an `abort` job would end the count with its window.
What the grid learns afterwards, such as a lapse, is counted then, and only for devices that are up, so no second counts twice.

All control replicas export the counters. With only the leader's, the loss that a failover causes would lie between two series. A replica that restarts counts again from its checkpoint, so the alert takes the median.

## What pages

| Trouble | Alert | `reprise cluster` |
|---|---|---|
| A provider has lost over a minute of reserved time in five | Page | A problem while it goes on, and then a warning |
| All of a provider's devices are down for a minute | Page if requests have no other. The queue passes over such devices, so they lose no reserved time. | A problem |
| A device is down | A ticket after ten minutes | A warning |
| A lane's advice names `cluster lost` | Page | A problem |
| The log's writes take over 100 ms on average; the archive is five minutes behind | Ticket | A warning |

`cluster wait` passes over the problems of devices. Scripts wait with it for nodes, and a provider's outage can last days.

Until an upgrade is finalized, `reprise cluster` says nothing of devices, since it asks by a message that older nodes do not know. The metrics need none.

## Proof

`TestOperatorsArePagedForWhatResearchersLose` causes the new troubles on real processes, under a real Prometheus with the shipped rules, whose waits are cut to a second. It loses a minute in three seconds, on 24 devices.
The alerts that would take hours or a faulty machine, and that on the archive's lag, fire from a stand-in's metrics in `TestAlertsOnSlowAndRareTroublesFire`.
