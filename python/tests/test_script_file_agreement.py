"""A script that changes files leaves the same result and files, wherever it is killed and however it is resumed.

FILE_SEEDS=1000:1200 tries other scripts.
"""

import json
import os
import random
import re
import shutil
import sqlite3
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psutil
from cluster import PATIENCE_S, Cluster, Runner
from file_idioms import DATABASES, FILES, HEAD, MONTHS, compose
from script_runs import finished, without_mounts

SEEDS = range(*map(int, os.environ.get("FILE_SEEDS", "0:6").split(":")))
MANNERS = ["here", "without mounts", "on a runner", "moved", "here", "another machine"]
_OWN = shutil.ignore_patterns("reprise-job-*")
_READERS: dict = {}
exec(HEAD.replace("sys.addaudithook(count)", ""), _READERS)


class Trial:
    def __init__(self, grid, folder, seed):
        self.grid, self.chance, self.folder = grid, random.Random(seed), folder / f"script-{seed}"
        self.source, self.manner, self.kills = compose(self.chance), MANNERS[seed % len(MANNERS)], 0
        self.environment = grid.environment | {"XDG_CACHE_HOME": str(folder / "cache")}
        if self.manner == "without mounts":
            self.environment = without_mounts(self.environment, self.folder)

    def place(self, name):
        (folder := self.folder / name / "project").mkdir(parents=True)
        for name, text in (FILES | {"main.py": self.source}).items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text(text)
        for n, month in enumerate(MONTHS):
            os.utime(folder / "calibrations" / month, (n + 1, n + 1))
        for name in DATABASES:
            with closing(sqlite3.connect(folder / name)) as db:
                db.executescript("pragma synchronous = off; create table t(n); insert into t values (100)")
        return folder

    def start(self, folder, *arguments, kill_at=0):
        command = [self.grid.binary, "run", "--json", "--python", sys.executable, *map(str, arguments)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, cwd=folder, env=self.environment | {"KILL_AT": str(kill_at)}, **pipes)

    def edit(self, folder):
        """The user works on in the folder, on a file that the script never uses."""
        self.notes[folder] = self.notes.get(folder, "") + "more\n"
        with (folder / "mine.txt").open("a") as file:
            file.write("more\n")

    def rearrange(self, folder):
        """Between two starts, she also rewrites, moves, protects, removes and links files. All of that must stay."""
        notes, raw = folder / "mine-notes", next(folder.glob("mine-raw*"))
        for act in self.chance.sample(["rewrite", "move", "protect", "remove", "link"], 2):
            if act == "rewrite":
                notes.write_text(str(self.chance.random()))
            elif act == "move":
                raw = raw.rename(f"{raw}+")
            elif act == "protect":
                raw.chmod(0o700), (folder / "rows.csv").chmod(0o600)
            elif act == "remove":
                notes.unlink(missing_ok=True)
            else:
                backup = folder.parent / f"backup-{self.chance.random()}"
                shutil.copytree(folder, backup, symlinks=True, copy_function=os.link, ignore=_OWN)
        self.hers[folder] = _hers(folder)

    def kill(self, folder, *arguments):
        """Returns the job. Its script dies at a call, or the command does after a line, or while it publishes."""
        how = self.chance.choice(["call", "call", "line", "line", "end"])
        host = self.start(folder, *arguments, kill_at=self.chance.randint(1, 10 * self.lines) * (how == "call"))
        first = host.stderr.readline()
        for _ in range({"call": 0, "line": self.chance.randint(1, self.lines), "end": self.lines}[how]):
            host.stdout.readline()
            if self.chance.random() < 0.2 and (self.manner != "without mounts" or not self.kills):
                self.edit(folder)
        if how != "call":
            time.sleep(self.chance.uniform(0, 0.08 if how == "end" else 0.01))
            host.kill()
        host.communicate(timeout=PATIENCE_S)
        self.kills += host.returncode != 0
        return int(found[1]) if (found := re.match(r"Job (\d+)", first)) else None

    def run_broken(self):
        job = self.kill(folder := self.place("broken"), "main.py")
        if self.manner in ("moved", "another machine") and not self.has_ended(job):
            folder = self.place("moved")
        if self.manner == "another machine":
            self.environment["XDG_CACHE_HOME"] = str(self.folder / "cache")
        for _ in range(self.chance.randint(0, 2)):
            self.edit(folder)
            self.kill(folder, "--resume", job)
        if self.manner == "here":
            self.rearrange(folder)
        run = finished(self.start(folder, "--resume", job))
        assert run.state == "succeeded", run.stderr
        for each, text in self.notes.items():
            assert (each / "mine.txt").read_text() == text
        assert all(_hers(each) == was for each, was in self.hers.items()), (_hers(folder), self.hers)
        if folder.parent.name == "moved" and not self.has_run_in(job, folder):
            folder = self.folder / "broken/project"
        assert _READERS["files"](folder) == self.files, (
            f"job {job}: {_differences(_READERS['files'](folder), self.files)}"
        )
        return job

    def has_ended(self, job):
        return self.grid.operator.job(job).status().state.final

    def has_run_in(self, job, folder):
        records = self.grid.operator.job(job).records("telemetry", follow=True)
        return any(
            each.fields["name"] == "script.environment" and each.fields["value"]["working"] == str(folder)
            for each in records
        )

    def run_on_a_runner(self):
        folder = self.place("submitted")
        inputs = [f"--input={each.name}" for each in folder.iterdir() if each.suffix != ".py"]
        command = [self.grid.binary, "submit", "main.py", "--json", "--memory=1G", *inputs]
        job = json.loads(subprocess.check_output(command, cwd=folder, env=self.environment))["job"]
        killed, deadline = set(), time.monotonic() + 2 * PATIENCE_S
        while len(killed) < 2 and not self.has_ended(job) and time.monotonic() < deadline:
            for script in self.scripts_of(job) - killed:
                time.sleep(self.chance.uniform(0, self.seconds))
                with suppress(psutil.Error):
                    killed.add(script)
                    script.kill()
                    self.kills += 1
            time.sleep(0.05)
        return job

    def scripts_of(self, job):
        with suppress(psutil.Error):
            return {each for each in self.runner.children() if f"/job-{job}-" in " ".join(each.cmdline())}
        return set()

    def run(self):
        began, self.notes, self.hers = time.monotonic(), {}, {}
        whole = finished(self.start(folder := self.place("unbroken"), "main.py"))
        assert whole.state == "succeeded", whole.stderr
        self.lines, self.files, self.seconds = len(whole.lines), _READERS["files"](folder), time.monotonic() - began
        job = self.grid.operator.job(self.run_on_a_runner() if self.manner == "on a runner" else self.run_broken())
        got, wanted = job.result(2 * PATIENCE_S), whole.report["result"]
        assert got == wanted, f"job {job.id}: {[_differences(*each) for each in zip(got, wanted, strict=True)]}"
        shutil.rmtree(self.folder)


def _hers(folder):
    paths = [*folder.glob("mine*"), *folder.glob("mine*/*")]
    found = {each: (each.stat().st_mode, each.is_file() and each.read_text()) for each in paths}
    return found | {"rows": (folder / "rows.csv").stat().st_mode}


def _differences(got, wanted):
    return {key: (got.get(key), wanted.get(key)) for key in {*got, *wanted} if got.get(key) != wanted.get(key)}


def test_scripts_that_write_files_agree_with_their_unbroken_runs(binary, tmp_path):
    def attempt(trial):
        try:
            trial.runner = psutil.Process(runner.process.pid)
            trial.run()
        except Exception:
            print(failure := f"{trial.folder}, {trial.manner}: {traceback.format_exc(-1)}", flush=True)
            return failure

    grid = Cluster(binary, tmp_path / "grid", runners=1)
    try:
        with Runner(grid, "runner-1", "--cores=4", "--memory=8G") as runner, ThreadPoolExecutor(8) as pool:
            trials = [Trial(grid, tmp_path, seed) for seed in SEEDS]
            failures = list(filter(None, pool.map(attempt, trials)))
    finally:
        grid.stop()
    broken = sum(each.kills > 0 for each in trials)
    kills = sum(each.kills for each in trials)
    print(f"{len(trials)} scripts, {broken} of them killed, {kills} kills, {len(failures)} failures")
    assert broken and not failures, "\n".join(failures)
