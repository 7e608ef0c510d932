"""Commands are taken as they are when they are given, and measured as the session will write them."""

import numpy as np
import pytest
from programs import BELL
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

import reprise
from reprise.qiskit import Estimator, Sampler, get_backend


def test_a_generator_may_reuse_its_dicts(client):
    def sweep():
        program, label = {"omega": [0.0], "duration": 1.0}, {}
        for omega in 0.25, 0.5:
            program["omega"][0] = label["omega"] = omega
            yield reprise.Command(program, label=label)

    with client.session("analog") as session:
        outcomes = session.submit(sweep(), shots=1).result(60)
    assert [each.request["program"]["omega"] for each in session.job.commands()] == [[0.25], [0.5]]
    assert [each.label for each in outcomes] == [{"omega": 0.25}, {"omega": 0.5}]


def test_a_generator_may_reuse_its_circuit(client, noiseless):
    def flips():
        circuit = QuantumCircuit(1, 1, metadata={"flips": [0]})
        for n in 1, 2:
            circuit.x(0)
            circuit.measure(0, 0)
            circuit.metadata["flips"][0] = n
            yield circuit

    result = get_backend(client=client).run(flips(), shots=5).result(60)
    assert result.get_counts() == [{"1": 5}, {"0": 5}]
    assert [each.header["metadata"] for each in result.results] == [{"flips": [1]}, {"flips": [2]}]


def test_a_generator_of_pubs_may_reuse_its_array(client, noiseless):
    turn = QuantumCircuit(1)
    turn.rx(Parameter("angle"), 0)

    def pubs(*head):
        angles = np.zeros(1)
        for angles[0] in 0, np.pi:
            yield *head, angles

    backend = get_backend(client=client)
    sampled = Sampler(backend).run(pubs(turn.measure_all(inplace=False)), shots=5).result(60)
    assert [each.data.meas.get_counts() for each in sampled] == [{"0": 5}, {"1": 5}]
    assert [each.data.evs for each in Estimator(backend).run(pubs(turn, "Z")).result(60)] == [1, -1]


def test_text_that_grows_in_the_session_does_not_end_it(client):
    with client.session() as session:
        labelled = [reprise.Command(BELL, label=label) for label in ("\x7f" * 1_000_000, [1234567.5] * 400_000)]
        for command in BELL + "//" + "\x7f" * 4_000_000, *labelled:
            with pytest.raises(ValueError, match="over the limit"):
                session.submit([command])
        assert all(each.ok for each in session.submit([BELL + "//" + "\x7f" * 680_000] * 6).result(60))
