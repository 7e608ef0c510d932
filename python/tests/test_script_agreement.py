"""A script gives the same whether it runs unbroken, is killed and moved, has helpers, or is rerun from its evidence.

SCRIPT_SEEDS=1000:1200 tries other scripts.
"""

import json
import os
import random
import re
import subprocess
import sys
import time
import traceback
from collections import Counter
from contextlib import ExitStack, suppress

import psutil
from cluster import PATIENCE_S, Cluster, Provider, Runner
from script_idioms import FILES, compose
from script_runs import finished, logged

SEEDS = range(*map(int, os.environ.get("SCRIPT_SEEDS", "0:4").split(":")))


def lines_of(text):
    """Has the main thread's notes in their order, and the other lines, which threads print, by their number."""
    lines = re.sub(r"took \S+", "took", text).splitlines()
    return [each for each in lines if each.startswith("note ")], Counter(lines)


class Trial:
    def __init__(self, grid, device, seed):
        self.grid, self.device, self.chance = grid, device, random.Random(seed)
        self.folder, self.places = device.folder / f"script-{seed}", 0
        self.source, self.plain_notes = compose(self.chance)

    def place(self, files=True):
        self.places += 1
        (folder := self.folder / str(self.places)).mkdir(parents=True)
        for name, text in (FILES | {"main.py": self.source}).items() if files else ():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).write_text(text)
        return folder

    def start(self, folder, *arguments):
        return subprocess.Popen(
            [self.grid.binary, "run", "--json", "--python", sys.executable, *map(str, arguments)],
            cwd=folder,
            env=self.grid.environment | {"WORKERS": str(self.chance.randint(2, 4))},
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True},
        )

    def begin(self, folder):
        self.earlier_runs = len(self.device.runs())
        return self.start(folder, "main.py", "--input=data", "--seed=5")

    def outcome(self, run):
        assert run.state == "succeeded", run.stderr
        job = self.grid.operator.job(run.job)
        list(job.records("telemetry", follow=True))  # Its whole log is then verified.
        cut_off = sum(bool(each.error) for each in job.commands())
        return {
            "result": job.result(),
            "screen": lines_of("\n".join(run.lines)),
            "log": lines_of(job.output()),
            "files": {name: file.sha256 for name, file in job.outputs.files.items()},
            "emitted": sorted(logged(self.grid.operator, run.job, "progress")),
            "commands": len(self.device.runs()) - self.earlier_runs - cut_off,
        }

    def run_unbroken(self):
        self.wanted = self.outcome(finished(self.begin(self.place())))
        if self.plain_notes:
            options = {"cwd": self.place(), "env": self.grid.environment, "text": True, "timeout": PATIENCE_S}
            notes, _ = lines_of(subprocess.check_output([sys.executable, "-u", "main.py"], **options))
            assert notes[: self.plain_notes] == self.wanted["screen"][0][: self.plain_notes]

    def kill(self, host):
        """Ends a script or its host, a moment after one of its lines."""
        for _ in range(self.chance.randrange(self.wanted["screen"][1].total() - 3)):
            host.stdout.readline()
        time.sleep(self.chance.uniform(0, 0.1))
        with suppress(psutil.Error):
            whole = psutil.Process(host.pid)
            for each in whole.children() if self.chance.random() < 0.5 else [whole]:
                each.kill()
        host.communicate(timeout=PATIENCE_S)

    def run_broken(self):
        host = self.begin(folder := self.place())
        job = self.grid.operator.job(int(re.match(r"Job (\d+)", host.stderr.readline())[1]))
        try:
            for _ in range(self.chance.randint(1, 2)):
                self.kill(host)
                folder = self.chance.choice([folder, self.place(files=False)])
                host = self.start(folder, "--resume", job.id)
            got = self.outcome(run := finished(host))
        finally:
            job.cancel()
        if not run.lines:  # It had ended before the kill.
            got["screen"] = self.wanted["screen"]
        for name, wanted in self.wanted.items():
            assert got[name] == wanted, f"{name} of job {job.id}\n{run.stderr}"
        self.rerun(job.export(self.folder / "evidence"))

    def rerun(self, evidence):
        command = [self.grid.binary, "rerun", evidence, "--json", "--python", sys.executable]
        done = subprocess.run(command, env=self.grid.environment, capture_output=True, text=True, timeout=PATIENCE_S)
        *lines, last = done.stdout.splitlines()
        report = json.loads(last)
        assert (report["state"], report["result"]) == ("succeeded", self.wanted["result"]), last + done.stderr
        assert not report["differs"] or " took " in report["differs"], report["differs"]
        assert lines_of("\n".join(lines)) == self.wanted["screen"]


def test_scripts_agree_however_they_run(binary, tmp_path):
    failures = {}

    def attempt(part, seeds):
        for seed in seeds:
            try:
                seed in failures or part(trials[seed])
            except Exception:
                failures[seed] = f"seed {seed}, in {trials[seed].folder}: {traceback.format_exc(-1)}"
                print(failures[seed])

    with ExitStack() as cleanup:
        grid = Cluster(binary, tmp_path / "grid", runners=1)
        cleanup.callback(grid.stop)
        device = Provider(grid, "dial", tmp_path)
        cleanup.callback(device.stop)
        device.await_up()
        trials = {seed: Trial(grid, device, seed) for seed in SEEDS}
        attempt(Trial.run_unbroken, SEEDS)
        attempt(Trial.run_broken, SEEDS[::3])
        with Runner(grid, "runner-1", "--cores=3", "--memory=8G"):
            attempt(Trial.run_broken, [seed for seed in SEEDS if seed not in SEEDS[::3]])
    assert not failures, "\n".join(failures.values())
