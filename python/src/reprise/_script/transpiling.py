"""Makes Qiskit's transpiler give one circuit for one seed, and gives it a seed."""

import inspect
import sys
from collections.abc import Callable
from typing import Any

from . import counters, host
from .chance import small_seed, with_seed
from .hooks import when_imported, wrap

# In the order in which they are preferred for synthesis.
_ENTANGLERS = ("cx", "cz", "ecr", "iswap", "rzz", "rxx", "ryy", "rzx", "cp", "crx", "cry", "crz", "cy", "ch", "dcx")


def _without_ties(target: Any) -> Any:
    """Returns a target with one two-qubit gate on each pair. Qiskit breaks ties between them by Rust's hash order."""
    if target is None or sum(name in target for name in _ENTANGLERS) < 2:
        return target
    narrow = sys.modules["qiskit.transpiler"].Target(num_qubits=target.num_qubits)
    taken: set[frozenset[int]] = set()  # The empty set stands for every pair.
    for name in sorted(target.operation_names, key=lambda name: ((*_ENTANGLERS, name).index(name), name)):
        operation, placed = target.operation_from_name(name), dict(target[name])
        if isinstance(operation, type):
            narrow.add_instruction(operation, name=name)
            continue
        if operation.num_qubits == 2:
            placed = {pair: each for pair, each in placed.items() if not {frozenset(), frozenset(pair or ())} & taken}
            taken |= {frozenset(pair or ()) for pair in placed}
        if placed:
            narrow.add_instruction(operation, placed, name=name)
    return narrow


def _narrow(make: Callable[..., None], synthesis: Any, *args: Any, **keywords: Any) -> None:
    make(synthesis, *args, **keywords)
    synthesis._target = _without_ties(synthesis._target)


def _seed(make: Callable[..., None], config: Any, *args: Any, **keywords: Any) -> None:
    make(config, *args, **keywords)
    if config.seed_transpiler is None:
        config.seed_transpiler = small_seed()


def _change(qiskit: Any) -> None:
    if host.FORMAT >= 3:
        counters.install()
    wrap(qiskit.transpiler.PassManagerConfig, "__init__", _seed)
    if synthesis := getattr(qiskit.transpiler.passes, "TwoQubitPeepholeOptimization", None):
        wrap(synthesis, "__init__", _narrow)
    wrap(qiskit.transpiler.passes.UnitarySynthesis, "__init__", _narrow)
    for each in vars(qiskit.transpiler.passes).values() if host.FORMAT >= 3 else ():
        has_own = isinstance(each, type) and "__init__" in vars(each)
        if has_own and "seed" in inspect.signature(each.__init__).parameters:
            wrap(each, "__init__", with_seed)


def install() -> None:
    when_imported("qiskit", _change)
