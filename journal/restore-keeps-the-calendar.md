# What a restore leaves of the calendar

## Problem

A restore terminated every job that held a window, even one booked 90 days ahead, since [nothing shows which commands ran](bugs/command-runs-again-after-a-recovery.md) after the backup.
It also copied all of the old history before a node could start. An operator's trial took 23 s for 370 MB, so a year's would take days.

## What can be known

The lost stretch runs from the backup to the old cluster's end, which no record gives. The first seal of the new cluster bounds it, with 6 s more for the old clocks' lead and a lease.
If that seal is doubted, as after a stop of over 30 days, nothing bounds it.

| In the backup, the job | In the lost stretch |
|---|---|
| Has a window that was open, or was due | Any number of its commands may have run there. |
| Has a window that may move up, or waits in the queue | One cancellation by anybody may have opened it. |
| Has a later window that cannot move | That one was not open. It is **sure**. |
| Has a timer that was due, or listens for messages | It may have booked another. It will ask again, if the cause comes again. |
| Only sleeps, or awaits a command in a sure window | It did nothing. |

## Options

| Option | Verdict |
|---|---|
| Spare every job whose windows all lie ahead | A job that then books on a timer repeats its commands. |
| The same, but stay wary only until one of those windows opens | A chain of short sleeps runs later after the jump than it did before. It can book after that window what it had booked before the loss. |
| Suspend every job that listens for messages | That is every Python session and script, so nearly nothing would go on by itself. |
| Refuse or postpone a set-back job's bookings | The calendar would follow a fault, so deleting that fault would move other jobs' windows. Every way to a window (queue, list, resume, earmark) would need the check. |
| **Grant as ever, and revoke a window that is not sure as it comes within the lease** | Chosen. All ways to an agent pass `announce`, and a held window needs no state of its own. |
| Let a cell track what each booking was caused by | It needs saved state and a check on the path of every message. |
| **Ask each part once whether it has slept** | Chosen, for one request. It frees the job that sleeps until its booking and books again afterwards. |
| Keep a job without a window to come suspended too | It would wait for ever with nothing to hold, and so would its array or schedule. It is terminated, as before. |
| Keep an unconfirmed window until its end | The device would idle for hours. It is freed at its start. |

Confirming has two strengths, since one cannot be both safe and enough. A plain confirmation gives only sure windows. The commands that the program then sends to any other
get `outcome_unknown`, and never `revoked` or `window_ended`, which programs take as leave to send them again. `--allow-repeats` gives everything. A script's commands in the queue [wait for that](bugs/a-plain-confirmation-cost-a-script-its-booking.md).

An array that has begun is still closed, since its next members may have run. A job that waits for one which keeps its calendar goes on waiting, and starts set back.

## The copy

| Option | Verdict |
|---|---|
| Always leave it to the cluster | Scripts and drills that delete a small old archive as soon as `restore` returns would lose history. |
| **Copy for ten seconds, and leave the rest** | Chosen. A mark in the new archive holds the debt. Lane 0's first replica that answers pays it, and each node then reads the copy without a restart. It [ends even if the old archive loses objects](bugs/a-copy-never-ended-once-the-old-archive-had-lost-an-object.md). |
| Hold the horizon until the copy is whole | An old archive that is gone would hold it for ever. The copy is swept once it is whole. |

## What failed

- Every agent starts anew after a restore, and its fault struck the window that the loss had just revoked. So an `abort` job was terminated with its held windows. Sparing the windows that the loss bars leaked:
  another fault's record then depended on the loss. Such windows are now marked by their time alone.
- 800 random control lanes, each replayed without each of its faults, showed two more leaks of this work, in the label of a window that had waited for its device and in which plans were spared. They also showed [an old one](bugs/a-retry-waited-for-a-fault-that-did-not-list-it.md). 1,150 then showed none.
- A real script was told `window_ended` for a command that may have run. Its session had seen the booking end by its own clock. A suspended job now gets a `fault` message even if its window has passed, and sessions heed that.
- An outside check confirmed a job whose window had been announced and had passed. Its command waited out the usual minute for an outcome, and the held window went by. Such commands now fail at the loss.
- A data lane can end long before the control lane, after a recovery or a stall, and lose the commands of a window that the grid has forgotten. So unless the lanes end together, any earlier window suspends a job.

## What remains

A sure window runs whatever its program sends. If in the lost stretch a message or an outage made the program give that window up and do the same work at once, and the cause does not come again, the work is done twice.
The backups of that run and of one in which nothing happened are equal. A cancellation in the lost stretch is lost in the same way.

`lab/lineages` has no machines, so it checks the copy and not the calendar. That is checked in `lab/sim`, by the stories in `lab/calendar`, which replay and delete each fault, and by `TestARestoreKeepsTheCalendar` on real processes.

An archive of 794c98bf was also restored once by each way, with `--wait-for-copy`. Under that cluster's own configuration, a job that had booked ten days ahead was terminated, as the command warns, and with `--finalize` it kept its window.
A configuration that this release has made names its rules, so there the flag changes nothing: both kept the calendar. With the old archive gone, a booked command then ran, a script's files came back, and the grid replayed.
