"""Sweeps through sessions, programs and scripts. Each row's answer spells its own number."""

import json
import math
from datetime import timedelta

import numpy as np
import pytest
from cluster import events, eventually, granted
from programs import SPELL

import reprise


def spelt(rows) -> list:
    return [{int(bits, 2): count for bits, count in row.counts.items()} for row in rows]


def paid(job: reprise.Job) -> int:
    """The shots of all the rows that devices gave a job."""
    return sum(row["shots"] for command in job.commands() if not command.borrowed_job for row in command.streamed)


@pytest.fixture
def slow(admin, noiseless):
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.001)
    yield
    for provider in ("alpha", "beta"):
        admin.restore(provider)
        admin.tune(provider, shot_s=0.000002)


def test_arrays_make_a_sweep(client, noiseless):
    circuit = "input float a; input float b; qubit q; bit c; rx(a + b) q; c = measure q;"
    angles = np.linspace(0, 6, 40)
    with client.session() as session:
        outcome = session.run(circuit, {"a": angles, "b": 0.5}, shots=2500, timeout=60)
        many = session.run(SPELL, {"n": [n % 1024 for n in range(9000)]}, shots=1, timeout=120)
    excited = [row.counts.get("1", 0) / 2500 for row in outcome.rows]
    assert excited == pytest.approx(np.sin((angles + 0.5) / 2) ** 2, abs=0.055)
    assert {(row.device, row.settings["readout_error"]) for row in outcome.rows} == {(outcome.device, 0)}
    assert spelt(many.rows) == [{n % 1024: 1} for n in range(9000)]
    assert client.attach(session.id).batches()[0].result(60) == [outcome]
    assert session.job.replay().identical
    with pytest.raises(TypeError, match="from its rows"):
        _ = outcome.counts


def test_packed_shots_keep_their_registers_and_come_in_pieces(client, noiseless):
    wide = "qubit[2] q; bit[3] low; bit[998] high; h q[0]; x q[1]; low[1] = measure q[0]; high[997] = measure q[1];"
    with client.session() as session:
        (outcome,) = session.submit([reprise.Command(wide, packed=True)], shots=9000).result(60)
    (row,) = outcome.rows
    assert set(row.shots) == set(row.counts) == {"1" + "0" * 997 + ending for ending in (" 000", " 010")}
    assert (len(row.shots), sum(row.counts.values()), paid(session.job)) == (9000, 9000, 9000)
    assert row.shots[-2:] == list(row.shots)[-2:] and events(session.job, "split")


@pytest.mark.parametrize(
    ("inputs", "problem"),
    [
        ({"n": []}, "n has 0 values"),
        ({"n": [1, 2], "m": [1]}, "n has 2 values, and m has 1"),
        ({"n": np.zeros((2, 3))}, r"shape \(2, 3\)"),
        ({"n": [[1], [2]]}, r"n\[0\] is a list"),
        ({"n": np.array([0, math.nan])}, r"n\[1\] is nan"),
        ({"n": [0, None]}, r"n\[1\] is a NoneType"),
        ({"n": np.array([1j])}, "give a real number"),
        ({"n": ["0110"]}, "0b0110"),
        ({"n": {1, 2}}, "n is a set"),
        ({"n": range(10**12)}, "from 1 to 100,000 rows"),
        ({f"n{n}": range(10**5) for n in range(1000)}, "too large for one command"),
    ],
)
def test_bad_arrays_are_refused_before_they_are_sent(client, inputs, problem):
    with pytest.raises(ValueError, match=problem):
        client.session().run(SPELL, inputs, timeout=60)


def test_a_bad_row_ends_its_sweep_and_keeps_those_before(client, noiseless):
    with client.session() as session:
        bad, good = session.submit([reprise.Command(SPELL, {"n": n}) for n in ([1, 2, 0.5, 4], [5])]).result(60)
        with pytest.raises(reprise.DeviceError, match="at row 1"):
            session.run(SPELL, {"n": [1, 0.5]}, timeout=60)
    assert (spelt(bad.rows), bad.ok, spelt(good.rows)) == ([{1: 1024}, {2: 1024}], False, [{5: 1024}])


@pytest.mark.parametrize(("rows", "shots", "stream"), [(20, 130, False), (2, 1300, False), (2, 1300, True)])
def test_a_sweep_outlasts_its_turns_and_pays_for_each_shot_once(client, slow, rows, shots, stream):
    with client.session("quantum", 1) as session:
        outcome = session.run(SPELL, {"n": range(rows)}, shots=shots, stream=stream, timeout=120)
    assert spelt(outcome.rows) == [{n: shots} for n in range(rows)]
    assert len(granted(session.job)) > 2 and paid(session.job) == rows * shots


def test_a_booking_gives_the_rows_that_fit(client, slow):
    with client.book("quantum", 3) as booking:
        (outcome,) = booking.submit([reprise.Command(SPELL, {"n": range(100)})], shots=100).result(60)
    assert not outcome.ok and 0 < len(outcome.rows) <= 30  # Each takes 0.1 s.
    assert spelt(outcome.rows) == [{n: 100} for n in range(paid(booking.job) // 100)]


def test_a_sweep_waits_at_its_quota(client, admin, user, slow):
    admin.set_quota(user, timedelta(seconds=2), period=timedelta(days=300), members=[user])
    with client.session() as session:
        batch = session.submit([reprise.Command(SPELL, {"n": range(25)})], shots=100)
        eventually(lambda: batch.rows_so_far() and "quota" in (session.job.status().waiting_for or ""))
        assert len(batch.rows_so_far()[0]) <= 20
        admin.remove_quota(user)
        assert spelt(batch.result(60)[0].rows) == [{n: 100} for n in range(25)]
    assert paid(session.job) == 2500


@pytest.mark.parametrize("move", [False, True])
def test_rows_survive_their_devices_failure(client, admin, slow, move):
    with client.session(move=move) as session:
        batch = session.submit([reprise.Command(SPELL, {"n": range(1000)})], shots=50)
        first = eventually(batch.rows_so_far)[0][0].device
        for provider in ("alpha", "beta"):
            admin.tune(provider, shot_s=0.000002)
        admin.fail(first)
        eventually(lambda: events(session.job, "detached"))
        if not move:
            admin.restore(first)
        rows = batch.result(60)[0].rows
    assert spelt(rows) == [{n: 50} for n in range(1000)] and paid(session.job) == 50_000
    assert (rows[0].device, rows[-1].device != first) == (first, move)
    assert (rows[0].settings["shot_s"], rows[-1].settings["shot_s"]) == (0.001, 0.000002)


def test_a_split_row_that_moves_begins_again(client, admin, slow):
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.00003)
    with client.session(move=True) as session:
        batch = session.submit([reprise.Command(SPELL, {"n": [5]}, packed=True)], shots=1_000_000)
        first = eventually(lambda: [each.device for each in session.job.commands() if each.streamed])[0]
        for other in {"alpha/q0", "alpha/q1", "beta/q0", "beta/q1"} - {first}:
            admin.tune(other, shot_s=0.000002, readout_error=1)  # Its shots can be told by their bits.
        admin.fail(first)
        assert spelt(batch.result(60)[0].rows) == [{1023 - 5: 1_000_000}]


PROGRAM = """
def use(spell):
    r = book("quantum", 30.0)
    whole = run(r, spell, shots = 3, inputs = {"n": [1, 2]})
    run(r, spell, shots = 2, inputs = {"n": floats([1023, 5])}, stream = True, packed = True, wait = False)
    streamed = [recv(kind = "result") for _ in range(3)]
    return [whole.value, [[m.key, m.value] for m in streamed]]

def main(args):
    spawn(use, args["spell"], domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""


def test_a_program_sweeps_and_is_rerun(client, noiseless):
    job = client.submit(source=PROGRAM, args={"spell": SPELL})
    whole, streamed = job.result(60)
    assert whole == {"rows": [{"row": n, "shots": 3, "counts": {f"{n + 1:010b}": 3}} for n in range(2)]}
    rows = [[n, {"row": n, "shots": 2, "registers": [10], "packed": 2 * shot}] for n, shot in enumerate(["3ff", "005"])]
    assert streamed == [*rows, [0, {"rows": []}]]
    assert job.rerun(source=PROGRAM).result == [whole, streamed]


def test_diff_names_the_row_that_changed(client, cluster, noiseless):
    def swept(changed):
        with client.session("alpha/q0") as session:
            session.run(SPELL, {"n": [changed if n == 700 else n for n in range(900)]}, shots=2, timeout=60)
        return session.job

    first = swept(700)
    assert not first.diff(swept(700)).differences
    differences = first.diff(swept(3)).differences
    assert differences[0].detail.startswith('row 700 of "n": 700.0 became 3.0')
    assert '"row":700' in str(differences[1]).replace(" ", "")


def test_a_script_resumes_in_a_spread_sweep_and_is_rerun(scripts, client, cluster, slow, monkeypatch):
    monkeypatch.setenv("PATH", str(cluster.binary.parent), prepend=":")
    runs = scripts.to_the_end("""
        import json, numpy as np
        from qiskit import QuantumCircuit
        from qiskit.circuit import Parameter
        from reprise.qiskit import Sampler, get_backend
        circuit = QuantumCircuit(2)
        circuit.rx(Parameter("a"), 0)
        circuit.h(1)
        circuit.measure_all()
        job = Sampler(get_backend(), devices=2).run([(circuit, np.arange(60)[:, None] % 3 * np.pi, 100)])
        while not (some := job.shares[0].batch.rows_so_far()):
            reprise.sleep(0.05)
        print(len(some[0])), client.devices(), crash()
        (result,) = job.result()
        print(json.dumps([result.data.meas.array[..., 0].tolist(), result.metadata["devices"].tolist()]))
    """)
    job = client.job(runs[0].job)
    shots, _ = json.loads(runs[1].lines[1])
    assert [{shot & 1 for shot in row} for row in shots] == [{n % 3 % 2} for n in range(60)]
    assert runs[1].lines[0] == runs[0].lines[0]
    again = job.rerun()
    assert again.output.splitlines() == runs[1].lines, again
    assert paid(job) == 6000
