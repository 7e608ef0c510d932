"""Seeds the generators that a script leaves unseeded, from its job's seed."""

import inspect
import os
import random
import re
import sys
import threading
from collections.abc import Callable, Container
from types import FrameType
from typing import Any

from . import generators, host
from .generators import seeded
from .hooks import when_imported, wrap
from .strands import MAIN, POOL, Strand, here

# Without a seed, the functions of these modules that match draw from the system, in compiled code.
_COMPILED = {
    "qiskit.circuit.library.quantum_volume": "^quantum_volume$",
    "qiskit.circuit.library.iqp": "^random_iqp$",
    "qiskit.circuit.twirling": "^pauli_twirl_2q_gates$",
    "rustworkx": "random.*_graph$|barabasi_albert_graph$",
}

_globals_name = MAIN
_workers_seeds: set[int] = set()
loading: Strand | None = None
"""Names the seeds of a spawned process while it imports the script, and so has no strand."""


def _seed(*names: object) -> int:
    return int.from_bytes(host.digest(" ".join(map(str, (host.SETTING["seed"], *names))))[:16])


def fresh_seed() -> int:
    """Returns 128 bits. Each module counts its own draws, so that a library's lazy start shifts no other's."""
    frame: FrameType | None = sys._getframe()
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in ("reprise", "random"):
        frame = frame.f_back
    module = frame and frame.f_globals.get("__name__")
    strand = here.strand or (loading if threading.current_thread() is threading.main_thread() else None)
    if strand is None or module == "tempfile":  # Its names must not be guessed.
        return int.from_bytes(os.urandom(16))
    seed = _seed(strand.name, module, strand.next(f"seed {module}"))
    if strand.name.rpartition("/")[2].startswith(POOL):
        _workers_seeds.add(seed)
    return seed


def seed_random(name: str) -> None:
    random.seed(_seed(name, "random"))
    seeded.discard("random")


def _seed_numpy(name: str) -> None:
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed(list(_seed(name, "numpy").to_bytes(16)))
        seeded.discard("numpy")


def globals_name() -> str:
    return _globals_name


def seed_globals(name: str, but: Container[str] = ()) -> None:
    """Seeds the generators behind ``random.random`` and ``numpy.random.random`` from the job's seed."""
    global _globals_name
    _globals_name = name
    if "random" not in but:
        seed_random(name)
    if "numpy" not in but:
        _seed_numpy(name)


def begin_process(name: str) -> None:
    """Is also for each task of a pool's only worker. What the script has seeded goes on as under plain Python."""
    seed_globals(name, but=seeded if host.FORMAT >= 3 else ())


def is_workers_own(generator: Any) -> bool:
    """Says whether a pool's worker has made it without a seed, outside its tasks."""
    seeds = (
        getattr(each, "entropy", getattr(each, generators.SEED, 0)) for _, each in generators.members("", generator)
    )
    return any(isinstance(seed, int) and seed in _workers_seeds for seed in seeds)


def _note_seed(name: str, seed: object) -> None:
    (seeded.discard if seed is None else seeded.add)(name)


def _seed_numpy_as_asked(seed_global: Callable[..., None], seed: object = None) -> None:
    seed_global(seed)
    _note_seed("numpy", seed)


def _change_numpy(numpy_random: Any) -> None:
    numpy_random.bit_generator.randbits = lambda _bits: fresh_seed()
    wrap(numpy_random, "seed", _seed_numpy_as_asked)
    numpy_random.seed.__qualname__ = "seed"  # for pickle
    _seed_numpy(_globals_name)


def _seed_if_unseeded(seed: Callable[..., None], generator: random.Random, a: object = None, version: int = 2) -> None:
    fresh = fresh_seed() if a is None else None
    seed(generator, a if fresh is None else fresh, version)
    if host.FORMAT >= 3:  # They count in the hash of a step's arguments.
        vars(generator).update({generators.SPLITS: 0, generators.SEED: fresh})
    if generator is vars(random)["_inst"]:
        _note_seed("random", a)


def small_seed() -> int:
    return fresh_seed() % (1 << 31)


def with_seed(function: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
    call = inspect.signature(function).bind(*args, **keywords)
    if "seed" in call.signature.parameters and call.arguments.get("seed") is None:
        call.arguments["seed"] = small_seed()
    return function(*call.args, **call.kwargs)


def _change_compiled(module: Any) -> None:
    for name in filter(re.compile(_COMPILED[module.__name__]).search, dir(module)):
        wrap(module, name, with_seed)


def _simulate(run: Callable[..., Any], simulator: Any, *args: Any, **options: Any) -> Any:
    if options.get("seed_simulator") is None and simulator.options.get("seed_simulator") is None:
        options["seed_simulator"] = small_seed()
    return run(simulator, *args, **options)


def _seed_state(set_seed: Callable[..., None], state: Any, value: int | None = None) -> None:
    set_seed(state, small_seed() if value is None else value)


def _begin_state(initialize: Callable[..., Any], state: Any, *args: Any, **keywords: Any) -> Any:
    began = initialize(state, *args, **keywords)
    if "seed_simulator" not in state.configuration():
        state.set_seed()
    return began


def _change_states(module: Any) -> None:
    wrap(module.AerState, "set_seed", _seed_state)
    wrap(module.AerState, "initialize", _begin_state)


def install() -> None:
    wrap(random.Random, "seed", _seed_if_unseeded)
    random.seed = vars(random)["_inst"].seed
    seed_random(MAIN)
    when_imported("numpy.random", _change_numpy)
    when_imported("qiskit_aer.backends.aerbackend", lambda module: wrap(module.AerBackend, "run", _simulate))
    if host.FORMAT >= 3:
        when_imported("qiskit_aer.quantum_info.states.aer_state", _change_states)
    for name in _COMPILED:
        when_imported(name, _change_compiled)
