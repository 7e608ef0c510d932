"""Runs the examples, and the code in the documentation."""

import math
import re
import shutil
import subprocess
import sys

import pytest
from cluster import ROOT, eventually
from programs import BELL

EXAMPLES = ROOT / "examples"
# What the documents' programs read from their arguments.
ARGS = {"circuit": BELL}


def blocks(page, language):
    text = (ROOT / page).read_text(encoding="utf-8")
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def run(cluster, *command, folder=ROOT):
    done = subprocess.run(command, cwd=folder, env=cluster.environment, capture_output=True, text=True, timeout=150)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize("page", ["docs/language.md", "docs/programs.md", "docs/tutorial.md"])
def test_whole_programs_in_the_docs_succeed(client, page):
    programs = [block for block in blocks(page, "python") if re.search(r"^def main\(", block, re.MULTILINE)]
    assert programs
    for program in programs:
        assert client.submit(source=program, args=ARGS).wait(60).state == "succeeded", program


def test_the_tutorials_excerpts_are_from_the_examples():
    files = [path.read_text(encoding="utf-8") for path in EXAMPLES.iterdir() if path.suffix in (".star", ".py")]
    lines = ["\n".join(map(str.strip, text.splitlines())) for text in files]
    excerpts = [block for block in blocks("docs/tutorial.md", "python") if not re.search("def main|import repr", block)]
    assert len(excerpts) >= 5
    for excerpt in excerpts:
        assert any("\n".join(map(str.strip, excerpt.splitlines())) in text for text in lines), excerpt


def test_the_tutorials_commands_work(cluster):
    commands = blocks("docs/tutorial.md", "sh")[1:]  # The first sets up what the fixtures have.
    assert len(commands) >= 5
    run(cluster, "bash", "-euc", "".join(commands))


def test_the_commands_that_find_runs_work(cluster):
    printed = run(cluster, "bash", "-euc", "".join(blocks("docs/runs.md", "sh")))
    assert re.search(r"vqe_h2 .* -1\.8\d+ +\w+/q\d", printed) and "job,step,seconds,value\n" in printed


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_the_api_pages_calls_work(cluster, tmp_path):
    (tmp_path / "examples").symlink_to(EXAMPLES)
    printed = run(cluster, "bash", "-euc", "".join(blocks("docs/api.md", "sh")), folder=tmp_path)
    assert "JOB_STATE_SUCCEEDED" in printed
    assert r"{\"total\":5}" in printed


@pytest.mark.parametrize(
    "page", ["docs/python.md", "docs/runs.md", "docs/studies.md", "docs/tutorial.md", "python/README.md"]
)
def test_python_in_the_docs_runs(cluster, page):
    """A page's blocks form one script, from the first that imports the package."""
    found = blocks(page, "python")
    first = next(n for n, block in enumerate(found) if "import reprise" in block)
    run(cluster, sys.executable, "-c", "\n".join(found[first:]))


def test_the_first_job_also_runs_under_plain_python(cluster, tmp_path):
    printed = run(cluster, sys.executable, EXAMPLES / "hydrogen.py", folder=tmp_path)
    assert float(printed.splitlines()[-1].split()[1]) == pytest.approx(-1.1373, abs=0.04)


def result_of(client, example, args=None, **options):
    job = client.submit(EXAMPLES / example, args, **options)
    result = job.result(60)
    assert job.replay().identical
    return result


def test_the_variational_loop(client):
    assert result_of(client, "vqe_h2.star")["energy"] == pytest.approx(-1.85728, abs=0.02)


def test_the_sweep(client):
    points = result_of(client, "sweep.star")["points"]
    assert len(points) == 16
    assert [share for _, share in points] == pytest.approx([math.sin(theta / 2) ** 2 for theta, _ in points], abs=0.07)


def test_streaming_stops_early(client):
    result = result_of(client, "shots.star")
    assert result["share"] == pytest.approx(0.25, abs=0.06)
    assert 1000 < result["shots"] < 3000


def test_the_supervised_job_survives_a_device_crash(client, admin):
    job = client.submit(EXAMPLES / "supervised.star", {"rounds": 150})
    held = eventually(lambda: [entry.device for entry in client.reservations(job=job.id) if "/q" in entry.device])
    admin.fail(held[0])
    try:
        assert job.result(60) == {"cut": 6, "rounds": 150}
    finally:
        admin.restore(held[0])
    assert "restart" in [record.fields["action"] for record in job.records("escalation")]
    assert job.replay().identical


def test_the_shared_service_outlives_a_bad_request(cluster, client):
    service = cluster.operator.submit(EXAMPLES / "calibration.star", serves="shared", allow=["*"])
    caller = (EXAMPLES / "calibrated.star").read_text(encoding="utf-8").replace('"calibration"', '"shared"')
    assert "program_error" in client.submit(source=caller, args={"device": 5}, links=["shared"]).wait(60).error
    answers = [client.submit(source=caller, args={"device": "beta/q1"}, links=["shared"]).result(60) for _ in range(2)]
    assert answers[0] == answers[1] == {"readout_error": pytest.approx(0.002, abs=0.001)}
    service.finish()
    assert service.result(60) == {"beta/q1": answers[0]}
