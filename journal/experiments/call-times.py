"""Prints one line for a report of `reprise bench --json`, which it reads from standard input."""

import json
import sys

report = json.loads(sys.stdin.readlines()[-1])
slowest = max(report["classes"], key=lambda c: c["route"]["p50_ms"])
print(
    *sys.argv[1:],
    f"{slowest['name']} p50 {slowest['route']['p50_ms']} devices {slowest['device_route']['p50_ms']}",
    f"linked {report['classes'][0]['route']['p50_ms']} p99 {report['route_p99_ms']} longest {report['longest_stall_ms']}",
    f"cores {report['system_cores']} packets {report['work_per_s']['packets']:.0f} failed {report['checks_failed']}",
)
