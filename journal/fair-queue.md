# A fair queue that is blind to faults

The calendar gave each booking the first free time, so the first to book took all. A colleague's 1,000 empty minutes put a one-circuit run four hours away. Runs were passed by later
equal ones, waited beside idle devices, and were refused for quota that they would never use. [The specification](../docs/specification.md#the-queue) has the rules; these are their reasons.

## Deciding late

| Option | Verdict |
|---|---|
| Reorder granted windows by share | A granted window is a promise. Not built. |
| Grant the head of the queue its earliest window at once | Most windows are released early, so it would again wait on one device while others are free. Not built. |
| Grant a turn only when a device is within 100 ms of free | Chosen |

We had [rejected late grants](movable-windows.md) because an election of the control lane idles every device. That cost is real, and falls only on queued work.

Deciding late starves two kinds of request: one whose device is always booked a little ahead, and one that needs several devices at once. Only those get an earmark. A long request for one device needs none,
since short work passes it only in holes that it does not fit. A device has one earmark at most, and only for its first request. Otherwise a hog's joint requests would stack up hours of them.

## The order

`internal/core/queue` knows nothing of devices. Requests that want the same devices share a line: a tree of projects, each with a tree of researchers, each with a tree of requests. Every node knows the shortest request
below it, so the first that fits a hole is found without a scan. No library that we know keeps such a summary.

Use is never decayed. New use gets a growing weight instead, so time reorders nothing. A turn counts in full at its grant, or one researcher would get every free device in one epoch.
The half-life of two days was reasoned and not tuned. With a week, a project that had used idle devices would then get nothing for days.

By project alone, a light user in a heavy project waited behind the hog and every busy project. Express requests end that, and cost others about four minutes for each researcher in two days. Over 5 days of `TestFairness` on 12 devices:

| From submission to result | Without express | With it |
|---|---|---|
| Light runs, p99 | 10 h 19 min | 5 h 59 min |
| Those for any device, p99 | 26 min | 20 min |
| Those for any device, longest | 1 h 57 min | 55 min |

Bookings under the earlier rules took 12 h 39 min and 54 min at p99, so **the aim of a tenth is missed** at that size. What remains is runs whose devices are down or inside windows of hours. No order helps those.
Cutting a window short would break its promise, and keeping a device for short work would leave it idle, so we built neither.

## A device that is down

The queue may not see a fault, and to it a dead device is always free.

| Option | Verdict |
|---|---|
| Each cell avoids the device, as for a booking | The device would draw all 100,000 requests in turn, put each job in the fault's scope, and have each ask again at its return. Not built. |
| The first cell to meet it says so, and the queue passes it over | Chosen. That word is a request, so the queue stays blind. |

Only that cell hears of the return. If it stalls, the device is idle for up to a minute. The random lanes of `TestDeletingAFaultChangesNoOutsider` now queue, dodge and change shares too.

## Bookings

A gap as long as the window leaves the queue half of a device that a hog has booked, with holes for long turns too. A gap after every window would be too short to use if the windows are, so short ones come in runs of a minute.
A further window needs room for its own gap, or two hogs would fill each other's.
The gap first had one second to spare, so it served only one turn that asked for a whole minute, however little that used. The last of 100 light users waited 3 min 53 s, so it now has a minute to spare.

A booked window counts as used only once it is over, which keeps next month's plans from costing a place today. On a cluster, a hog with 1,000 fresh bookings therefore tied with a newcomer, and moved up into the first gap.
What a booker holds on the device now counts in that comparison.

## Moving up sooner

A hundred jobs that book a second and use 30 ms took 24 s. Each left a gap of 0.9 s, and only a whole second was worth a move, so gaps never added up. Such a window is now announced as one that may move, and moves by 200 ms or more.
The jobs take 1.26 and 1.34 s, beside 1.19 and 1.22 with `movable=True`, and 1.22 and 1.25 through the queue. Submitting them took 1.0 s of each run, on two cores. The price is that the first command of a window that had to wait may start an epoch and a trip late.

## Speed

`BenchmarkLongQueue` keeps 100,000 requests waiting in 91 lines for 90 devices. Each epoch ends 12 turns, takes 12 requests and grants 12. One run of 3,000 epochs, on two cores of a busy machine:

| Researchers, drawn with a skew | Median epoch | p99 | The same when every request logged its place |
|---|---|---|---|
| 1 | 0.50 ms | 1.4 ms | 0.90 and 2.2 ms |
| 2,000 | 1.00 ms | 4.7 ms | 1.44 and 5.1 ms |
| 100,000 | 0.34 ms | 3.6 ms | 1.04 and 4.0 ms |

Half of that time moved a researcher who had been charged, in each of the up to 91 lines where they wait. A line now catches up only when it is looked at.
Side by side on six busy cores, one run each, that took the medians from 0.52, 0.88 and 0.39 ms to 0.31, 0.75 and 0.31. The p99s went from 1.3, 5.3 and 2.8 to 0.8, 2.7 and 4.5, so two still miss the aim of 2 ms, and the last was worse.
That one was 2.8 to 5.4 in three runs before the change, one of them without the collector.
Counting what is ahead of a new request was 37 of its 42 µs, so only a part's first 16 waiting requests log that, and none in a line of over 4,096. `status` counts it for any.

## Second reading

We played the greedy researcher against a standing backlog on one device, in `grid/greed_test.go`.

| The hog | Before | Now |
|---|---|---|
| Books ten minutes, or states them, just as the last window ends | Had 95% of the device | 30 to 55% |
| Keeps two hours of stated minutes ahead | 99% | 30 to 55% |
| Gives each turn back before it starts | Had no use, and starved everyone who had any | A turn counts as 100 ms or more |
| Books a day in place of a revoked minute | Got it at once | Gets a minute, or a gap first |

Gaps went by what an owner held, and such a hog holds little. They now also go by what waits, and are no longer than that work and a minute, since a window that cannot move pays for the whole gap.
The reading also found that [an exchanged window was lost](bugs/an-exchanged-window-went-to-the-queue.md).

These remain, since a booking is granted at once and is a promise. A booker gets [about their share](bugs/a-booker-took-half-whatever-their-share.md). Where nothing waits, one window may last a week, and stated times a day.
Tiny stated windows cost almost nothing, and keep out turns that cannot be cut to fit between them, though [no longer for ever](bugs/a-long-request-starved.md).

The changed tests are as strict as before. Transcripts gained only the exposed shares and one gap. The allotments let tests hold the same calendars. The season's wake after a release stands for epochs that a real cluster always has, and serves both sets of rules.
The second containment test's new paths are the two that the queue adds, but a request for a whole domain passes exposure to all its devices, so under a backlog that test compares few jobs. The first test is the one that guards the queue.
