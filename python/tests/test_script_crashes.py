"""The tutorial's first job is killed or paused at random moments. Its record stays true, and no command runs twice."""

import json
import os
import random
import re
import signal
import subprocess
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, chdir, suppress
from datetime import UTC, datetime, timedelta
from multiprocessing import get_context

import psutil
from cluster import NODES, PATIENCE_S, ROOT, Cluster, Provider, Runner, eventually
from cores import keep_to_cores

EXAMPLE = ROOT / "examples" / "hydrogen.py"
# So many jobs are run here, and as many are submitted.
MOMENTS = 100
FAULTS = ["kill_script", "pause_script", "kill_host", "pause_host", "kill_cluster", "pause_cluster"]
# A job takes its script for dead after 4 s, so some pauses pass unnoticed and some do not.
LONGEST_PAUSE_S = 6
# The example prints more lines than this, each after a batch of five commands.
LINES = 8


def angle_in(program):
    return float(re.search(r"ry\((.*?)\)", program)[1])


class Trial:
    """One job, which meets one fault."""

    def __init__(self, grid, device, number, cleanup):
        self.grid, self.device, self.cleanup = grid, device, cleanup
        self.name, self.random = f"trial-{number}", random.Random(number)
        self.fault = FAULTS[number % len(FAULTS)]
        self.earlier_runs = len(device.runs())
        self.hosts = []

    def start(self, *arguments):
        with (self.device.folder / f"{self.name}.log").open("a") as log:
            command = [self.grid.binary, "run", *map(str, arguments)]
            host = subprocess.Popen(
                command, env=self.grid.environment, cwd=self.device.folder, stdout=subprocess.PIPE, stderr=log
            )
        self.cleanup.enter_context(host)
        self.cleanup.callback(host.kill)
        self.hosts.append(host)

    def job(self):
        return self.grid.operator.job(next(each.id for each in self.grid.operator.jobs() if each.name == self.name))

    def find_script(self):
        with suppress(psutil.Error):
            children = psutil.Process(self.hosts[0].pid).children()
            return next(
                (
                    each
                    for each in children
                    if any(word.endswith(EXAMPLE.name) for word in each.cmdline()[2:3]) and "run" not in each.cmdline()
                ),
                None,
            )

    def await_moment(self):
        """Most of the example's time goes into imports, so a moment is drawn as a line of output and a delay."""
        self.script = eventually(self.find_script)
        lines = self.random.randint(0, LINES)
        for _ in range(lines):
            assert self.hosts[0].stdout.readline()
        time.sleep(self.random.uniform(0, 0.08 if lines else 1))

    def rest(self):
        time.sleep(self.random.uniform(0, LONGEST_PAUSE_S))

    def kill_script(self):
        self.script.kill()

    def pause_script(self):
        self.script.suspend()
        self.rest()
        self.script.resume()

    def kill_host(self):
        self.hosts[0].kill()
        self.rest()

    def pause_host(self):
        """Half of the time, the job is resumed elsewhere, and the first host wakes at some moment of that."""
        self.hosts[0].send_signal(signal.SIGSTOP)
        if self.random.random() < 0.5:
            self.start("--resume", self.job().id)
            for _ in range(self.random.randint(0, LINES)):
                self.hosts[1].stdout.readline()
        else:
            self.rest()
        self.hosts[0].send_signal(signal.SIGCONT)

    def kill_cluster(self):
        agent = self.device.agent()
        with self.grid.killed(*NODES):
            agent.kill()
            self.device.stop()
            self.device.start()

    def pause_cluster(self):
        agent = self.device.agent()
        with self.grid.paused(*NODES):
            agent.suspend()
            self.rest()
            agent.resume()

    def run(self):
        self.start(EXAMPLE, "--name", self.name)
        self.await_moment()
        getattr(self, self.fault)()
        for host in self.hosts:
            host.wait(2 * PATIENCE_S)
        job = self.job()
        self.cleanup.callback(job.cancel)
        if not job.status().state.final:
            self.start("--resume", job.id)
            self.hosts[-1].wait(2 * PATIENCE_S)
        return self.check(job, job.wait(PATIENCE_S))

    def check(self, job, status):
        # An agent that dies may take a result with it. The script is told so, since a retry could pay twice.
        assert status.state == "succeeded" or (self.fault == "kill_cluster" and "outcome_unknown" in status.error), (
            status.error
        )
        evidence = job.export(self.device.folder / f"{self.name}.evidence")
        command = [self.grid.binary, "rerun", evidence, "--json", "--key", self.grid.config.cluster_key]
        done = subprocess.run(
            command, env=os.environ | {"REPRISE_CONFIG": ""}, capture_output=True, text=True, timeout=2 * PATIENCE_S
        )
        assert done.stdout.endswith("}\n"), done.stderr
        *printed, last = done.stdout.splitlines(keepends=True)
        rerun = json.loads(last)
        assert ("".join(printed), rerun["state"], rerun["differs"]) == (job.output(), status.state, "")

        runs = self.device.runs()[self.earlier_runs :]
        assert (
            len(runs) == rerun["commands_matched"]
            if status.state == "succeeded"
            else len(runs) <= rerun["commands_matched"]
        )
        # The optimiser may come back to an angle, and the script does not print the evaluation in which it fails.
        sent = [each.request for each in job.commands()] if status.state == "failed" else []
        unprinted = [angle_in(request["program"]) for request in sent if not request.get("withdraws")][-1:]
        for program, times in Counter(runs).items():
            angle = angle_in(program)
            assert times <= max(1, done.stdout.count(f"angle {angle:+.4f}") + unprinted.count(angle)), program
        return status.state


class SubmittedTrial(Trial):
    """The same, where the host is one of two runners, and nobody resumes the job."""

    def __init__(self, runners, *rest):
        super().__init__(*rest)
        self.runners = runners

    def find_script(self):
        with suppress(psutil.Error):
            for runner in self.runners:
                for each in psutil.Process(runner.process.pid).children(recursive=True):
                    if any(f"/job-{self.submitted.id}-" in word for word in each.cmdline()[2:3]):
                        self.runner = runner
                        return each
        return None

    def await_moment(self):
        """Its output lags, so a moment is drawn as one of the device's commands and a delay."""
        self.script = eventually(self.find_script)
        lines = self.random.randint(0, LINES)
        eventually(lambda: len(self.device.runs()) - self.earlier_runs >= 5 * lines - 4)
        time.sleep(self.random.uniform(0, 0.08 if lines else 1))

    def kill_host(self):
        self.runner.stop()
        self.rest()
        self.runner.start()

    def pause_host(self):
        """Half of the time, it wakes at some moment of the script's turn on the other runner."""
        paused, everyone = self.runner, self.runners
        paused.process.send_signal(signal.SIGSTOP)
        if self.random.random() < 0.5:
            self.runners = [each for each in everyone if each is not paused]
            eventually(self.find_script)
            time.sleep(self.random.uniform(0, 3))
        else:
            self.rest()
        paused.process.send_signal(signal.SIGCONT)

    def kill_cluster(self):
        """Half of the time, its runner dies too."""
        if self.random.random() < 0.5:
            self.runner.stop()
            super().kill_cluster()
            self.runner.start()
        else:
            super().kill_cluster()

    def run(self):
        self.submitted = job = self.grid.operator.job(self.grid.cli_json("submit", EXAMPLE, "--name", self.name)["job"])
        self.cleanup.callback(job.cancel)
        self.await_moment()
        getattr(self, self.fault)()
        return self.check(job, job.wait(2 * PATIENCE_S))


def run_trials(binary, share, folder, numbers):
    """Runs trials in turn on a cluster of its own."""
    keep_to_cores(share, 3)
    results = {}
    with ExitStack() as whole:
        grid = Cluster(binary, folder / "grid", runners=2)
        whole.callback(grid.stop)
        now = datetime.now(UTC)
        for other in grid.operator.devices():
            if other.domain == "quantum":
                grid.operator.admin.add_maintenance(other.name, now, now + timedelta(days=1))
        device = Provider(grid, "tally", folder)
        whole.callback(device.stop)
        device.await_up()
        runners = [whole.enter_context(Runner(grid, name)) for name in ("runner-1", "runner-2")]
        for number in numbers:
            with ExitStack() as cleanup:
                setting = grid, device, number, cleanup
                trial = Trial(*setting) if number < MOMENTS else SubmittedTrial(runners, *setting)
                try:
                    results[number] = trial.run()
                except Exception as error:
                    error.add_note(f"{trial.fault}; see {folder / trial.name}.log")
                    results[number] = "".join(traceback.format_exception(error))
                print(f"{time.strftime('%X')} {trial.name} {trial.fault}: {results[number]}")
    return results


def test_a_script_survives_a_fault_at_any_moment(binary, tmp_path_factory):
    # A trial mostly waits. Each cluster has a process, since threads that share Python's lock miss their moments.
    clusters = min(25, max(2, len(psutil.Process().cpu_affinity()) * 4 // 5))
    with ProcessPoolExecutor(clusters, get_context("spawn")) as pool:
        shares = [
            pool.submit(run_trials, binary, n, tmp_path_factory.mktemp("crashes"), range(n, 2 * MOMENTS, clusters))
            for n in range(clusters)
        ]
        results = [result for share in shares for result in share.result().values()]
    assert len(results) == 2 * MOMENTS
    wrong = [result for result in results if result not in ("succeeded", "failed")]
    assert not wrong, "\n".join(wrong)


THREE_STEPS = """
import pathlib, reprise
with reprise.connect().session("dial/dial") as session:
    for step in range(3):
        if step == 1 and pathlib.Path("trap").exists():
            pathlib.Path("trap").rename("hold")
        print(session.run({"step": step}, shots=1).value)
"""


def test_a_command_whose_agent_dies_runs_again_only_if_that_is_asked_for(cluster, tmp_path):
    (tmp_path / "steps.py").write_text(THREE_STEPS)
    with ExitStack() as cleanup:
        grid = Cluster(cluster.binary, tmp_path / "grid")
        cleanup.callback(grid.stop)
        device = Provider(grid, "dial", tmp_path)
        cleanup.callback(device.stop)

        def lose_second_command(*flags):
            device.await_up()
            (tmp_path / "trap").touch()
            (tmp_path / "runs").write_text("")
            host = subprocess.Popen([grid.binary, "run", "steps.py", *flags], env=grid.environment, cwd=tmp_path)
            cleanup.callback(host.kill)
            eventually(lambda: len(device.runs()) == 2)
            device.agent().kill()
            device.stop()
            (tmp_path / "hold").unlink()
            device.start()
            host.wait(PATIENCE_S)
            return next(each for each in grid.operator.jobs() if each.script)

        failed = lose_second_command()
        assert failed.state == "failed" and "outcome_unknown" in failed.error and len(device.runs()) == 2
        with chdir(tmp_path):
            assert grid.cli("rerun", failed.id, "--continue").count("phases") == 3 and len(device.runs()) == 4
        assert lose_second_command("--retry-unknown").state == "succeeded" and len(device.runs()) == 4
