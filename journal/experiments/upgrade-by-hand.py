"""Upgrades a running cluster from `reprise init` by the manual's steps, and checks that all of it opens, goes on and replays.

    python3 upgrade-by-hand.py EXAMPLES OLD... NEW

EXAMPLES is the first release's folder of examples. With several old executables, the same cluster goes through each in turn.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from itertools import pairwise
from pathlib import Path

EXAMPLES, *BINARIES = [str(Path(argument).resolve()) for argument in sys.argv[1:]]
FOLDER, HOST = Path(tempfile.mkdtemp()), f"127.77.{random.randrange(256)}.{random.randrange(1, 255)}"
ENV = os.environ | {
    "REPRISE_CONFIG": str(FOLDER / "grid/client.json"),
    "XDG_CACHE_HOME": str(FOLDER / "cache"),
    "GOMAXPROCS": "2",
}
AGENTS, OTHERS = ["agent-1", "agent-2"], [f"{role}-{n}" for role in ("journal", "worker") for n in (1, 2, 3)]
PROGRAMS = {
    "fails.star": "def main(args):\n    emit('x', 1.5)\n    fail('a bug')\n",
    "square.star": "def main(args):\n    return args['n'] * args['n']\n",
    "gated.star": "def main(args):\n    recv(kind = 'client')\n    return args['n']\n",
    "heir.star": "def main(args):\n    return args['results']\n",
    "tick.star": "def main(args):\n    return 1\n",
    "later.star": "def main(args):\n    book('beta/q1', 60, at = now() + args['in'], wait = False)\n    recv(kind = 'client')\n",
    "holder.star": "def measure(window, origin):\n"
    "    reply(origin, run(window, 'qubit q; bit c; x q; c = measure q;', shots = 8).ok)\n"
    "def main(args):\n    window = book('beta/q0', 3600)\n"
    "    while True:\n        spawn(measure, window, recv(kind = 'client').origin, domain = 'quantum')\n",
    "script.py": """import os, random, signal, reprise
@reprise.step
def draw(n):
    return random.random()
with reprise.connect().session("alpha/q1") as session:
    for n in range(6):
        if n == 3 and "CRASH" in os.environ:
            os.kill(os.getpid(), signal.SIGKILL)
        print(n, draw(n), sorted(session.run("qubit q; bit c; h q; c = measure q;", shots=50).counts.items()), flush=True)
reprise.save("answer", [1, 2, 3])
""",
}
nodes, checks = {}, 0


def run(binary, *args, may_fail=False, **env):
    done = subprocess.run(
        [binary, *map(str, args)],
        cwd=FOLDER / "work",
        env=ENV | env,
        text=True,
        capture_output=True,
        timeout=300,
        check=False,
        stdin=subprocess.DEVNULL,
    )
    assert may_fail or not done.returncode, (Path(binary).name, args, done.stdout[-1500:], done.stderr[-1500:])
    return done.stdout


def ask(binary, *args, **options):
    return json.loads(run(binary, *args, "--json", **options).splitlines()[-1])


def same(what, got, want):
    global checks
    checks += 1
    assert got == want, (what, str(got)[:2000], str(want)[:2000])


def without_new_fields(got, old):
    return (
        {key: without_new_fields(got.get(key), old[key]) for key in old}
        if isinstance(got, dict) and isinstance(old, dict)
        else got
    )


def eventually(what, holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, what
        time.sleep(0.5)


def semantics(binary):
    return int(ask(binary, "version")["semantics"])


def start(binary, names):
    for name in names:
        with open(FOLDER / f"{name}.log", "a") as log:
            nodes[name] = subprocess.Popen(
                [binary, "node", name, "--cluster", FOLDER / "grid/reprise.toml"], env=ENV, stdout=log, stderr=log
            )


def stop(names):
    for name in names:
        nodes[name].terminate()
    for name in names:
        nodes.pop(name).wait(60)


def settle(binary):
    run(binary, "cluster", "wait", "--timeout", "180s")


def upgrade(old, new):
    if semantics(old) < 5:
        stop(AGENTS)
        stop(OTHERS)
        start(new, OTHERS + AGENTS)
        settle(new)
        if semantics(new) < 4:
            run(new, "cluster", "semantics", semantics(new))
        return
    for name in OTHERS:
        run(new, "cluster", "may-stop", name)
        stop([name])
        start(new, [name])
    settle(new)
    run(new, "cluster", "finalize")
    for name in AGENTS:
        stop([name])
        start(new, [name])
    settle(new)


class Sender(threading.Thread):
    """Sends to a counter through the upgrade with the old command. A failed send may have been saved."""

    def __init__(self, binary, job):
        super().__init__(daemon=True)
        self.binary, self.job, self.totals, self.tries, self.ends = binary, job, [], 0, False
        self.start()

    def run(self):
        while not self.ends:
            self.tries += 1
            answer = run(self.binary, "send", self.job, 1, "--reply", "--json", may_fail=True).splitlines()
            self.totals += [json.loads(line)["reply"] for line in answer if "reply" in json.loads(line)]

    def check(self, binary):
        so_far = len(self.totals)
        eventually("the old command gets replies", lambda: len(self.totals) > so_far + 3)
        self.ends = True
        self.join()
        total = ask(binary, "send", self.job, 0, "--reply")["reply"]
        same("totals only rise", self.totals, sorted(set(self.totals)))
        same("no send is lost or doubled", len(self.totals) <= total <= self.tries, True)


def fill(old):
    """Gives the cluster ended and running jobs. Returns what checks them after an upgrade."""
    version = semantics(old)

    def submit(program, *flags, verb="submit"):
        return ask(old, verb, program, *flags, may_fail="--wait" in flags)["job"]

    service = submit("calibration.star", "--serves", f"calibration{version}", "--allow", "*")
    Path(FOLDER, "work", caller := f"caller{version}.star").write_text(
        Path(EXAMPLES, "calibrated.star").read_text().replace('call("calibration"', f'call("calibration{version}"')
    )
    ended = [submit(f"{name}.star", "--wait") for name in ("vqe_h2", "maxcut", "shots", "sweep", "supervised", "fails")]
    ended += [submit(caller, "--link", f"calibration{version}", "--wait"), submit("counter.star", "--parts", 3)]
    run(old, "cancel", ended[-1])
    run(old, "status", ended[-1], "--wait", may_fail=True)
    run(old, "token", "create", f"ada{version}")
    ada = {"REPRISE_CONFIG": str(FOLDER / f"work/ada{version}.json")}
    hers = ask(old, "submit", "counter.star", "--request-id", "hers", **ada)["job"]
    same("a reply", ask(old, "send", hers, 5, "--reply", **ada)["reply"], 5)
    holder, later = submit("holder.star"), submit("later.star", "--arg", f"in={3600 * (version + 1)}")
    run(old, "send", holder, 0, "--reply")
    window = ask(old, "reservations", "--job", later)["reservations"][0]
    if version >= 4:
        squares = submit("square.star", "--each", "n=1..5", "--tag", "study=a", "--hold", "--wait", verb="map")
        ended.append(submit("heir.star", "--after", squares, "--wait"))
        ended.append(script := submit("script.py", verb="run"))
        crashed = ask(old, "run", "script.py", may_fail=True, CRASH="1")["job"]
        printed = run(old, "logs", crashed, "--output")
        array = submit("gated.star", "--each", "n=1..3", "--at-once", 1, verb="map")
        heir, schedule = (
            submit("heir.star", "--after", array),
            submit("tick.star", "--cron", "*/5 * * * * *", "--tz", "UTC", verb="schedule"),
        )
    run(old, "checkpoint")
    before = {}
    for job in ended:
        run(old, "export", job, "--out", f"{job}.evidence")
        before[job] = (
            ask(old, "status", job, may_fail=True),
            ask(old, "replay", job)["hash"],
            run(old, "logs", job, "--json"),
        )
    whole, faults = ask(old, "replay"), run(old, "faults", "--json").splitlines()
    print(f"semantics {version}:", [status["state"] for status, _, _ in before.values()], flush=True)

    def stored(new):
        for job, (status, digest, log) in before.items():
            now = ask(new, "status", job, may_fail=True)
            same(f"job {job}", (now["state"], now.get("result")), (status["state"], status.get("result")))
            same(f"the hash of job {job}", ask(new, "replay", job)["hash"], digest)
            records = run(new, "logs", job, "--json").splitlines()
            same(f"the length of job {job}'s log", len(records), len(log.splitlines()))
            for got, want in zip(map(json.loads, records), map(json.loads, log.splitlines())):
                same(f"a record of job {job}", without_new_fields(got, want), want)
            run(new, "verify", f"{job}.evidence")
            run(new, "export", job, "--out", again := f"{job}-{time.time_ns()}.evidence")
            run(new, "verify", again)
        for workers in (1, 3):
            same(
                "the grid's hash",
                ask(new, "replay", "--through", whole["through_epoch"], "--workers", workers)["hash"],
                whole["hash"],
            )
        same("no fault is gone", len(run(new, "faults", "--json").splitlines()) >= len(faults), True)
        for verb in ("why", "inspect"):
            run(new, verb, ended[5])
        same(
            "a rerun",
            ask(new, "rerun", ended[0], "--program", "vqe_h2.star").get("result"),
            before[ended[0]][0].get("result"),
        )
        same("a request id", ask(new, "submit", "counter.star", "--request-id", "hers", **ada)["job"], hers)
        if version >= 4:
            same("a script's rerun", bool(ask(new, "rerun", script).get("differs")), False)
            same("a search", squares in [found["job"] for found in ask(new, "jobs", "tags.study = a")["jobs"]], True)

    def running(new):
        same("her counter", ask(new, "send", hers, 2, "--reply", **ada)["reply"], 7)
        if semantics(new) > 2:  # From the first release to the second, it does not come back.
            eventually("the open window is back", lambda: ask(new, "send", holder, 0, "--reply")["reply"])
        now = ask(new, "reservations", "--job", later)["reservations"][0]
        same("the later window", (now["id"], now["start"]), (window["id"], window["start"]))
        same(
            "the service",
            ask(new, "submit", caller, "--link", f"calibration{version}", "--wait")["result"],
            before[ended[6]][0]["result"],
        )
        if version >= 4:
            same("a resume", ask(new, "run", "--resume", crashed)["state"], "succeeded")
            output = run(new, "logs", crashed, "--output")
            same(
                "its output",
                (output.startswith(printed), [line[0] for line in output.splitlines()]),
                (True, list("012345")),
            )

            def members(parent, condition):
                return ask(new, "jobs", f"parent = {parent} and {condition}").get("jobs", [])

            def array_ends():
                for member in members(array, "state = running"):
                    run(new, "send", member["job"], 0, may_fail=True)
                return ask(new, "status", array)["state"] == "succeeded"

            eventually("the array ends", array_ends)
            same("its heir", ask(new, "status", heir, "--wait")["result"], [1, 2, 3])
            last = members(schedule, "state = succeeded")[0]["job"]
            eventually("the schedule goes on", lambda: members(schedule, "state = succeeded")[0]["job"] != last)
            run(new, "cancel", schedule)
        for job in (hers, holder, later, service):
            run(new, "replay", job)
        run(new, "cancel", holder)

    return Sender(old, submit("counter.star")), stored, running


def main():
    first, new = BINARIES[0], BINARIES[-1]
    shutil.copytree(EXAMPLES, FOLDER / "work")
    for name, text in PROGRAMS.items():
        Path(FOLDER, "work", name).write_text(text)
    run(
        first,
        "init",
        "--dir",
        "../grid",
        "--lanes",
        2,
        "--archive",
        "archive",
        *(f"{HOST}:{port}" for port in (7400, 7410, 7420)),
    )
    start(first, OTHERS + AGENTS)
    settle(first)
    pasts = []
    for old, following in pairwise(BINARIES):
        sender, stored, running = fill(old)
        upgrade(old, following)
        same("the semantics in force", int(ask(following, "cluster")["semantics"]), semantics(following))
        sender.check(following)
        pasts.append((stored, running) if following == new else (stored, None))
        if following != new:
            running(following)
    for stored, running in pasts:
        if running:
            running(new)
        stored(new)

    run(new, "checkpoint")
    for name in OTHERS + AGENTS:
        nodes[name].kill()
        nodes.pop(name).wait()
    start(new, OTHERS + AGENTS)
    settle(new)
    whole = ask(new, "replay")
    run(new, "replay", "--from", "latest")
    eventually(
        "the archive catches up",
        lambda: (
            run(new, "checkpoint")
            and whole["hash"]
            in run(
                new,
                "replay",
                "--archive",
                "../grid/archive",
                "--through",
                whole["through_epoch"],
                "--json",
                may_fail=True,
            )
        ),
    )
    run(new, "replay", "--archive", "../grid/archive")
    for stored, _ in pasts:
        stored(new)
    print(f"passed: {checks} comparisons, {whole['through_epoch']} epochs")


try:
    main()
finally:
    for node in nodes.values():
        node.kill()
shutil.rmtree(FOLDER)
