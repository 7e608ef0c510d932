"""A vendor's device with gates of its own and a coupling map, beside the simulated ones."""

from ast import literal_eval
from math import isnan, nan, pi

import pytest
from cluster import Cluster, Provider
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import EquivalenceLibrary, Gate, Parameter
from qiskit.exceptions import QiskitError
from qiskit.transpiler.passes import BasisTranslator
from qiskit_aer import AerSimulator
from vendor import DEADLY_SHOTS, Link, Pulse

from reprise.qiskit import Estimator, Sampler, get_backend
from reprise.qiskit.needs import needs_of, placement


@pytest.fixture(scope="module")
def vendor(binary, tmp_path_factory):
    """In a cluster of its own, since it would change what other tests get."""
    grid = Cluster(binary, tmp_path_factory.mktemp("grid"))
    provider = Provider(grid, "vendor", tmp_path_factory.mktemp("vendor"))
    try:
        provider.await_up()
        yield provider
    finally:
        provider.stop()
        grid.stop()


@pytest.fixture(scope="module")
def client(vendor):
    return vendor.cluster.operator


@pytest.fixture
def chip(client):
    return get_backend("vendor/chip", client=client)


def circuit_of(*steps):
    circuit = QuantumCircuit(2, 2)
    for gate, *qubits in steps:
        circuit.append(gate, qubits)
    circuit.measure([0, 1], [0, 1])
    return circuit


def last_run(vendor):
    return literal_eval(vendor.runs()[-1])


def outcomes(backend, circuit):
    return set(backend.run(circuit, shots=30).result(60).get_counts())


@pytest.mark.parametrize("level", [None, 0, 1, 2, 3])
def test_a_devices_own_gates_are_listed_and_run_unchanged(vendor, chip, level):
    assert {"pulse", "link", "park"} < set(chip.operation_names) and list(chip.target["link"]) == [(0, 1), (1, 2)]
    park = chip.target.operation_from_name("park")
    circuit = circuit_of((Pulse(0.5), 0), (Pulse(0.5), 0), (Link(), 0, 1), (Pulse(0), 1), (Pulse(pi), 1))
    circuit.append(park, [0])
    if level is not None:
        circuit = transpile(circuit, chip, optimization_level=level, initial_layout=[0, 1])
    assert outcomes(chip, circuit) == {"11"}
    assert level in (2, 3) or circuit.count_ops()["pulse"] == 4
    assert last_run(vendor) == circuit.count_ops()


@pytest.mark.parametrize("level", range(4))
def test_standard_gates_are_still_transpiled_for_it(chip, level):
    circuit = QuantumCircuit(3)
    circuit.x(2)
    circuit.cx([2, 0, 1], [0, 1, 2])
    circuit.measure_all()
    assert outcomes(chip, transpile(circuit, chip, optimization_level=level)) == {"011"}


def test_a_devices_own_gate_is_kept_in_sweeps_and_in_other_gates(vendor, chip):
    inner = QuantumCircuit(1)
    inner.append(Pulse(0), [0])
    job = Sampler(chip).run([(circuit_of((inner.to_gate(), 0), (Pulse(Parameter("a")), 0)), [[0], [pi]])], shots=30)
    assert [job.result(60)[0].data.c.get_counts(n) for n in (0, 1)] == [{"01": 30}, {"00": 30}]
    assert last_run(vendor) == {"pulse": 2, "measure": 2}


def test_a_vendors_equivalences_translate_into_its_gates(chip):
    equivalent, library, given = QuantumCircuit(1), EquivalenceLibrary(), QuantumCircuit(1)
    given.x(0)
    for _ in range(2):
        equivalent.append(Pulse(0), [0])
    library.add_equivalence(given.data[0].operation, equivalent)
    assert BasisTranslator(library, None, chip.target)(given).count_ops() == {"pulse": 2}


def test_a_gate_keeps_its_meaning_where_it_is_not_the_devices_own(vendor, client, chip):
    namesake = Gate("pulse", 1, [0.5])
    namesake.definition = QuantumCircuit(1)
    namesake.definition.x(0)
    assert outcomes(chip, circuit_of((namesake, 1))) == {"10"}
    assert "pulse" not in last_run(vendor)
    with client.session("vendor/chip") as session:
        backwards = "gate link a, b { cx a, b; } bit c; x $1; link $1, $0; c = measure $0;"
        assert session.run(backwards, shots=30, timeout=60).counts == {"1": 30}
    flipped = circuit_of((Pulse(0), 0), (Pulse(0), 0))
    assert get_backend("alpha/q0", client=client).run(flipped).result(60).get_counts()["01"] > 900
    with pytest.raises(QiskitError):
        outcomes(chip, circuit_of((Gate("park", 2, []), 0, 1)))
    assert "pulse" not in AerSimulator.from_backend(chip).operation_names


def test_a_defined_gate_keeps_its_meaning_where_the_devices_own_has_none(client, chip):
    flip = QuantumCircuit(1, name="park")
    flip.x(0)
    assert outcomes(chip, circuit_of((flip.to_gate(), 0))) == {"01"}
    with client.session("vendor/chip") as session:
        assert session.run("gate park a { x a; } bit c; park $0; c = measure $0;", shots=9).counts == {"1": 9}


def test_only_a_vendors_gate_asks_for_its_device_and_only_if_that_can_run_the_rest(client):
    def unfit(circuit):
        with (backend := get_backend(client=client))._exporting():
            return placement([needs_of(circuit)], backend._devices)["unfit"]

    namesake = QuantumCircuit(1, name="pulse")
    namesake.sx(0)
    assert unfit(circuit_of((namesake.to_gate(), 0))) == []
    circuit = circuit_of((Pulse(0), 0))
    assert "alpha/q0" in unfit(circuit)
    with circuit.if_test((0, 1)):
        circuit.sx(1)
    assert unfit(circuit) == ["vendor/chip"]


def test_mitigation_on_any_device_avoids_those_that_place_qubits(vendor, client):
    backend, pair, before = get_backend(client=client), QuantumCircuit(3), len(vendor.runs())
    pair.sx([0, 0])
    pair.cz(0, 2)  # The chip has these gates, but not on this pair.
    pubs, options = [(transpile(pair, backend, optimization_level=0), "ZIZ")], {"resilience_level": 1}
    others = [each.name for each in client.devices() if each.domain == "quantum" and each.name != "vendor/chip"]
    bookings = client.book_together(others, 1)  # Only the chip is free.
    with backend.session() as held:
        jobs = [Estimator(each, options, devices=n).run(pubs) for each, n in [(held, 1), (backend, 1), (backend, 2)]]
        for each in bookings:
            each.close()
        assert [job.result(60)[0].data.evs for job in jobs] == pytest.approx([-1] * 3, abs=0.05)
    assert len(vendor.runs()) == before
    with pytest.raises(ValueError, match="has no layout"):
        Estimator(backend, options, devices=["alpha/q0", "vendor/chip"]).run(pubs)


def test_so_does_a_backend_that_was_made_before_one_joined(client, monkeypatch):
    earlier = [each for each in client.devices() if each.name != "vendor/chip"]
    with monkeypatch.context() as patch:
        patch.setattr(type(client), "devices", lambda _: earlier)
        backend = get_backend(client=client)
    result = Estimator(backend, {"resilience_level": 1}).run([(QuantumCircuit(1), "Z")]).result(60)
    assert {tuple(each.label["wanted"].get("avoid", ())) for each in result.outcomes} == {("vendor/chip",)}


def test_a_session_that_has_such_a_device_gives_no_estimate_without_a_layout(client):
    with get_backend(client=client).session() as held:
        assert held.run(circuit_of((Pulse(0), 0))).result(60).device == "vendor/chip"
        with pytest.raises(QiskitError, match="has no layout"):
            Estimator(held, {"resilience_level": 1}).run([(QuantumCircuit(1), "Z")]).result(60)


def test_a_dead_qubit_spoils_only_the_estimates_that_need_it(chip):
    circuit, twirls = QuantumCircuit(3), {"num_randomizations": 32, "shots_per_randomization": DEADLY_SHOTS}
    circuit.x(range(3))
    options = {"twirling": twirls, "resilience": {"measure_noise_learning": twirls}}
    pub = transpile(circuit, chip, initial_layout=[0, 1, 2]), ["IIZ", "IZZ", "ZII", "ZZZ"]
    job = Estimator(chip, options | {"resilience_level": 1, "seed_estimator": 1}).run([pub])
    with pytest.warns(UserWarning, match="too little to correct"):
        data = job.result(120)[0].data
    assert data.evs == pytest.approx([-1, 1, nan, nan], nan_ok=True)
    assert [isnan(each) for each in data.stds] == [False, False, True, True]


def test_a_routed_circuit_is_refused_by_a_backend_that_has_yet_to_read_its_target(chip, client):
    circuit = QuantumCircuit(3, 1)
    circuit.cz(0, 2)
    circuit.measure([0, 1], [0, 0])
    routed = transpile(circuit, chip, optimization_level=0, seed_transpiler=1)
    with pytest.raises(QiskitError, match="was routed"):
        get_backend("vendor/chip", client=client).run(routed)
