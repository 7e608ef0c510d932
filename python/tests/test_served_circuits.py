"""What a served backend really runs of an estimator's circuits."""

import threading
import time
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import BreakLoopOp, ContinueLoopOp
from qiskit.exceptions import QiskitError
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap, InstructionProperties, Target

from reprise import provider
from reprise._script import host
from reprise.qiskit.agent import BackendDevice
from reprise.qiskit.export import IN_PLACE_MARK
from reprise.qiskit.folding import folded
from reprise.qiskit.measuring import Planner
from reprise.qiskit.target import GATES
from reprise.qiskit.translation import Translation


def line():
    return GenericBackendV2(3, coupling_map=[[0, 1], [1, 2]], seed=1)


def listing(*pairs, physical=True):
    gates = [{"name": "h", "qubits": [0]}] + [{"name": "cx", "qubits": pair} for pair in pairs]
    return {"qubits": 3, "bits": 0, "physical": physical, "instructions": gates}


@pytest.mark.parametrize("level", [0, 1, 2])
def test_mitigated_circuits_ask_to_stay_in_place(level):
    _, commands = Planner({"resilience_level": level}).plan(0, EstimatorPub.coerce((QuantumCircuit(1), "X")))
    assert {IN_PLACE_MARK in each.program for each in commands} == {level > 0}


def test_a_circuit_that_must_stay_in_place_is_not_routed():
    device = BackendDevice("line", line())
    assert device._native(listing([1, 0], [2, 1]), "near", in_place=True).layout.final_index_layout() == [0, 1, 2]
    assert device._native(listing([0, 2]), "far").count_ops()["cx"] == 4
    with pytest.raises(QiskitError, match="transpile for this device"):
        device._native(listing([0, 2]), "far", in_place=True)


def command(seconds):
    call = {"command": "1.0.1", "shots": 1, "inputs": {}, "stream": False, "fence": 1, "longest_shot": 1}
    return provider.Command(call | {"deadline": time.time() + seconds}, threading.Event(), print)


def test_a_long_routing_has_a_process_of_its_own_which_ends_with_the_window(monkeypatch):
    monkeypatch.setattr(Translation, "here", None)
    device = BackendDevice("line", GenericBackendV2(127, coupling_map=CouplingMap.from_line(127), noise_info=False))
    near, far = listing(*[[0, 1]] * 1000), listing(*[[0, 2]] * 1000)
    routed = device._native(near | {"physical": False}, "near", False, command(300))
    assert (routed.name, routed.count_ops()["cx"], "h" in routed.count_ops()) == ("near", 1000, False)
    with pytest.raises(QiskitError, match="qubits that stay"):
        device._native(far, "far", True, command(300))
    others = set(psutil.Process().children())
    with pytest.raises(provider.Abandoned):
        device._native(far, "far", False, command(0))
    assert set(psutil.Process().children()) <= others


@pytest.mark.parametrize("physical", [False, True])
@pytest.mark.parametrize("coupled", [False, True])
def test_gates_that_cancel_are_kept(physical, coupled):
    backend = line()
    if not coupled:
        backend._target, backend._coupling_map = Target.from_configuration(["rz", "sx", "cx"], 3), None
    ran = BackendDevice("any", backend)._native(listing(*[[0, 1]] * 5, physical=physical), "echo")
    assert (ran.name, ran.count_ops()["cx"], "h" in ran.count_ops()) == ("echo", 5, False)


@pytest.mark.parametrize("name", [name for name, gate in GATES.items() if gate.num_qubits == 2])
def test_a_fold_has_as_many_native_gates_as_its_factor(name):
    circuit = QuantumCircuit(2)
    circuit.append(GATES[name].base_class(*[0.3, 0.5, 0.7, 1.1][: len(GATES[name].params)]), [1, 0])
    longer, _ = folded(circuit, 3, "gate_folding", np.random.default_rng(0))
    assert Operator(longer).equiv(Operator(circuit))
    assert transpile(longer, basis_gates=["rz", "sx", "x", name], optimization_level=0).count_ops()[name] == 3


@pytest.mark.parametrize("shots", [20, 100, 500])
def test_few_shots_still_get_many_twirls(shots):
    planner = Planner({"resilience_level": 1, "default_shots": shots})
    assert planner.plan(0, EstimatorPub.coerce((QuantumCircuit(1), "Z")))[0]["twirls"] >= 10


def test_each_check_gives_the_backends_present_calibration():
    device = BackendDevice("line", line())
    assert device.check().target is device.check().target
    device.backend.target.update_instruction_properties("measure", (0,), InstructionProperties(1e-6, 0.4))
    assert ["measure", (0,), 1e-6, 0.4] in device.check().settings["gates"]


def test_a_script_of_an_earlier_release_plans_as_it_did(monkeypatch):
    monkeypatch.setattr(host, "FORMAT", 2)
    planner = Planner({"resilience_level": 1, "default_shots": 100})
    plan, (command,) = planner.plan(0, EstimatorPub.coerce((QuantumCircuit(1), "Z")))
    assert plan["twirls"] == 2 and IN_PLACE_MARK not in command.program


@pytest.mark.parametrize("physical", [False, True])
@pytest.mark.parametrize(("name", "jump"), [("break_loop", BreakLoopOp), ("continue_loop", ContinueLoopOp)])
def test_a_loop_with_a_jump_is_not_routed(name, jump, physical):
    backend = GenericBackendV2(3, coupling_map=CouplingMap.from_line(3), control_flow=True)
    backend.target.add_instruction(jump, name=name)
    triangle, swap = listing([0, 1], [1, 2], [0, 2], physical=physical), [{"name": "swap", "qubits": [0, 1]}]

    def translate(before, body):
        loop = {"name": "for_loop", "count": 2, "body": [*body, {"name": name}]}
        return Translation.of(backend, triangle | {"instructions": [*before, loop]}, "loop", False).here()

    assert "for_loop" in translate([*triangle["instructions"], *swap], swap).count_ops()
    with pytest.raises(QiskitError, match="cannot be routed"):
        translate([], triangle["instructions"])


@pytest.mark.parametrize("physical", [False, True])
def test_like_circuits_are_routed_alike(physical):
    device = BackendDevice("line", GenericBackendV2(6, coupling_map=CouplingMap.from_line(6), noise_info=False))
    crossed = listing(*[[a, b] for a in range(6) for b in range(a)], physical=physical) | {"qubits": 6}
    first, *others = (device._native(crossed, "crossed") for _ in range(10))
    assert all(each == first for each in others)


def test_only_a_lasting_failure_to_tell_its_status_takes_a_backend_down(monkeypatch):
    monkeypatch.setattr("reprise.qiskit.vendor_errors._PAUSES_S", (0,) * 5)
    device, busy = BackendDevice("line", line()), ConnectionError("busy")
    up, off = (SimpleNamespace(operational=each, status_msg="") for each in (True, False))
    device.backend.status = Mock(side_effect=[busy, busy, up, off, *[busy] * 100])
    assert device.check().target
    for error in "not operational", "busy":
        with pytest.raises(Exception, match=error):
            device.check()
