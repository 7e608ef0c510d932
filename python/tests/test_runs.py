"""Tags, searches, tables of runs, and their display."""

import csv
import io
import math
import pickle
import time
from datetime import UTC, datetime, timedelta

import pytest
from cluster import eventually
from programs import BELL
from qiskit import QuantumCircuit

import reprise
from reprise.qiskit import Sampler, get_backend

CURVE = """\
def measure(args):
    return run(book(args["device"], 30, movable = True), args["circuit"], shots = 10).ok

def main(args):
    spawn(measure, args, domain = "quantum", watch = True)
    emit_each("energy", [args["r"] / (1 + n) for n in range(3)])
    emit("energy", float("nan"))
    return {"energy": -args["r"], "fit": {"ok": recv(kind = "exit").value}}
"""
HOSTILE = "<img src=x onerror=alert(1)> \"größe\" 'x'"


def ids(runs):
    return [run.id for run in runs]


def test_a_study_is_found_and_compared(cluster, client, admin, user):
    def point(r, device="beta/q1"):
        args = {"r": r, "device": device, "circuit": BELL, "seed": 2**60 + int(r), "pad": "x" * 2000}
        job = client.submit(source=CURVE, args=args, name="curve", tags={"mol": "LiH", "r": r})
        job.result(60)
        return job.id

    good = point(1.0)
    admin.tune("beta/q1", readout_error=0.1)
    try:
        spoilt, elsewhere = point(2.0), point(10.0, "alpha/q0")
    finally:
        admin.tune("beta/q1", readout_error=0.002)
    failed = client.submit(source="def main(args): fail('no')", tags=["draft"]).wait(60)

    assert ids(client.runs()) == [failed.id, elsewhere, spoilt, good]
    assert ids(client.runs("settings.readout_error > 0.02", device="beta/q1")) == [spoilt]
    assert ids(client.runs("settings.readout_error > 0.02", device="alpha/q0")) == []
    assert ids(client.runs(f"settings.readout_error > 0.02 or fault = {failed.faults[0]}")) == [failed.id, spoilt]
    assert ids(client.runs("fault.reason = program_error")) == ids(client.runs(tags=["draft"])) == [failed.id]
    assert ids(client.runs("tags.r > 1.5 and result.fit.ok == True", limit=1)) == [elsewhere]
    assert ids(client.runs(args={"seed": 2**60 + 2}, state=["succeeded", "failed"], since="1d")) == [spoilt]
    assert not client.runs(until=timedelta(hours=1)) and not client.runs(since=datetime.now(UTC) + timedelta(hours=1))
    with pytest.raises(reprise.ApiError, match='no field "enrgy"'):
        client.runs("enrgy < 0")

    runs = pickle.loads(pickle.dumps(client.runs(tags={"mol": "LiH"}, name="curve")))
    table = runs.to_pandas()
    shown = ["args.r", "result.energy", "device", "settings.readout_error"]
    assert table.loc[spoilt, shown].tolist() == [2.0, -2.0, "beta/q1", 0.1]
    assert client.runs().to_pandas().loc[spoilt, "args.seed"] == 2**60 + 2
    curves = runs.metric("energy").pivot(index="step", columns="job", values="value")
    assert curves[spoilt].tolist() == pytest.approx([2, 1, 2 / 3, math.nan], nan_ok=True)
    assert runs.metric("none").empty and client.runs(name="none").to_pandas().empty
    assert client.job(good).source() == cluster.cli("source", good) == CURVE

    listed = cluster.cli_json(
        "jobs", "--as", user, "--tag=mol=LiH", "--since=1h", "args.r = 2", "--show", ",".join(shown)
    )
    assert [[job[field] for field in shown] for job in listed["jobs"]] == [[["2.0"], ["-2.0"], ["beta/q1"], ["0.1"]]]
    rows = csv.DictReader(io.StringIO(cluster.cli("jobs", "--as", user, "--device=alpha/q0", "--metric=energy")))
    assert [float(row["value"]) for row in rows][:2] == [10, 5]

    continued = client.job(spoilt).continue_with(source=CURVE)
    continued.result(60)
    assert ids(client.runs("settings.readout_error = 0.1", tags={"mol": "LiH"})) == [continued.id, spoilt]


def test_tags_change_and_a_retry_still_finds_its_job(cluster, client, user):
    def submit():
        return client.submit(source="def main(args): pass", request_id="once", tags={"a": 1, "b": HOSTILE})

    job = submit()
    job.result(60)
    cluster.cli("tag", "--as", user, job.id, "paper=fig=3", "best", "--remove=a")
    assert job.tag({HOSTILE.replace("=", ""): 2}, best=None).tags.keys() == {"b", "paper", HOSTILE.replace("=", "")}
    assert ids(client.runs(tags=job.status().tags)) == [job.id] == [submit().id]
    assert not client.runs(tags="a")
    for bad in {"": 1}, {"a": "x" * 256}, {"a": "two\nlines"}, {"a=b": 1}, dict.fromkeys(map(str, range(62)), 1):
        with pytest.raises(reprise.ApiError) as refused:
            job.tag(bad)
        assert refused.value.code == "invalid_argument"


def test_sessions_and_qiskit_runs_have_tags(client):
    circuit = QuantumCircuit(1)
    circuit.measure_all()
    backend = get_backend(client=client, tags={"study": "h2"})
    backend.run(circuit, tags={"step": 1}).result()
    Sampler(backend, devices=2).run([circuit, circuit], tags={"step": 2}).result()
    with backend.session() as held:
        held.run(circuit, tags=["held"]).result()
        assert eventually(lambda: client.runs("device", tags=["held", "study"], state="running"))
    assert [run.tags.get("step") for run in client.runs(tags={"study": "h2"})] == [None, "2", "2", "1"]


def test_a_script_searches_and_tags_on_the_record(client, scripts):
    first = client.submit(source="def main(args): emit('x', 3)", tags=["prior"])
    first.result(60)
    source = """
        found = client.runs(tags=["prior"], since="1h")
        with client.session(tags={"from": "session"}) as session:
            session.run(RABI, inputs={"theta": 1.0})
        reprise.tag(seen=len(found))
        crash()
        reprise.set_result({"seen": len(found), "x": found.metric("x").value.sum()})
        reprise.emit("energy", 1.5)
        reprise.emit("energy", 2)
    """
    run = scripts.run(source, "--tag", "mol=H2", "--", "h2.xyz", "--max-rounds", "20", "--shift", "-1.5", "--fast")
    first.tag(prior=None)
    client.job(run.job).tag(note="between")
    assert scripts.resume(run.job).state == "succeeded"
    found = client.runs("args.max_rounds = 20 and args.shift < 0 and device")
    assert found[0].args == {"0": "h2.xyz", "max_rounds": 20, "shift": -1.5, "fast": True}
    assert found[0].tags == {"mol": "H2", "from": "session", "seen": "1", "note": "between"}
    assert found[0].result == {"seen": 1, "x": 3}
    assert found.metric("energy").value.tolist() == [1.5, 2]
    assert client.job(run.job).source() == (scripts.folder / "main.py").read_text(encoding="utf-8")


def test_a_notebook_shows_jobs_and_results_as_text(cluster, client, user):
    nbclient, nbformat = pytest.importorskip("nbclient"), pytest.importorskip("nbformat")
    job = client.submit(
        source="def main(args): return args", args={HOSTILE: HOSTILE}, name=HOSTILE, tags={"t": HOSTILE}
    )
    job.result(60)
    cells = [
        f"import reprise; client = reprise.connect(user={user!r}); client.job({job.id})",
        "client.runs()",
        "client.runs()[0]",
        "client.runs().to_pandas()",
        f"reprise.Outcome({ {'counts': {HOSTILE: 3}}!r}, None, {HOSTILE!r}, False, None, [])",
        f"reprise.Outcome(None, {HOSTILE!r}, None, False, None, [])",
    ]
    notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(cell) for cell in cells])
    nbclient.NotebookClient(notebook, timeout=60).execute(env=cluster.environment)
    for cell in notebook.cells:
        html = cell.outputs[-1].data["text/html"]
        assert "&lt;img src=x" in html and "<img" not in html, cell.source


def test_a_reader_has_a_jobs_files_until_it_is_unshared(cluster, client, scripts, user):
    job = client.job(scripts.run("reprise.save('large', os.urandom(48 << 20))").job)
    cluster.cli("share", "--as", user, job.id, f"{user}-reader", "--read-only")
    with reprise.connect(cluster.config, user=f"{user}-reader") as reader:
        theirs = reader.job(job.id)
        with pytest.raises(reprise.ApiError, match="only for reading"):
            theirs.tag(mine=True)

        class SlowDisk(io.BytesIO):
            def write(self, data):
                if not self.tell():
                    assert job.unshare(f"{user}-reader").readable_by == ()
                    time.sleep(3)
                return super().write(data)

        with pytest.raises(reprise.NotFound):
            theirs._fetch(job.outputs.files["large"].sha256, disk := SlowDisk())
        assert 0 < disk.tell() < 48 << 20 and not reader.runs()


def test_a_job_with_too_many_settings_to_list_is_never_ruled_out(client, admin, noiseless):
    with client.session("alpha/q0") as session:
        for n in range(66):
            admin.tune("alpha/q0", readout_error=n / 1000)
            session.run(BELL, shots=1)
    session.job.wait(60)
    (run,) = client.runs("settings.readout_error = 0.065")
    assert run.devices_omitted and [use.settings["readout_error"] for use in run.uses] == [n / 1000 for n in range(64)]


def test_a_metric_covers_every_job_that_is_found(cluster, client, user):
    client.map(source='def main(args): emit("e", args["n"])', items=[{"n": n} for n in range(101)]).results(60)
    rows = csv.DictReader(io.StringIO(cluster.cli("jobs", "--as", user, "--metric=e")))
    assert sorted(float(row["value"]) for row in rows) == list(range(101))
