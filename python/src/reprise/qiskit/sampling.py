"""Plans the commands of a sampler's run.

With twirling, a plan has the number of ``twirls`` and the shots of each, and the bits that are ``flipped``.
A label's ``places`` and ``flips`` are then as an estimator's.
"""

import math
import warnings
from collections.abc import Callable
from dataclasses import replace

import numpy as np
from qiskit import QuantumCircuit
from qiskit.primitives import DataBin
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.transpiler import Target

from .._batching import MAX_SHOTS
from .._wire import Json
from ..session import Command
from .conditions import bits_read
from .errors import CannotRun
from .folding import is_entangling, written_out
from .options import SamplerOptions
from .suppression import suppressed
from .sweeps import Points, check_size
from .template import Slots
from .twirling import Twirl, divided, stated_shots


class SamplingPlanner:
    """Serves one run."""

    def __init__(self, options: SamplerOptions, target: Callable[[], Target]) -> None:
        self._options, self._target, twirling = options, target, options.twirling
        twirls = bool(twirling.enable_gates or twirling.enable_measure)
        if not twirls and {twirling.num_randomizations, twirling.shots_per_randomization} != {"auto"}:
            warnings.warn("the options of twirling have no effect without enable_gates or enable_measure", stacklevel=3)
        # In a script, drawing a seed shifts the script's later ones, and a plain run uses none.
        self._random = np.random.default_rng() if twirls else None
        self.default_shots = twirls * stated_shots(twirling) or options.default_shots

    def plan(self, n: int, pub: SamplerPub) -> tuple[Json, list[Command]]:
        circuit, twirling = pub.circuit, self._options.twirling
        plan: Json = {"registers": _registers(circuit), "metadata": {"shots": pub.shots}}
        gates = bool(twirling.enable_gates) and any(map(is_entangling, written_out(circuit.data)))
        flipped = _only_measured(circuit) if twirling.enable_measure else []
        circuit = suppressed(circuit, self._options, gates, self._target)
        every = list(range(pub.size))
        if self._random and (gates or flipped) and pub.shots <= MAX_SHOTS:
            twirls = min(divided(n, pub.shots, twirling)[0], pub.shots)
            shots = math.ceil(pub.shots / twirls)
            check_size(twirls * pub.size)
            plan |= {"twirls": [twirls, shots], "flipped": flipped}
            plan["metadata"]["num_randomizations"] = twirls
            twirl = Twirl(twirls, len(flipped), gates, self._random)

            def twirled(bare: QuantumCircuit, slots: Slots) -> QuantumCircuit:
                return twirl.around_measurements(twirl.around_gates(bare, slots), flipped, slots)

            points = Points(n, circuit, pub.parameter_values, shots)
            commands = points.commands(every, every, twirl, twirled, twirl, flips=twirl.flips())
        else:
            commands = Points(n, circuit, pub.parameter_values, pub.shots).commands(every, every)
        return plan, [replace(each, packed=True) for each in commands] if every else []


def _registers(circuit: QuantumCircuit) -> list[list[object]]:
    for register in circuit.cregs:
        try:
            DataBin(**{register.name: None}, shape=())
        except (TypeError, ValueError) as error:
            raise CannotRun(f"a sampler's result cannot hold a register named {register.name!r}; rename it") from error
    return [[each.name, [circuit.find_bit(bit).index for bit in each]] for each in circuit.cregs]


def _only_measured(circuit: QuantumCircuit) -> list[int]:
    """The bits that nothing but measurements uses. Only these can be inverted, and be put right afterwards."""
    measured = {each.clbits[0] for each in circuit.data if each.name == "measure"}
    measured -= {bit for each in circuit.data for bit in bits_read(each)}
    return [n for n, bit in enumerate(circuit.clbits) if bit in measured]
