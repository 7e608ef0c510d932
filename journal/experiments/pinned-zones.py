#!/usr/bin/env python3
"""Runs a benchmark with each zone's workers on cores of their own, as if they shared a machine. Linux only.

    pinned-zones.py 0,1 2 3 4 -- reprise bench workloads/other/cut-zone.json --workers 18 --lanes 2 --zones 3 --strike-zone --node-faults

The first cores are for the generator and the journal nodes. The workers are dealt to the others in turn, as they are to zones.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

split = sys.argv.index("--")
rest, *machines = sys.argv[1:split]
bench = subprocess.Popen(["taskset", "-c", rest, *sys.argv[split + 1 :]])
pinned = set()
while bench.poll() is None:
    try:
        for children in Path(f"/proc/{bench.pid}/task").glob("*/children"):
            for child in set(children.read_text().split()) - pinned:
                if worker := re.search(r"worker-(\d+)", Path(f"/proc/{child}/cmdline").read_text()):
                    cores = machines[(int(worker[1]) - 1) % len(machines)]
                    subprocess.run(["taskset", "-apc", cores, child], stdout=subprocess.DEVNULL, check=False)
                    pinned.add(child)
    except OSError:  # A thread or a node has just ended.
        pass
    time.sleep(0.1)
sys.exit(bench.returncode)
