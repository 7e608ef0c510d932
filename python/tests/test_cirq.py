"""The Cirq sampler, checked against Cirq's simulator."""

import json
import subprocess

import cirq
import numpy as np
import pytest
import sympy

import reprise
from reprise.cirq import Sampler
from reprise.cirq.sweeps import commands_of

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::FutureWarning")  # Cirq's own

T, U = sympy.Symbol("t"), sympy.Symbol("θ [0]")
QUBITS = A, B, C, D = cirq.GridQubit(3, 1), cirq.NamedQubit("größe"), cirq.LineQubit(7), cirq.GridQubit(0, 2)


@pytest.fixture
def sampler(client, noiseless):
    return Sampler(client=client)


def gates(angle, random):
    families = cirq.X, cirq.Y, cirq.Z, cirq.H, cirq.CZ, cirq.CX, cirq.SWAP, cirq.ISWAP, cirq.XX, cirq.YY, cirq.ZZ
    for family in (*families, cirq.CCX, cirq.CCZ):
        yield from (family, family**0.5, family**-0.25, family ** angle(), (family ** angle()).controlled())
    yield from (cirq.rx(angle()), cirq.ry(angle()).controlled(2, [0, 1]), cirq.rz(angle()).controlled())
    yield from (cirq.FSimGate(angle(), angle()), cirq.PhasedFSimGate(*(angle() for _ in range(5))), cirq.CSWAP)
    yield cirq.PhasedXZGate(x_exponent=angle(), z_exponent=angle(), axis_phase_exponent=angle())
    yield cirq.PhasedXPowGate(phase_exponent=angle(), exponent=angle(), global_shift=0.3).controlled()
    yield cirq.PhasedISwapPowGate(phase_exponent=angle(), exponent=angle())
    yield from (cirq.QuantumFourierTransformGate(3), cirq.DensePauliString("XYZ", coefficient=1j), cirq.I)
    yield from (cirq.GlobalPhaseGate(1j), cirq.GlobalPhaseGate(1j).controlled(2), cirq.QubitPermutationGate([2, 0, 1]))
    for size in 2, 4, 8:
        matrix = cirq.MatrixGate(cirq.testing.random_unitary(size, random_state=random))
        yield from (matrix, matrix.controlled())


@pytest.mark.parametrize("symbolic", [False, True])
def test_random_circuits_have_cirqs_probabilities(cluster, tmp_path, symbolic):
    random = np.random.RandomState(1)
    every = list(gates(lambda: random.normal() * (sympy.sin(T) + U if symbolic else 1), random))
    point = cirq.ParamResolver({T: 0.4, U: -1.3})
    for some in np.array_split(random.permutation(len(every)), 12):
        circuit = cirq.Circuit()
        for gate in (every[n] for n in some):
            circuit.append(cirq.MatrixGate(cirq.testing.random_unitary(2, random_state=random))(q) for q in QUBITS)
            circuit.append(gate.on(*(QUBITS[n] for n in random.permutation(4)[: cirq.num_qubits(gate)])))
        circuit.append(cirq.H.on_each(QUBITS))
        exact = abs(cirq.resolve_parameters(circuit, point).unitary(QUBITS)[:, 0]) ** 2
        (command,) = commands_of(circuit + cirq.measure(*QUBITS), [point], None)
        (tmp_path / "c.qasm").write_text(command.program)
        inputs = [f"--input={name}={value!r}" for name, (value,) in command.inputs.items()]
        printed = subprocess.check_output(
            [cluster.binary, "circuit", tmp_path / "c.qasm", "--exact", "--json", *inputs]
        )
        got = json.loads(printed)["probabilities"]
        assert [got.get(f"{n:04b}", 0) for n in range(16)] == pytest.approx(exact, abs=1e-6)


def test_keys_masks_and_conditions_are_as_in_cirqs_simulator(sampler):
    inner = cirq.FrozenCircuit(cirq.X(D), cirq.measure(D, key="loop"))
    circuit = cirq.Circuit(
        [cirq.X(A) ** T, cirq.Y(B) ** U, cirq.wait(A, nanos=20)],
        cirq.measure(B, C, A, key="m", invert_mask=(True,)),
        cirq.X(C).with_classical_controls("m").with_tags("note"),
        cirq.X(D).with_classical_controls(sympy.Symbol("m") > 3),
        cirq.measure(C, A, D, key="m", invert_mask=(False, True)),
        cirq.reset(A),
        cirq.X(A).with_classical_controls(cirq.BitMaskKeyCondition("m", index=0, bitmask=1), "m"),
        cirq.CircuitOperation(inner, repetitions=3, use_repetition_ids=False),
        cirq.CircuitOperation(inner, repetitions=2, use_repetition_ids=True),
        cirq.measure_single_paulistring(-cirq.Z(A) * cirq.Z(B), key="parity ü"),
        cirq.X(B).with_classical_controls("parity ü"),
        cirq.measure(*QUBITS),
        strategy=cirq.InsertStrategy.NEW,
    )
    sweep = cirq.Points(T, [0, 1]) * cirq.Points(U, [0, 1])
    got, want = sampler.run_sweep(circuit, sweep, 3), cirq.Simulator().run_sweep(circuit, sweep, 3)
    assert got == want == sampler.retrieve(got[0].batch)[0]
    assert cirq.read_json(json_text=cirq.to_json(got)) == want
    assert len(sampler.client.batch(got[0].batch).result()) == 1 and got[3].outcome.settings["readout_error"] == 0


def test_a_batch_runs_in_one_session(client, noiseless):
    flip = cirq.Circuit(cirq.X(A) ** T, cirq.measure(A, B, key="m"))
    counted = cirq.CircuitOperation(cirq.FrozenCircuit(cirq.X(B)), repetitions=T, use_repetition_ids=False)
    circuits = [flip, cirq.Circuit(counted, cirq.measure(B)), cirq.Circuit(cirq.measure(A)).freeze(), flip]
    sweeps = [{"t": 1}, cirq.Points("t", [1, 2, 3]), cirq.Linspace("unused", 0, 1, 2), []]
    with client.session() as session:
        sampler = Sampler(session, qubits={A: 5, B: 2})
        got = sampler.run_batch(circuits, sweeps, [4, 2, 1, 1])
        assert got == cirq.Simulator().run_batch(circuits, sweeps, [4, 2, 1, 1])
        assert len({each.batch for its in got for each in its}) == 1
        assert sampler.run(flip, {"t": 1}, 0).records["m"].shape == (0, 1, 2)
        assert sampler.sample(flip, params=cirq.Points("t", [0, 1]))["m"].tolist() == [0, 2]
        assert sampler.sample_expectation_values(flip[:1], cirq.Z(A), num_samples=9, params={"t": 1}) == [[-1]]
    assert len(list(client.jobs())) == 1


def test_a_failed_circuit_leaves_the_rest_of_its_batch_readable(client, noiseless):
    flip, wide = cirq.Circuit(cirq.X(A), cirq.measure(A)), cirq.Circuit(cirq.measure(*cirq.LineQubit.range(40)))
    with client.session("alpha/q0") as session, pytest.raises(reprise.DeviceError, match=r"circuit 1 .*partial=True"):
        Sampler(session).run_batch([flip, cirq.Circuit(cirq.H.on_each(wide.all_qubits())) + wide, flip])
    want = cirq.Simulator().run_sweep(flip, None)
    assert Sampler(client=client).retrieve(session.batches()[0].id, partial=True) == [want, [], want]


def test_a_sampler_joins_its_owners_booking(client, noiseless):
    with client.book("alpha/q1", 600) as booking:
        result = Sampler("alpha/q1", client=client).run(cirq.Circuit(cirq.X(A), cirq.measure(A, key="m")))
        assert result.histogram(key="m") == {1: 1} and result.batch.startswith(f"{booking.id}-")


def test_what_no_device_can_run_is_refused_before_any_job(sampler, client):
    measure = cirq.measure(A, key="m")
    for problem, operations in {
        "no measurements": [cirq.X(A)],
        "symbol missing has no value at point 0": [cirq.X(A) ** sympy.Symbol("missing"), measure],
        "no real number at point 1": [cirq.X(A) ** (1 / T), measure],
        "no unitary gate": [cirq.depolarize(0.1)(A), measure],
        "3 levels": [cirq.measure(cirq.LineQid(0, 3))],
        "confusion map": [cirq.measure(A, confusion_map={(0,): np.eye(2)})],
        "different numbers of qubits": [measure, cirq.measure(A, B, key="m")],
        "before its measurement": [cirq.X(A).with_classical_controls("m"), measure],
    }.items():
        with pytest.raises(ValueError, match=problem):
            sampler.run_sweep(cirq.Circuit(operations), cirq.Points("t", [1, 0]))
    assert not list(client.jobs())
    with pytest.raises(reprise.DeviceError, match="no_such_device"):
        sampler.run(cirq.Circuit(cirq.measure(*cirq.LineQubit.range(40))))
