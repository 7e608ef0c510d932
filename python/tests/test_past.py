"""Reruns, the list of commands, and the debugger."""

import json

import pytest
from cluster import ROOT, eventually

import reprise

VQE = ROOT / "examples" / "vqe_h2.star"
CHANGED = VQE.read_text().replace('return {"energy": result,', 'return {"doubled": 2 * result,')

PROBE = """
def probe():
    window = book("beta/q0", 30)
    while recv(kind = "client").value:
        run(window, "qubit r; bit m; m = measure r;", shots = 200, stream = True)
    return "x" * 1000

def main(args):
    listen([spawn(probe, domain = "quantum", watch = True)])
    return len(recv(kind = "exit").value)
"""


@pytest.fixture
def vqe(client):
    job = client.submit(VQE, {"iterations": 1})
    job.result(60)
    return job


def test_a_changed_program_on_the_cluster_and_offline(cluster, client, vqe, tmp_path, monkeypatch):
    (tmp_path / "reprise").symlink_to(cluster.binary)
    monkeypatch.setenv("PATH", str(tmp_path))
    evidence = reprise.Evidence(vqe.export(tmp_path / "vqe.evidence"), config=cluster.config_path)
    assert evidence.commands() == list(vqe.commands())
    for record in (vqe, evidence):
        rerun = record.rerun(source=CHANGED)
        assert (rerun.state, rerun.rerun_of, rerun.commands_matched) == ("succeeded", vqe.id, 8)
        assert rerun.result["doubled"] == 2 * vqe.result()["energy"]
        assert (rerun.telemetry[-1].name, rerun.telemetry[-1].value) == ("energy", vqe.result()["energy"])
        stopped = record.rerun(VQE, {"iterations": 2})
        assert (stopped.state, stopped.result) == ("stopped", None)
        assert (stopped.asked.request["shots"], stopped.recorded.request["shots"]) == (8192, 200000)
        with pytest.raises(reprise.RepriseError, match=r"main\.star:1"):
            record.rerun(source="def main(")
    assert [status.id for status in client.jobs()] == [vqe.id]

    content = bytearray(evidence.path.read_bytes())
    content[len(content) // 2] ^= 1
    evidence.path.write_bytes(content)
    with pytest.raises(reprise.RepriseError, match="signature"):
        evidence.rerun(source=CHANGED)
    with pytest.raises(FileExistsError):
        vqe.export(evidence.path)

    (tmp_path / "new.star").write_text(CHANGED)
    printed = json.loads(cluster.cli("rerun", vqe.id, "--program", tmp_path / "new.star", "--json"))
    assert printed["result"]["doubled"] == 2 * vqe.result()["energy"]


def test_another_researcher_gets_nothing(cluster, vqe, user):
    with reprise.connect(cluster.config, user=f"not-{user}") as stranger:
        assert not list(stranger.jobs())
        job = reprise.Job(stranger._transport, vqe.status())
        for ask in (lambda: list(job.commands()), lambda: job.rerun(VQE), lambda: job.continue_with(VQE)):
            with pytest.raises(reprise.NotFound):
                ask()


def test_a_continuation_borrows_and_then_books(vqe):
    job = vqe.continue_with(VQE, {"iterations": 2}, request_id="once")
    assert job.result(60)["iterations"] == 2
    assert vqe.continue_with(VQE, {"iterations": 2}, request_id="once").id == job.id
    commands = list(job.commands())
    assert [command.borrowed_job for command in commands] == [vqe.id] * 6 + [None] * 8
    assert [(c.value, c.settings) for c in commands[:6]] == [(c.value, c.settings) for c in vqe.commands()][:6]
    assert [record.fields["from_command"] for record in job.records("borrowed")] == [1, 2, 3, 4, 5, 6]
    assert job.replay().identical
    comparison = job.diff(vqe)
    assert "continues" in [setting.name for setting in comparison.settings]
    assert '"shots": 8192' in comparison.differences[0].event.text


def test_each_outcome_has_its_settings_and_why_cuts_nothing(client, admin, noiseless):
    job = client.submit(source=PROBE)
    for count, error in enumerate((0, 0.4), 1):
        admin.tune("beta/q0", readout_error=error)
        job.send(True)
        eventually(lambda count=count: sum(command.value is not None for command in job.commands()) == count or None)
    job.send(False)
    job.result(60)
    clean, noisy = job.commands()
    assert (clean.settings["readout_error"], clean.value["counts"]) == (0, {"0": 200})
    assert (noisy.settings["readout_error"], len(noisy.streamed)) == (0.4, 200)
    assert noisy.value["counts"]["1"] == sum(shot["bits"] == "1" for shot in noisy.streamed) > 0
    assert [record.fields["value"]["readout_error"] for record in job.records("settings")] == [0, 0.4]
    assert "x" * 1000 in str(job.why())
    place = job.why().steps[1].place
    (main, *_) = job.inspect(place.epoch, index=place.index, part=0).parts[0].processes
    assert (main.name, main.domain, main.stack[0].function) == ("main", "compute", "main")


def test_whatif(client, admin):
    bystander = client.submit(source="def main(args): recv()")
    job = client.submit(source="def main(args):\n    book('beta/a0', 60)\n    recv()", on_fault="abort")
    eventually(lambda: client.reservations(job=job.id) or None)
    admin.fail("beta/a0")
    try:
        job.wait(60)
    finally:
        admin.restore("beta/a0")
    result = client.whatif(next(f.id for f in client.faults(job=job.id) if f.affected[job.id] == "terminate"))
    assert result.contained
    assert [(changed.job, changed.excuse) for changed in result.tests[0].changed] == [(job.id, "affected")]
    assert bystander.status().state == "running"


LARGE = """
def sample(n):
    window = book("analog", 60)
    return [run(window, {"omega": [i] * 500, "duration": 0.01}, shots = 200).value["phases"][0] for i in range(n)]

def main(args):
    spawn(sample, args["n"], domain = "analog", watch = True)
    return recv(kind = "exit").value
"""


def test_a_continuation_borrows_more_than_a_submission_holds(client):
    first = client.submit(source=LARGE, args={"n": 5})
    result = first.result(60)
    job = first.continue_with(source=LARGE, args={"n": 6}, request_id="large")
    assert job.result(60)[:5] == result
    assert first.continue_with(source=LARGE, args={"n": 6}, request_id="large").id == job.id
    commands = list(job.commands())
    assert [command.borrowed_job for command in commands] == [first.id] * 5 + [None]
    assert sum(len(json.dumps(command.value)) for command in commands[:5]) > 9 << 20


def test_an_offline_rerun_gives_the_very_values_of_one_on_the_cluster(cluster, client, tmp_path, monkeypatch):
    source = """
def main(args):
    for value in [math.nan, "NaN", math.inf, 1.0, 1, -0.0, {"base64": "QQ=="}, b"A"]:
        emit("v", value)
    return {"base64": "QQ=="}
"""
    job = client.submit(source=source)
    job.result(60)
    (tmp_path / "reprise").symlink_to(cluster.binary)
    monkeypatch.setenv("PATH", str(tmp_path))
    offline = reprise.Evidence(job.export(tmp_path / "job.evidence"), config=cluster.config_path).rerun(source=source)
    assert (
        repr([each.value for each in offline.telemetry]) == "[nan, 'NaN', inf, 1.0, 1, -0.0, {'base64': 'QQ=='}, b'A']"
    )
    assert repr(offline) == repr(job.rerun(source=source))


def test_equal_sessions_show_no_difference_and_a_changed_angle_is_named(client, noiseless):
    def work(*angles):
        with client.session("alpha/q0", seed=1) as session:
            session.hold(60)
            for angle in angles:
                program = "input float theta; qubit q; bit c; rz(theta) q; c = measure q;"
                assert session.run(program, {"theta": angle}, shots=3000, stream=True, timeout=60).counts == {"0": 3000}
        return session.job

    first = work(0.1, 0.3)
    same, (changed,) = first.diff(work(0.1, 0.3)), first.diff(work(0.1, 0.4)).differences
    assert not same.differences and same.complete and same.matched >= 5
    assert changed.detail.startswith("0.3 became 0.4") and "theta" in changed.detail
