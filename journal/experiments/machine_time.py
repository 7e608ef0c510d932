"""Sums up the time.tsv files and the report of one run of `reprise bench-machine`, from a folder that has them all."""

import csv
import json
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path
from statistics import mean

BUSY_WORKER = 0.1  # cores


def load(root):
    """Returns each machine's samples, by its first node's name."""
    machines = {}
    for path in root.rglob("time.tsv"):
        log = next(path.parent.glob("machine-*.log")).stem
        name = min(
            (p.stem for p in path.parent.glob("*.pid")), default="generator" if log == "machine-0" else f"site-{log}"
        )
        with path.open() as file:
            machines[name] = [
                {k: float(v) for k, v in row.items() if k} for row in csv.DictReader(file, delimiter="\t")
            ]
    return machines


def shares(samples, begin, end):
    """Returns the shares of a machine's cores between two times. The disk's is a share of the time."""
    first = max((s for s in samples if s["at"] <= begin), key=lambda s: s["at"], default=samples[0])
    last = min((s for s in samples if s["at"] >= end), key=lambda s: s["at"], default=samples[-1])
    seconds, cores = last["at"] - first["at"], first["cores"]
    part = {k: max(0, last[k] - first[k]) / 100 / seconds / cores for k in first}
    return {
        "cores": cores,
        "computing": part["nodes_user"],
        "system calls": part["nodes_system"],
        "network and the rest": part["busy"] - part["nodes_user"] - part["nodes_system"],
        "stolen": part["stolen"],
        "idle": part["idle"] + part["disk_wait"],
        "disk busy": part["disk_ms"] * cores / 10,
    }


def kind(name, share):
    role = name.split("-")[0]
    if role != "worker":
        return role
    return "busy worker" if share["computing"] * share["cores"] > BUSY_WORKER else "idle worker"


def main(root):
    report, machines = json.loads(next(root.rglob("report.json")).read_text()), load(root)
    times = [datetime.fromisoformat(p["at"]).timestamp() for p in report["peaks"]]
    whole = {name: shares(samples, times[0], times[-1]) for name, samples in machines.items()}
    for group in sorted({kind(*item) for item in whole.items()}):
        members = [share for name, share in whole.items() if kind(name, share) == group]
        print(f"{len(members)} x {group}:", ", ".join(f"{k} {mean(m[k] for m in members):.3f}" for k in members[0]))
    print("\nsecond, route p99, and for each stage the longest time, its node, and that node's stolen and idle shares")
    routes = report["route_p99_by_second_ms"]
    blamed = Counter()
    for second, end, peaks in zip(range(len(routes) - len(times), len(routes)), times, report["peaks"]):
        cells = []
        for stage in ("log", "commit", "vouch"):
            if (peak := peaks["stages"].get(stage)) and peak["node"] in machines:
                share = shares(machines[peak["node"]], end - 1, end)
                cells.append(f"{stage} {peak['ms']} {peak['node']} {share['stolen']:.2f} {share['idle']:.2f}")
                blamed[stage, peak["node"]] += 1
        print(second, routes[second], *cells, sep="\t")
    print("\nseconds in which a node had a stage's longest time, and its stolen share in the whole run")
    for (stage, node), count in blamed.most_common(12):
        print(stage, node, count, f"{whole[node]['stolen']:.2f}", sep="\t")
    print(
        "\nstolen shares:",
        *(f"{n} {s['stolen']:.2f}" for n, s in sorted(whole.items()) if kind(n, s) != "idle worker"),
        sep=", ",
    )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
