"""Times corvane's routes while its data lane's lead moves. Run it from the project's root, on Linux.

usage: moving-leads.py BINARY SCALE VARIANT...

  planned  the lead is moved every two seconds, by `cluster prefer-zone`
  death    the leader is killed at second 5, for 4 s
  +small   the followers have one core each, and the first leaders four
  +replay  jobs are replayed from second 3
"""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time


def run(binary: str, scale: str, variant: str, folder: pathlib.Path) -> None:
    workload = json.loads(pathlib.Path("workloads/corvane.json").read_text())
    s = workload["duration_s"] / 14  # The events move in proportion to --duration.
    workload["events"] = [{"at_s": 3 * s, "for_s": 8 * s, "kind": "replay", "arg": 5}] * ("replay" in variant)
    workload["node_faults"] = [{"at_s": 5.3 * s, "for_s": 4 * s, "kind": "kill", "arg": "journal"}]
    (folder / "w.json").write_text(json.dumps(workload))
    cluster = folder / "cluster"
    flags = ["--node-faults", "--strike-lane", "1"] if "death" in variant else ["--zones", "5", "--outside-faults"]
    bench = subprocess.Popen(
        [binary, "bench", folder / "w.json", "--scale", scale, "--dir", cluster, "--json", *flags]
        + ["--journals", "5", "--replicas", "5", "--lanes", "1", "--duration", "14"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(3)
    if "small" in variant:
        cores = sorted(os.sched_getaffinity(0))
        for node, own in {1: cores[-4:], 2: cores[-8:-4], 3: cores[-9:-8], 4: cores[-10:-9], 5: cores[-11:-10]}.items():
            pid = subprocess.check_output(
                ["pgrep", "-P", str(bench.pid), "-f", f"node journal-{node} "], text=True
            ).strip()
            subprocess.run(["taskset", "-apc", ",".join(map(str, own)), pid], stdout=subprocess.DEVNULL, check=True)
    for zone in (3, 4, 5, 2) if "planned" in variant else ():
        time.sleep(2)
        env = os.environ | {"REPRISE_CONFIG": str(cluster / "client.json")}
        subprocess.run(
            ["timeout", "1", binary, "cluster", "prefer-zone", f"zone-{zone}"],
            env=env,
            capture_output=True,
            check=False,
        )
    report = json.loads(bench.communicate()[0].splitlines()[-1])
    lines = [json.loads(line) for log in cluster.rglob("journal-*.log") for line in log.open() if '"leading"' in line]
    leaders = [line["node"][-1] for line in sorted(lines, key=lambda line: line["term"]) if line["lane"] == 1]
    assert "error" not in report, report
    seconds = [round(ms or 0) for ms in report["route_p99_by_second_ms"]]
    print(
        variant,
        "failed",
        report["checks_failed"],
        "longest",
        report["longest_stall_ms"],
        "led by",
        *leaders,
        "p99",
        *seconds,
    )


for variant in sys.argv[3:]:
    with tempfile.TemporaryDirectory() as folder:
        run(sys.argv[1], sys.argv[2], variant, pathlib.Path(folder))
