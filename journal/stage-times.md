# Timing a route's stages

## Problem

Twice, [a throwaway probe](where-routes-wait.md) had to be patched in to learn where routes wait. On separate machines, 12 ms of a linked route's 33 still could not be attributed, and hosts took up to 64% of some machines' cores unseen.
Operators had no commit or sync times to alert on.

## Design

Each process keeps one histogram for each stage, in `internal/platform/stages`, which defines them. A stage begins and ends on one clock, so none needs synchronised machines, or a time in any message between nodes.
Buckets are an eighth of a doubling wide, and a percentile is rounded up to a bound. Prometheus gets one bucket for each doubling, as `reprise_stage_seconds`.
The benchmark takes the differences between the nodes' usage reports, which also carry each machine's busy and stolen time. Sites send theirs likewise.

| Concern | Seen |
|---|---|
| Cost | 14 ns to record a time (`BenchmarkTook`), and a reading of the clock. `corvane --scale 0.1` on two lanes recorded 19,000 a second: about a thousandth of a core. |
| Seeds | Nothing reads the histograms to decide anything. Three seeds gave the same counts as `794c98bf`, in every figure of the simulator's report. |
| Earlier nodes | The only new fields are in a usage report, which a node of `794c98bf` passed on unread in a mixed cluster. Its own stages are then missing. |

## Options

| Option | Why not |
|---|---|
| Trace sampled inputs from end to end | It would add up to a route, which these do not. But it needs a mark in entries and outputs, which are replayed formats, and clocks that agree within 0.1 ms. |
| Histograms behind `actor.Env` | A node is a process, so it gains nothing for a method in four runtimes. |
| Prometheus's own histograms | Its doublings are too coarse for a p50, and actors would import its client. |

## Limits

- Samples are entries, offers and vouches, and not inputs, so a burst weighs less here than in a route's p99.
- `crossing` and `request` include the answer's way back, which no route waits for. In a heavy lane, a crossing's answer may also wait 5 ms for company.
- `vouch` has every copy, though a route waits only for the second. It leaves out copies that do not run ahead.
- A worker's own time is inside `vouch`, and a leader's wait for its thread is inside all of its stages.
