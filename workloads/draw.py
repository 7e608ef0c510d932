#!/usr/bin/env python3
"""Print a random legal workload (see FORMAT.md) that a few cores can carry. One seed gives one file."""

from __future__ import annotations

import argparse
import json
import math
import random
from dataclasses import asdict

from totals import EVENTS, MIX_S, NODE_FAULTS, SHAPES, Event, JobClass, Pool, Workload, validate

MESSAGE_S = 2e-6  # rough cost of a message, besides its work


class Dice(random.Random):
    """Draws numbers that favour the ends of their range, where things break."""

    def spread(self, low: float, high: float) -> float:
        roll = self.random()
        if roll < 0.25:
            return low if roll < 0.15 else high
        return round(math.exp(self.uniform(math.log(low), math.log(high))), 3)

    def count(self, low: int, high: int) -> int:
        return round(self.spread(low, high))

    def size(self, high: int) -> int:
        return 8 * self.count(1, high // 8)

    def maybe(self, chance: float, value: float) -> float:
        return value if self.random() < chance else 0


def draw_pool(d: Dice, jobs: int) -> Pool:
    devices = d.count(1, 24)
    fewest = max(1, devices - jobs + 1)  # every device needs a job
    return Pool(
        domain=d.choice(["quantum", "analog"]),
        devices=devices,
        per_job=d.count(fewest, devices),
        results_per_s=d.spread(5, 5000),
        result_bytes=d.size(d.choice([512, 512, 1 << 18])),
        noise=d.maybe(0.7, d.spread(0.01, 0.95)),
        timeouts=d.maybe(0.7, d.spread(0.001, 0.9)),
        crashes_per_hour=d.maybe(0.6, d.spread(4, 1200)),
    )


def draw_class(d: Dice, shape: str, duration: float, linked: bool) -> JobClass:
    fanout = 0 if shape in ("stream", "service") else d.count(1, 200)
    processes = d.count(1, 2000)
    if fanout:
        processes = 2 * max(processes // 2, fanout + 1 if shape == "pipeline" else 1)
    c = JobClass(
        shape=shape,
        jobs=d.count(1, 8 if shape == "service" else 400),
        processes=processes,
        work=d.count(1, d.choice([1000, 1000, 5_000_000])),
        message_bytes=d.size(d.choice([512, 512, 1 << 16])),
        state_bytes=d.size(d.choice([4096, 4096, 1 << 22])),
        telemetry=int(d.maybe(0.8, d.count(1, d.choice([10, 10, 5000])))),
        fanout=fanout,
    )
    if shape != "service":
        c.linked = linked
        c.lifetime_s = d.maybe(0.7, d.spread(1, 2 * duration))
        c.window_ms, c.reservations = d.count(1, 5000), d.count(1, 50)
        c.on_fault = d.choice(["retry", "abort", "abort_owner"])
        c.client_per_s = d.maybe(0.7, d.spread(0.5, 5000))
        c.pools = [draw_pool(d, c.jobs) for _ in range(d.choice([1, 1, 2, 3]))]
    return c


def draw_event(d: Dice, duration: float, providers: int) -> Event:
    kind, length = d.choice(EVENTS), d.spread(0.05, duration / 2)
    args = {
        "burst": d.spread(0.1, 20),
        "churn": d.spread(0.05, 1),
        "readers": d.count(1, 100),
        "replay": d.count(1, 20),
    }
    start = math.floor(d.uniform(0, duration - length) * 100) / 100
    return Event(start, length, kind, args.get(kind, d.randrange(providers)))


def draw_node_faults(d: Dice, duration: float) -> list[Event]:
    faults: list[Event] = []
    free_at = 0.0
    while True:
        start, length = round(free_at + d.spread(0.01, duration / 3), 3), d.spread(0.2, duration / 3)
        if (free_at := start + length) > duration:
            return faults
        faults.append(Event(start, length, d.choice(NODE_FAULTS), d.choice(["journal", "busiest", "random"])))


def affordable(w: Workload, share: float) -> bool:
    """Whether the load fits in that share of what a few cores and gigabytes can carry."""
    cs, burst = w.classes, math.prod(max(e.arg, 1) for e in w.events if e.kind == "burst")
    seconds = sum(w.handled(c) * (MESSAGE_S + (c.work + c.message_bytes / 8 + 4 * c.telemetry) * MIX_S) for c in cs)
    inputs = sum(p.results() * p.result_bytes for p in w.pools()) + sum(c.client_per_s * c.message_bytes for c in cs)
    turnover = [c.jobs * (1 / (c.lifetime_s or w.duration_s) + crashes(c)) for c in cs]
    needs = (
        seconds * burst / 1.0,
        inputs * burst / 30e6,
        sum(c.jobs * c.processes * (c.state_bytes + 4096) for c in cs) / 500e6,
        sum(n * (300 + c.processes * (10 + c.state_bytes / 500)) for n, c in zip(turnover, cs, strict=True)) / 500_000,
        sum(p.devices * 1000 / c.window_ms for c in cs for p in c.pools) / 5000,
        sum(n * c.reservations * p.per_job for n, c in zip(turnover, cs, strict=True) for p in c.pools) / 10_000,
    )
    return all(need <= share for need in needs)


def crashes(c: JobClass) -> float:
    """How often a device of one job of a class crashes, per second."""
    return sum(p.per_job * p.crashes_per_hour / 3600 for p in c.pools)


def legal(w: Workload) -> bool:
    try:
        validate(w)
    except ValueError:
        return False
    return True


def draw(seed: int, duration: float) -> Workload:
    d = Dice(seed)
    w = Workload(d.getrandbits(32), duration, d.count(1, 2000), d.maybe(0.8, d.spread(0.3, 4)), 1, [], [], [])
    w.events = [draw_event(d, duration, 1) for _ in range(d.randrange(7))]
    shapes, served = d.choices(SHAPES[:-1], k=d.count(1, 5)), d.random() < 0.4
    for i, shape in enumerate(shapes):
        # Each class is drawn until the file is legal with it, so that no kind of class crowds out the others.
        before = w.classes
        while w.classes is before or not (affordable(w, (i + 1) / len(shapes)) and legal(w)):
            w.classes = [*before, draw_class(d, shape, duration, served and (i == 0 or d.random() < 0.5))]
            if served and i == 0:
                w.classes.append(draw_class(d, "service", duration, False))
    w.providers = d.count(1, sum(p.devices for p in w.pools()))
    for e in w.events:
        if e.kind in ("outage", "hold"):
            e.arg = d.randrange(w.providers)
    w.node_faults = draw_node_faults(d, duration)
    validate(w)
    return w


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--duration", type=float, default=12.0, help="seconds, at least 2")
    args = parser.parse_args()
    if not 2 <= args.duration < math.inf:
        parser.error("--duration must be at least 2 seconds")
    print(json.dumps(asdict(draw(args.seed, args.duration)), indent=1))


if __name__ == "__main__":
    main()
