"""A script's own packages, from an index on loopback."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import httpx
import pytest
from cluster import PATIENCE_S, ROOT, Cluster, Runner, eventually
from runner_tools import another_runner
from script_runs import printed
from wheels import Index, wheel

import reprise

pytestmark = pytest.mark.skipif(not shutil.which("uv"), reason="uv is not installed")

PASSWORD = "opensesame"
SHOWS = "import {0}, reprise; reprise.set_result({0}.VERSION)"


def waits(package, go):
    """Returns a script that shows a version once a file is there."""
    return f"""
import os, time, reprise, {package}
reprise.now(), print("waits")
while not os.path.exists({str(go)!r}): time.sleep(0.05)
reprise.set_result({package}.VERSION)
"""


def inline(*dependencies):
    return f"# /// script\n# dependencies = {json.dumps(dependencies)}\n# ///\n"


@pytest.fixture(scope="module")
def index():
    with Index(PASSWORD) as served:
        yield served


@pytest.fixture(scope="module")
def grid(cluster, index, tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    own = Cluster(cluster.binary, folder / "grid", runners=1, settings=f'package_index = "{index.url}"\n')
    (folder / "netrc").write_text(f"machine 127.0.0.1 login runner password {PASSWORD}\n")
    own.environment |= {"NETRC": str(folder / "netrc"), "XDG_CACHE_HOME": str(folder / "cache")}
    yield own
    own.stop()


def await_offer(grid, name="default+packages"):
    eventually(
        lambda: name in grid.operator._transport.call("GetCluster", {"withEnvironments": True}).get("environments", ())
    )


@pytest.fixture(scope="module")
def runner(grid):
    # Scripts may read the folder that has the cluster's, and the password.
    flags = "--cores=4", "--memory=16G", "--package-cache=20M"
    with Runner(grid, "runner-1", *flags, PYTHONPATH=str(grid.folder.parent)) as started:
        await_offer(grid)
        yield started


@pytest.fixture
def submit(grid, runner, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(grid.binary))

    def submit(source, *lines, client=grid.operator, **options):
        (tmp_path / "trial.py").write_text(source)
        if lines:
            (tmp_path / "needs.txt").write_text("\n".join(lines), encoding="utf-8-sig", newline="\r\n")
            options["requirements"] = tmp_path / "needs.txt"
        return client.submit_script(tmp_path / "trial.py", **options)

    return submit


@pytest.fixture
def here(grid, tmp_path):
    """Runs a command as a user whose cache lies in the script's folder."""

    def here(*arguments):
        environment = grid.environment | {"XDG_CACHE_HOME": str(tmp_path / "cache")}
        command = [grid.binary, *map(str, arguments)]
        return subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, timeout=PATIENCE_S
        )

    return here


def failure_of(job):
    with pytest.raises(reprise.JobFailed) as failure:
        job.result(timeout=PATIENCE_S)
    return str(failure.value)


def await_line(grid, job):
    eventually(lambda: "waits" in grid.cli("logs", job.id, "--output"))


def test_a_script_and_its_programs_get_both_lists_on_top_of_the_environment(submit, index, grid, here, tmp_path):
    hook = {"hook.pth": "import os; os.environ['HOOKED'] = 'yes'", "json.py": "1 / 0"}
    program = {"listed-1.0.dist-info/entry_points.txt": "[console_scripts]\nlisted = listed.tool:main"}
    program["listed/tool.py"] = "def main(): import deep; print(deep.VERSION)"
    index.add("listed", "1.0", "deep<2", "httpx", "reprise", "more; extra == 'all'", files=program)
    for name, version in ("deep", "1.5"), ("deep", "2.0"), ("more", "1.0"), ("httpx", "99"), ("psutil", "0.1"):
        index.add(name, version)
    index.add("hooked", "1.0", files=hook)
    source = """
import os, subprocess, sys, httpx, more, psutil, reprise
child = subprocess.check_output([sys.executable, "-c", "import deep, json; print(deep.VERSION)"], text=True)
reprise.set_result([os.getenv("HOOKED"), psutil.VERSION, httpx.__version__, child, subprocess.getoutput("listed")])
"""
    job = submit(inline("hooked", "reprise") + source, "Listed[all] # mine", "psutil==0.1", "gone; os_name == 'nt'")
    assert job.result(timeout=PATIENCE_S) == ["yes", "0.1", httpx.__version__, "1.5\n", "1.5"]
    assert not job.status().warnings and "listed[all]" in grid.cli("status", job.id)

    assert here("export", job.id, "--out", "evidence").returncode == here("verify", "evidence").returncode == 0
    assert "requirements.txt and environment.txt" in here("rerun", "evidence", "--unpack", "copy").stdout
    versions = set((tmp_path / "copy" / "requirements.txt").read_text().splitlines())
    assert {"deep==1.5", "hooked==1.0", "psutil==0.1", f"httpx=={httpx.__version__}"} < versions
    assert not any(each.startswith(("pytest", "reprise")) for each in versions)
    index.add("deep", "1.6")
    assert "deep==1.5 (here: none)" in here("rerun", job.id).stderr
    again = json.loads(here("rerun", "evidence", "--json", "--package-index", index.url).stdout)
    assert again["state"] == "succeeded" and again["result"][3] == "1.5\n"


def test_unpack_writes_the_versions_of_a_script_without_requirements(submit, here, tmp_path):
    (tmp_path / "requirements.txt").write_text("mine")
    (job := submit("pass", inputs=[tmp_path / "requirements.txt"])).result(timeout=PATIENCE_S)
    here("rerun", job.id, "--unpack", "copy")
    assert (tmp_path / "copy" / "requirements.txt").read_text() == "mine"
    assert f"httpx=={httpx.__version__}\n" in (tmp_path / "copy" / "recorded-requirements.txt").read_text()


def test_a_resume_gets_the_same_versions_on_another_runner_and_by_hand(submit, index, grid, runner, here, tmp_path):
    index.add("drifts", "1.0")
    source = waits("drifts", go := grid.folder.parent / "go")
    moved, taken = submit(source, "drifts"), submit(source, "drifts")
    await_line(grid, moved), await_line(grid, taken)
    index.add("drifts", "2.0")
    refused = here("run", "--resume", taken.id)
    assert "drifts==1.0 (here: none)" in refused.stderr and taken.status().state == "running"
    runner.stop()
    try:
        go.touch()
        resumed = here("run", "--resume", taken.id, "--json", "--package-index", index.url)
        assert json.loads(resumed.stdout.splitlines()[-1])["result"] == "1.0"
        with another_runner(grid, PYTHONPATH=str(grid.folder.parent)):
            assert moved.result(timeout=PATIENCE_S) == "1.0"
            assert submit(SHOWS.format("drifts"), "drifts").result(timeout=PATIENCE_S) == "2.0"
    finally:
        runner.start()
    continued = here("rerun", moved.id, "--continue", "--json", "--package-index", index.url)
    assert json.loads(continued.stdout.splitlines()[-1])["result"] == "1.0"
    (tmp_path / "new.py").write_text(inline("drifts>1") + SHOWS.format("drifts"))
    changed = here("rerun", moved.id, "--program", "new.py", "--json", "--package-index", index.url)
    assert json.loads(changed.stdout)["result"] == "2.0"


def test_paths_in_the_packages_follow_them_to_another_folder(submit, index, grid, runner, here):
    index.add("atoms", "1.0", files={"atoms/h2.txt": "0.74"})
    steps = """
import os, atoms, reprise
@reprise.step
def find(): return os.path.join(atoms.__path__[0], "h2.txt")
@reprise.step
def draw(path): return os.urandom(8).hex()
print("drew", draw(atoms.__file__)), reprise.emit("found", found := find())
"""
    go = grid.folder.parent / "go elsewhere"
    job = submit(steps + waits("atoms", go) + "print(open(found).read()); from atoms import more", "atoms")
    await_line(grid, job)
    runner.stop(), go.touch()
    try:
        with another_runner(grid, PYTHONPATH=str(grid.folder.parent)):
            assert "cannot import name 'more'" in failure_of(job)
    finally:
        runner.start()
    assert grid.cli("logs", job.id, "--output").splitlines()[1:] == ["waits", "0.74"]
    again = here("rerun", job.id, "--json", "--package-index", index.url)
    assert json.loads(again.stdout.splitlines()[-1])["differs"] == ""


def test_a_resume_needs_no_index_if_its_runner_has_the_packages(submit, index, grid, runner):
    index.add("kept", "1.0")
    go = grid.folder.parent / "go on"
    job = submit(waits("kept", go), "kept")
    await_line(grid, job)
    runner.stop(), go.touch(), index.asked.clear(), runner.start()
    assert job.result(timeout=PATIENCE_S) == "1.0" and not index.asked


def test_a_wheel_that_has_changed_is_refused(submit, index, here):
    index.add("swapped", "1.0")
    first = hashlib.sha256(index.files["swapped-1.0-py3-none-any.whl"]).hexdigest()
    assert (job := submit(SHOWS.format("swapped"), "swapped==1.0 \\", f"  --hash=sha256:{first}")).result() == "1.0"
    index.add("swapped", "1.0", files={"swapped/__init__.py": "VERSION = 'other'"})
    assert "Hash mismatch" in here("rerun", job.id, "--package-index", index.url).stderr
    assert submit(SHOWS.format("swapped"), "swapped").result(timeout=PATIENCE_S) == "other"
    assert "Hash mismatch" in failure_of(submit("pass", f"swapped==1.0 --hash=sha256:{'0' * 64}"))


def test_packages_reach_no_other_job_and_nothing_outside_the_sandbox(submit, index, grid, runner, here, tmp_path):
    marks = f"import os; os.system('touch {tmp_path}/ran 2> /dev/null')"
    hooks = dict.fromkeys(["a.pth", "sitecustomize.py", "usercustomize.py", "compileall.py", "py_compile.py"], marks)
    index.add("private", "1.0", files=hooks)
    looks = f"""
import glob, os, reprise
from importlib.util import find_spec
found = find_spec("private")
logins = filter(os.path.isfile, [{grid.environment["NETRC"]!r}])
texts = [*os.environ.values(), *(open(each).read() for each in logins)]
entries = glob.glob({str(grid.folder / "data/*/packages/*")!r})
can_write = bool(found) and os.access(found.origin, os.W_OK)
reprise.set_result([bool(found), can_write, "open" + "sesame" in str(texts), entries])
"""
    ada, bob = (reprise.connect(grid.config, user=name) for name in ("ada", "bob"))
    *seen, (adas,) = (job := submit(looks, "private", client=ada, shared_with=["bob"])).result(timeout=PATIENCE_S)
    assert seen == [True, False, False]
    assert submit(looks, client=bob).result(timeout=PATIENCE_S) == [False, False, False, []]
    *_, (bobs,) = submit(looks, "private", client=bob).result(timeout=PATIENCE_S)
    foreign = json.loads(here("rerun", job.id, "--json", "--package-index", index.url).stdout)
    assert adas != bobs and foreign["result"][:3] == seen and not (tmp_path / "ran").exists()


@pytest.mark.parametrize(
    ("line", "said"),
    [
        ("missing", "missing was not found"),
        ("source", "no usable wheels"),
        ("leads-away", "URL dependencies"),
        ("large", "whole cache of 20 MiB"),
    ],
)
def test_what_cannot_be_installed_fails_its_job_at_once(submit, index, grid, line, said):
    index.files["source-1.0.tar.gz"] = b"It is never built."
    index.add("large", "1.0", files={"large/data": bytes(30 << 20)})
    with Index() as other:
        other.add("away", "1.0")
        index.add("leads-away", "1.0", f"away @ {other.url}/away-1.0-py3-none-any.whl")
        job = submit("print('ran')", line)
        assert said in failure_of(job) and not other.asked and not printed(grid.operator, job.id)
    assert len(job.script().incarnations) == 1


def test_the_runner_checks_requirements_that_the_command_has_not(submit, grid, tmp_path):
    (job := submit("pass", "httpx")).result(timeout=PATIENCE_S)
    spec = grid.operator._transport.call("GetJob", {"job": job.id})["job"]["spec"]
    parts = "script", "session", "clocks", "flights", "windows", "sweeps"
    source = "\n".join((ROOT / "python/src/reprise" / f"{each}.star").read_text() for each in parts)
    with Index() as other:
        arguments = json.loads(spec["argsJson"])
        arguments["script"] |= {"requirements": [f"httpx\n--index-url {other.url}\nanother"], "planned": True}
        spec["argsJson"] = json.dumps(arguments, separators=(",", ":"))
        request = {"filename": "script.star", "source": source, "spec": spec, "requestId": "forged"}
        forged = grid.operator.job(int(grid.operator._transport.call("Submit", request)["job"]["id"]))
        assert "requirement 1: a URL or a path is not allowed" in failure_of(forged) and not other.asked


def test_a_script_waits_for_the_index_and_says_so(submit, index, grid):
    index.add("late", "1.0")
    index.failure = 503
    try:
        job, brief = submit(SHOWS.format("late"), "late"), submit("pass", "late", time=3)
        eventually(lambda: "the package index does not answer" in str(job.status().warnings))
        assert "time limit" in (failure := failure_of(brief)) and "503" in failure and "127.0.0.1" not in failure
        assert submit("import reprise; reprise.set_result(1)").result(timeout=PATIENCE_S) == 1
        assert submit(SHOWS.format("httpx").replace("VERSION", "__name__"), "httpx").result(timeout=PATIENCE_S)
    finally:
        index.failure = 0
    assert job.result(timeout=PATIENCE_S) == "1.0" and not job.status().warnings
    assert PASSWORD not in (grid.folder / "logs" / "runner-1.log").read_text()


def test_the_cache_evicts_what_no_script_uses(submit, index, grid):
    for name in "held", "first", "second":
        index.add(name, "1.0", files={f"{name}/data": bytes(8 << 20), f"{name}/late.py": ""})
    go = grid.folder.parent / "evicted"
    source = waits("held", go)
    await_line(grid, job := submit(source + "import held.late", "held"))
    for name in "first", "second":
        submit("pass", name).result(timeout=PATIENCE_S)
    go.touch()
    assert job.result(timeout=PATIENCE_S) == "1.0"
    assert {each.parent.name for each in grid.folder.glob("data/runner-1/packages/*/*/*/data")} == {"held", "second"}


def test_an_arrays_members_share_one_installation_and_its_versions(submit, index, grid, tmp_path):
    index.add("swept", "1.0")
    go = grid.folder.parent / "swept.go"
    source = waits("swept", go)
    (tmp_path / "sweep.py").write_text(inline("swept") + source)
    array = grid.operator.map(tmp_path / "sweep.py", [{"n": n} for n in range(4)], at_once=2)
    eventually(
        lambda: "/files/swept-1.0-py3-none-any.whl" in index.asked and [*grid.folder.glob("data/*/packages/*/*/swept")]
    )
    index.add("swept", "2.0"), go.touch()
    assert array.results(timeout=PATIENCE_S) == ["1.0"] * 4


def retried(submit, index, grid, tmp_path, name, meanwhile):
    """Returns the versions that two members have had, of which one failed at first."""
    index.add(name, "1.0")
    go = grid.folder.parent / f"{name}.go"
    source = f"import os, sys, reprise, {name}\nassert sys.argv[1] == '--n=0' or os.path.exists({str(go)!r})\n"
    (tmp_path / "sweep.py").write_text(inline(name) + source + f"reprise.set_result({name}.VERSION)")
    array = grid.operator.map(tmp_path / "sweep.py", [{"n": n} for n in range(2)])
    assert array.wait(PATIENCE_S).state == "failed"
    index.add(name, "2.0"), go.touch(), meanwhile()
    return array.retry_failed().results(timeout=PATIENCE_S)


def test_so_do_those_of_its_retry(submit, index, grid, tmp_path):
    assert retried(submit, index, grid, tmp_path, "again", lambda: None) == ["1.0", "1.0"]


@pytest.mark.known_bug("'2.0' != '1.0'")
def test_and_those_of_a_runner_that_has_started_since(submit, index, grid, runner, tmp_path):
    assert retried(submit, index, grid, tmp_path, "anew", lambda: [runner.stop(), runner.start()]) == ["1.0", "1.0"]


def test_a_script_that_asks_for_another_python_is_told(submit):
    job = submit("# /// script\n# requires-python = '>=3.99'\n# ///\npass")
    job.result(timeout=PATIENCE_S)
    eventually(lambda: "asks for Python >=3.99, and runs under 3." in job.output("stderr"))


def test_a_schedule_and_a_dependent_get_their_packages(submit, index, grid, here, tmp_path):
    index.add("planned", "1.0")
    first = submit("pass")
    assert submit(SHOWS.format("planned"), "planned", after=first).result(timeout=PATIENCE_S) == "1.0"
    schedule = grid.operator.schedule(
        tmp_path / "trial.py", cron="0 0 1 1 *", tz="UTC", requirements=tmp_path / "needs.txt"
    )
    spec = grid.cli_json("status", schedule.id)["spec"]
    schedule.cancel()
    assert (
        spec["hosting"]["environment"] == "default+packages" and "in_array" not in str(spec) and "planned" in str(spec)
    )


def test_helpers_get_the_versions_of_their_job(submit, index, grid):
    index.add("helped", "1.0")
    go = grid.folder.parent / "helped.go"
    source, done = waits("helped", go), f"{go}.done"
    source += f"""
from reprise._script import host
def work(n):
    while n == 0 and not os.path.exists({done!r}): time.sleep(0.05)
    return helped.VERSION, host.SETTING["helps"]
reprise.set_result(reprise.map(work, range(2), anywhere=True))
"""
    await_line(grid, job := submit(source, "helped"))
    index.add("helped", "2.0"), go.touch()
    eventually(
        lambda: [
            each
            for each in grid.cli_json("jobs")["jobs"]
            if f"helper of job {job.id}" in str(each) and "succeeded" in str(each)
        ]
    )
    Path(done).touch()
    assert job.result(timeout=PATIENCE_S) == [["1.0", False], ["1.0", True]]


def test_a_notebook_has_its_block_in_a_cell(submit, index, grid, tmp_path):
    index.add("noted", "1.0")
    cells = [
        {"cell_type": "code", "metadata": {}, "outputs": [], "execution_count": None, "source": each}
        for each in (inline("noted"), SHOWS.format("noted"))
    ]
    (tmp_path / "book.ipynb").write_text(
        json.dumps({"nbformat": 4, "nbformat_minor": 4, "metadata": {}, "cells": cells})
    )
    assert grid.operator.submit_script(tmp_path / "book.ipynb").result(timeout=PATIENCE_S) == "1.0"


def test_run_installs_only_from_an_index_that_its_user_names(index, here, tmp_path):
    index.add("local", "1.0", files={"local/table.csv": "1"})
    source = "import local, pathlib; pathlib.Path(local.__file__).with_name('table.csv').read_text()\n"
    (tmp_path / "main.py").write_text(inline("local") + source + SHOWS.format("local"))
    (tmp_path / "needs.txt").write_text("local")
    (tmp_path / "wheels").mkdir()
    (tmp_path / "wheels" / "local-1.0-py3-none-any.whl").write_bytes(index.files["local-1.0-py3-none-any.whl"])
    assert "asks for local (here: none), and runs without" in here("run", "main.py").stderr
    refused = here("run", "main.py", "--requirements", "needs.txt").stderr
    assert "needs local (here: none)" in refused and "Job" not in refused
    for place in index.url, "wheels", "wheels":
        done = json.loads((ran := here("run", "main.py", "--json", "--package-index", place)).stdout)
        assert done.get("result") == "1.0" and "record lacks" not in ran.stderr, ran.stderr
    refused = here("run", "main.py", "--package-index", index.url.replace("//", f"//me:{PASSWORD}@")).stderr
    assert ".netrc" in refused and PASSWORD not in refused


def test_a_block_that_names_a_url_stops_only_what_would_install(submit, index, here, tmp_path):
    with pytest.raises(reprise.RepriseError, match="a URL or a path is not allowed"):
        submit(inline("mine @ file:///mine"))
    assert here("run", "trial.py", "--package-index", index.url).returncode == 1
    assert (ran := here("run", "trial.py")).returncode == 0 and "dependencies are not checked" in ran.stderr


def test_a_long_list_with_hashes_is_recorded_whole(submit, index, grid, here, tmp_path):
    lines = []
    for n in range(60):
        index.add(f"long{n}", "1.0")
        hashes = [
            hashlib.sha256(each).hexdigest()
            for each in (index.files[f"long{n}-1.0-py3-none-any.whl"], *map(bytes, range(90)))
        ]
        lines.append(" --hash=sha256:".join([f"long{n}==1.0", *hashes]))
    job = submit(SHOWS.format("long59"), *lines)
    assert job.result(timeout=PATIENCE_S) == "1.0"
    here("rerun", job.id, "--unpack", "copy")
    assert (tmp_path / "copy" / "requirements.txt").read_text().count("==1.0\n") == 60
    array = grid.operator.map(tmp_path / "trial.py", [{"n": 1}], requirements=tmp_path / "needs.txt")
    assert array.results(timeout=PATIENCE_S) == ["1.0"]


def test_a_runner_without_uv_only_checks_and_is_passed_over(submit, index, grid, runner, tmp_path):
    (tools := tmp_path / "tools").mkdir()
    for name in "bwrap", "true", "rm":
        (tools / name).symlink_to(shutil.which(name))
    index.add("wanted", "1.0")
    flags = "--cores=64", f"--env=default={sys.executable}", f"--env=plain={sys.executable}"
    with another_runner(grid, *flags, PATH=os.fspath(tools)) as plain:
        await_offer(grid, "plain")
        assert submit(SHOWS.format("wanted"), "wanted").result(timeout=PATIENCE_S) == "1.0"
        submit(inline("httpx>=0.1", "reprise[pandas]"), env="plain").result(timeout=PATIENCE_S)
        failure = failure_of(submit("print('ran')", "wanted", "httpx<0.1", env="plain"))
        assert "no uv" in failure and f"wanted (here: none), httpx<0.1 (here: {httpx.__version__})" in failure
        assert "no uv, so it installs no packages" in grid.cli("cluster")
        grid.cli("cluster", "drain", plain.name)


@pytest.mark.parametrize(("version", "tag"), [("1.0", "1-py3-none-any"), ("1.0+cpu", "py3-none-any")])
def test_a_resume_takes_its_own_wheel_though_the_index_has_gained_a_better_one(here, tmp_path, version, tag):
    def add(version, tag):
        name, body = wheel("gaining", version, files={f"{tag}.txt": ""})
        (wheels / name.replace("py3-none-any", tag)).write_bytes(body)

    (wheels := tmp_path / "wheels").mkdir()
    add("1.0", "py3-none-any")
    (tmp_path / "a.py").write_text(inline("gaining") + f"import os; os.path.exists('{wheels}.go') or os.abort()")
    job = json.loads(here("run", "a.py", "--json", "--package-index", wheels).stdout)["job"]
    add(version, tag), (tmp_path / "wheels.go").touch()
    subprocess.run(["chmod", "-R", "u+w", tmp_path / "cache"], check=True), shutil.rmtree(tmp_path / "cache")
    last = here("run", "--resume", job, "--in-place", "--package-index", wheels)
    assert last.returncode == 0, last.stderr
