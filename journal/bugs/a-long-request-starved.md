# A long request starved

- **Showed.** In [the 90-day season](../measuring-fairness.md), a request for 6.5 hours of `p0/0` had no result after 80 days. When we looked it was first in the queue, and its project had quota.
- **Cause.** Stated times for any device go to the first free one by name, so `p0/0` had no such hole for 15 days. The request got an earmark there. Directed tests then showed three ways to starve:

| Way | Fix |
|---|---|
| A booker with less use may take a hole before it is earmarked. Stated times of 10 ms cost almost no use, so they could do that for ever. | No stated time passes an overdue request. |
| Any outage that a cell met dropped the device's earmark, however far off. | A request with no other device keeps it. |
| The project's later requests spent each period's quota before the device came free. | An overdue request gets an earmark before they do, which saves its quota too. |

- **Why overdue.** A request must first wait an hour, and as long as it asks for. Otherwise a hog's request for a week would at once close that week to stated times.
- **Measured.** In one run of 30 days on 48 devices, the worst long window waited 393 hours instead of 594, and the p99 was 63 instead of 68. Light runs' p99 rose from 2 h 43 min to 2 h 44 min. The 90 days have not been measured again.
- **Not built.** Granting the turn at once would save its quota with no further rule, but its use would count days before it ran.
- **What is left.** Windows that are already granted stay, so the first hole can be weeks away, as a marked test shows. To end that, the grid would have to break those promises, or refuse short stated times on an idle device. An agent's start, or an outage when the earmark's time comes, still drops it.
  Only a device's first request gets one.
- **Tests.** `grid/starving_test.go`.
