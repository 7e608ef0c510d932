"""Prepares a circuit for twirling, and fills its idle times with pulses that undo a slow drift of phase."""

import math
import warnings
from collections.abc import Callable

from qiskit import QuantumCircuit
from qiskit.circuit import CircuitError, Gate
from qiskit.circuit.library import RZGate, XGate
from qiskit.transpiler import PassManager, Target, TranspilerError
from qiskit.transpiler.passes import ALAPScheduleAnalysis, ASAPScheduleAnalysis, PadDynamicalDecoupling

from .errors import CannotRun
from .layers import layered
from .options import DynamicalDecouplingOptions, EstimatorOptions, SamplerOptions

# The axis of each half turn, in quarter turns from X.
_AXES = {"XX": (0, 0), "XpXm": (0, 2), "XY4": (0, 1, 2, -1)}


def suppressed(
    circuit: QuantumCircuit, options: EstimatorOptions | SamplerOptions, twirls: bool, target: Callable[[], Target]
) -> QuantumCircuit:
    """``twirls`` says whether its gates will be twirled. Layers change the idle times, and so come first."""
    if twirls:
        circuit = layered(circuit, options.twirling.strategy)
    decoupling = options.dynamical_decoupling
    if not decoupling.enable and decoupling != DynamicalDecouplingOptions():
        warnings.warn("the options of dynamical_decoupling have no effect without enable", stacklevel=1)
    return _decoupled(circuit, decoupling, target()) if decoupling.enable else circuit


def _sequence(name: str) -> tuple[list[Gate], list[float]]:
    """The pulses are evenly spread, with half a gap at either end. Turns about Z take no time."""
    gates: list[Gate] = []
    gaps: list[float] = []
    for axis in _AXES[name]:
        angle = axis * math.pi / 2
        pulse = [RZGate(-angle), XGate(), RZGate(angle)] if axis else [XGate()]
        gaps += [(1 if gates else 0.5) / len(_AXES[name]), *[0] * (len(pulse) - 1)]
        gates += pulse
    return gates, [*gaps, gaps[0]]


def _decoupled(circuit: QuantumCircuit, options: DynamicalDecouplingOptions, target: Target) -> QuantumCircuit:
    refusal = f"dynamical_decoupling cannot be applied to circuit {circuit.name!r}"
    if circuit.has_control_flow_op():
        raise CannotRun(f"{refusal}, which has control flow; turn it off")
    if circuit.layout is None and target.build_coupling_map():
        raise CannotRun(f"{refusal}, which has no layout; transpile it for this device")
    gates, gaps = _sequence(options.sequence_type)
    schedule = ALAPScheduleAnalysis if options.scheduling_method == "alap" else ASAPScheduleAnalysis
    physical = circuit.copy()
    physical.ensure_physical(apply_layout=False)
    # Pulses on the others would only make a simulator's state larger.
    used = {qubit for each in physical.data if each.name not in ("barrier", "delay") for qubit in each.qubits}
    try:
        padding = PadDynamicalDecoupling(
            dd_sequence=gates,
            qubits=[n for n, qubit in enumerate(physical.qubits) if qubit in used],
            spacing=gaps,
            skip_reset_qubits=options.skip_reset_qubits,
            pulse_alignment=math.lcm(target.pulse_alignment, target.granularity),
            extra_slack_distribution=options.extra_slack_distribution,
            target=target,
        )
        padded = PassManager([schedule(target=target), padding]).run(physical)
    except (TranspilerError, CircuitError) as error:
        advice = "transpile it for one device that states its durations, and bind its delays"
        raise CannotRun(f"{refusal} ({error}); {advice}") from error
    made, own = circuit.copy_empty_like(), dict(zip(padded.qubits, circuit.qubits, strict=True))
    for each in padded.data:
        if each.name == "barrier" or used.issuperset(each.qubits):
            made._append(each.replace(qubits=[own[qubit] for qubit in each.qubits]))
    return made
