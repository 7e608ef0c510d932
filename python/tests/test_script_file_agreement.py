"""A script that changes files leaves the same result and files, wherever it is killed and however it is resumed.

Its user loses nothing that she, or another job of hers, does in the folder meanwhile.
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
from file_users import NEIGHBOUR, NEIGHBOURS_ROWS, SHARED, User
from script_runs import finished, without_mounts

SEEDS = range(*map(int, os.environ.get("FILE_SEEDS", "0:7").split(":")))
MANNERS = ["here", "in company", "on a runner", "moved", "renamed", "another machine", "another cache"]
# Root then keeps its files, but none of its privileges.
_PLAIN_USER = ["unshare", "--map-user=1000", "--map-group=1000"] * (sys.platform == "linux" and os.geteuid() == 0)
# With these words a resume asks for a new folder, as the manual says that it may.
_ASKS_FOR_A_FOLDER = re.compile("in a new folder|this machine has no copy")
_READERS: dict = {}
exec(HEAD.replace("sys.addaudithook(count)", ""), _READERS)


class Trial:
    def __init__(self, grid, folder, seed):
        self.grid, self.chance, self.folder = grid, random.Random(seed), folder / f"script-{seed}"
        self.source, self.manner, self.kills = compose(self.chance), MANNERS[seed % len(MANNERS)], 0
        self.environment = grid.environment | {"XDG_CACHE_HOME": str(folder / "cache")}
        self.has_mounts, self.prefix = seed % 3 != 0, _PLAIN_USER * (seed % 2)
        self.users, self.said, self.was_refused = {}, "", False
        if not self.has_mounts:
            self.environment = without_mounts(self.environment, self.folder)

    def __str__(self):
        return f"{self.folder}, {self.manner}, mounts: {self.has_mounts}, plain user: {bool(self.prefix)}"

    def place(self, name):
        (folder := self.folder / name / "project").mkdir(parents=True)
        for name, text in (FILES | {"main.py": self.source, "mine.py": NEIGHBOUR}).items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text(text)
        for n, month in enumerate(MONTHS):
            os.utime(folder / "calibrations" / month, (n + 1, n + 1))
        for name in DATABASES:
            with closing(sqlite3.connect(folder / name)) as db:
                db.executescript("pragma synchronous = off; create table t(n); insert into t values (100)")
        self.users[folder] = User(self.chance, folder)
        return folder

    def start(self, folder, *arguments, **variables):
        command = [*self.prefix, self.grid.binary, "run", "--json", "--python", sys.executable, *map(str, arguments)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, cwd=folder, env=self.environment | variables, **pipes)

    def kill(self, folder, *arguments):
        """Returns the job. Its script dies at a call, or the command does after a line, or while it publishes."""
        how = self.chance.choice(["call", "call", "line", "line", "end"])
        host = self.start(folder, *arguments, KILL_AT=str(self.chance.randint(1, 10 * self.lines) * (how == "call")))
        first = host.stderr.readline()
        for _ in range({"call": 0, "line": self.chance.randint(1, self.lines), "end": self.lines}[how]):
            host.stdout.readline()
            if self.chance.random() < 0.2 and (self.has_mounts or not self.kills):
                self.users[folder].take_note()
        if how != "call":
            time.sleep(self.chance.uniform(0, 0.08 if how == "end" else 0.01))
            host.kill()
        self.said += f"--- killed at a {how}\n" + host.communicate(timeout=PATIENCE_S)[1]
        self.kills += host.returncode != 0
        return int(found[1]) if (found := re.match(r"Job (\d+)", first)) else None

    def resume(self, folder, job):
        """Returns its error. A resume that leaves files for her to merge has succeeded all the same."""
        stdout, stderr = (host := self.start(folder, "--resume", job)).communicate(timeout=PATIENCE_S)
        self.said += f"--- resumed\n{stderr}"
        reports = [json.loads(line) for line in stdout.splitlines() if line.startswith("{")]
        if all(each.get("state") != "succeeded" for each in reports):
            return stderr
        assert host.returncode == 0 or (self.users[folder].edits and "merge the two" in stderr + stdout)
        return ""

    def go_elsewhere(self, folder):
        """Returns the folder in which she resumes."""
        if self.manner in ("another machine", "another cache"):
            self.environment["XDG_CACHE_HOME"] = str(self.folder / "cache")
        if self.manner == "renamed":
            user, folder = self.users.pop(folder), folder.rename(folder.with_name("renamed"))
            user.folder, self.users[folder] = folder, user
        return self.place("moved") if self.manner in ("moved", "another machine") else folder

    def may_refuse(self, folder, error):
        """A folder that is new already must do, unless she has changed it."""
        if self.manner in ("moved", "another machine"):
            return "/mine" in error or " mine" in error or bool(self.users[folder].edits)
        return self.manner in ("renamed", "another cache")

    def run_broken(self):
        folder = self.place("broken")
        neighbour = self.manner == "in company" and self.start(folder, "mine.py", DIES="1")
        job, folders = self.kill(folder, "main.py"), []
        neighbour = neighbour and finished(neighbour).job
        folders.append(folder if self.has_ended(job) else self.go_elsewhere(folder))
        folders.insert(0, folder if folder.exists() else folders[0])
        for _ in range(self.chance.randint(0, 2)):
            self.users[folders[-1]].take_note()
            self.kill(folders[-1], "--resume", job)
        shared = [each for name in SHARED if (each := folders[-1] / name).is_file()]
        self.before_edits = {each.name: _READERS["meaning"](each) for each in shared}
        self.users[folders[-1]].rearrange(shared * self.has_begun_in(job, folders[-1]))
        if neighbour and self.has_mounts:
            neighbour = self.start(folder, "--resume", neighbour)
        error = self.resume(folders[-1], job)
        if self.may_refuse(folders[-1], error) and _ASKS_FOR_A_FOLDER.search(error):
            self.was_refused = True
            folders.append(self.place("new"))
            error = self.resume(folders[-1], job)
        assert not error
        if neighbour:
            run = finished(neighbour if self.has_mounts else self.start(folder, "--resume", neighbour))
            assert run.state == "succeeded", run.stderr
            assert (folder / "mine-neighbour.csv").read_text() == NEIGHBOURS_ROWS
            assert len([*folder.glob("mine-neighbour/*")]) == 4
        for user in self.users.values():
            user.check()
        self.check_files(next((each for each in reversed(folders) if self.has_begun_in(job, each)), folders[0]))
        return job

    def check_files(self, folder):
        """Where she has edited one of the script's, the job's version may lie beside hers."""
        got = _READERS["files"](folder)
        for name in self.users[folder].edits:
            versions = [*folder.glob(f"reprise-job-*/unpublished-*/{name}")]
            if versions:
                got[name] = _READERS["meaning"](max(versions, key=lambda each: each.lstat().st_ctime_ns))
            elif (folder / name).read_bytes() == self.users[folder].edits[name]:
                got[name] = self.before_edits[name]  # So the script must have been done with it.
        assert got == self.files, _differences(got, self.files)

    def has_ended(self, job):
        return self.grid.operator.job(job).status().state.final

    def has_begun_in(self, job, folder):
        records = self.grid.operator.job(job).records("telemetry", follow=self.has_ended(job))
        starts = (each.fields["value"]["working"] for each in records if each.fields["name"] == "script.environment")
        return any(each == str(folder) or each.startswith(f"{folder.parent}/.{folder.name}.") for each in starts)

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
        began = time.monotonic()
        whole = finished(self.start(folder := self.place("unbroken"), "main.py"))
        assert whole.state == "succeeded", whole.stderr
        self.lines, self.files, self.seconds = len(whole.lines), _READERS["files"](folder), time.monotonic() - began
        job = self.grid.operator.job(self.run_on_a_runner() if self.manner == "on a runner" else self.run_broken())
        got, wanted = job.result(2 * PATIENCE_S), whole.report["result"]
        assert got == wanted, f"job {job.id}: {[_differences(*each) for each in zip(got, wanted, strict=True)]}"
        shutil.rmtree(self.folder)


def _differences(got, wanted):
    return {key: (got.get(key), wanted.get(key)) for key in {*got, *wanted} if got.get(key) != wanted.get(key)}


def test_scripts_that_write_files_agree_with_their_unbroken_runs(binary, tmp_path):
    def attempt(trial):
        try:
            trial.runner = psutil.Process(runner.process.pid)
            trial.run()
        except Exception:
            print(failure := f"{trial}: {traceback.format_exc(-1)}{trial.said}", flush=True)
            return failure
        if len(SEEDS) > 100:
            print("Agreed:", trial, flush=True)

    grid = Cluster(binary, tmp_path / "grid", runners=1)
    try:
        with Runner(grid, "runner-1", "--cores=4", "--memory=8G") as runner, ThreadPoolExecutor(8) as pool:
            trials = [Trial(grid, tmp_path, seed) for seed in SEEDS]
            failures = list(filter(None, pool.map(attempt, trials)))
    finally:
        grid.stop()
    broken = sum(each.kills > 0 for each in trials)
    kills = sum(each.kills for each in trials)
    moved = sum(each.was_refused for each in trials)
    print(
        f"{len(trials)} scripts, {broken} killed, {kills} kills, {moved} sent to a new folder, {len(failures)} failures"
    )
    assert broken and not failures, "\n".join(failures)
