# Measuring fairness

## Method

```sh
go test ./internal/lab/calendar -run 'TestFairness' -v -timeout 30m -days 90 -devices 90 -stretches 0
```

The real grid and cells get the same 520,228 requests and the same outages twice: as bookings under semantics 3, and through [the queue](fair-queue.md). Each device fails every five days,
and each provider every fifteen, for up to a day. A request that is refused, gives up or is unfinished counts as waiting to the season's end. The workload was fixed before the queue ran.

| Who | Asks for |
|---|---|
| 1,800 light users | A minute, of which they use 1 to 50 s. A fifth of these runs name their device. |
| Researchers by Zipf's law, in 200 projects with quotas | 40% of all time: up to an hour, 1 to 8 hours, or two devices together |
| Anyone | 10% of all time, at stated times |
| Three busy projects, with shares of 1, 2 and 4 | A quarter of the quantum time, all at once every ten days |
| A hog | Every ten days, 7,500 minutes that it uses, and 7,500 booked minutes that it leaves empty |

## Results

These are from one seed. Times run from submission to result.

| | Semantics 3 | The queue | Target |
|---|---|---|---|
| A busy project is off its share by | 102% | 0.1% | 5% |
| Light users' p99 | 3 h 37 min | 3 h 0 min | A tenth: **missed** |
| The same, of runs for any device; their mean | 94 s; 246 s | 64 s; 18 s | |
| The hog's time on a light run's device while that waited: p99; most | 0; 2 h 56 min | 0; 2 h 0 min | 3 min: **missed** at worst |
| Windows of 1 to 8 hours: mean; p99 | 11.7 h; 84 h | 9.1 h; 68 h | No longer |
| Two devices together: mean; p99 | 6.0 h; 67 h | 1.5 h; 6.9 h | No longer |
| Busy projects' mean | 32 h | 41 h | |
| Devices at work while the busy projects have a backlog | 97.4% | 97.6% | No less |

Over the whole season, devices work 51.6% of the time under both, since nearly all demand is met in the end. The worst long window waited 80 days in the queue, and 47 under bookings.
[It starved among stated times](bugs/a-long-request-starved.md). The figures above are from before that fix.

The test fails at this size for the worst wait behind the hog; it passes at its default of five days on 12 devices. In the first 67 days, 26 light runs waited over the limit.
Each one's researcher had used from 12 minutes to over four hours in the week before, since light users also draw long and stated windows, and its project 22 hours or more.
Such a run is not express, so it waits with its project. Only one of those projects had used as much as a week's quota.

## Why the tenth is missed

The slowest hundredth of light runs name a device that is down, or inside someone's window of hours. No order helps them; that would take pre-emption, or a device kept for short work.
Runs for any device were quick already, since with 60 devices some early release had nearly always left a gap. Their p99 includes up to 50 s of their own work.
A hog that books every day, `-hog 24h`, did not change that: over five days their p99 was 76 s under bookings.

The tenth holds where the hog is the cause. `TestLightUsersPassAHog` has only a hog with 1,000 minutes on eight devices, and a hundred light users. Under bookings their p99 is two hours, or four if the hog both books and queues.
In the queue, every one starts within 65 s of a hog that queues, and within three minutes of one that also books.

## What the measurement found

| Seen | Cause |
|---|---|
| A light user waited 11 minutes behind the hog. | Their colleague was heavy. Express requests came of that. |
| A newcomer waited out the hog's second minute, on a real cluster. | An open booking did not count as use. |
| Behind a hog that books and queues, the last light user started after 3 min 53 s. | A gap of 61 s served only one request for a whole minute. Gaps now have a minute to spare. |
| The first containment test failed on day 21. | [A halving of use hid a request](bugs/a-halving-hid-a-request.md). |
| The queue seemed to idle 1.2% more. | The season had skipped an epoch that a cluster would seal. |
