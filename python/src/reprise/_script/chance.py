"""Seeds the generators that a script leaves unseeded, from its job's seed."""

import inspect
import os
import random
import re
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from . import host
from .hooks import when_imported, wrap
from .strands import MAIN, here

# Without a seed, the functions of these modules that match draw from the system, in compiled code.
_COMPILED = {
    "qiskit.circuit.library.quantum_volume": "^quantum_volume$",
    "qiskit.circuit.library.iqp": "^random_iqp$",
    "qiskit.circuit.twirling": "^pauli_twirl_2q_gates$",
    "rustworkx": "random.*_graph$|barabasi_albert_graph$",
}

_globals_name = MAIN


def _seed(*names: object) -> int:
    return int.from_bytes(host.digest(" ".join(map(str, (host.SETTING["seed"], *names))))[:16])


def fresh_seed() -> int:
    """Returns 128 bits. Each module counts its own draws, so that a library's lazy start shifts no other's."""
    frame: FrameType | None = sys._getframe()
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in ("reprise", "random"):
        frame = frame.f_back
    module = frame and frame.f_globals.get("__name__")
    if here.strand is None or module == "tempfile":  # Its names must not be guessed.
        return int.from_bytes(os.urandom(16))
    return _seed(here.strand.name, module, here.strand.next(f"seed {module}"))


def seed_random(name: str) -> None:
    random.seed(_seed(name, "random"))


def globals_name() -> str:
    return _globals_name


def seed_globals(name: str) -> None:
    """Seeds the generators behind ``random.random`` and ``numpy.random.random``, for a process or its next task."""
    global _globals_name
    _globals_name = name
    seed_random(name)
    if numpy_random := sys.modules.get("numpy.random"):
        _seed_numpy(numpy_random)


def _seed_numpy(numpy_random: Any) -> None:
    numpy_random.seed(list(_seed(_globals_name, "numpy").to_bytes(16)))


def _change_numpy(numpy_random: Any) -> None:
    numpy_random.bit_generator.randbits = lambda _bits: fresh_seed()
    _seed_numpy(numpy_random)


def _seed_if_unseeded(seed: Callable[..., None], generator: random.Random, a: object = None, version: int = 2) -> None:
    seed(generator, fresh_seed() if a is None else a, version)


def small_seed() -> int:
    return fresh_seed() % (1 << 31)


def _with_seed(function: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
    call = inspect.signature(function).bind(*args, **keywords)
    if "seed" in call.signature.parameters and call.arguments.get("seed") is None:
        call.arguments["seed"] = small_seed()
    return function(*call.args, **call.kwargs)


def _change_compiled(module: Any) -> None:
    for name in filter(re.compile(_COMPILED[module.__name__]).search, dir(module)):
        wrap(module, name, _with_seed)


def _simulate(run: Callable[..., Any], simulator: Any, *args: Any, **options: Any) -> Any:
    if options.get("seed_simulator") is None and simulator.options.get("seed_simulator") is None:
        options["seed_simulator"] = small_seed()
    return run(simulator, *args, **options)


def install() -> None:
    wrap(random.Random, "seed", _seed_if_unseeded)
    random.seed = vars(random)["_inst"].seed
    seed_random(MAIN)
    when_imported("numpy.random", _change_numpy)
    when_imported("qiskit_aer.backends.aerbackend", lambda module: wrap(module.AerBackend, "run", _simulate))
    for name in _COMPILED:
        when_imported(name, _change_compiled)
