"""Walks all that a call can reach: its arguments, the script's code that it uses, and that code's variables."""

import dis
import functools
import gc
import hashlib
import importlib.util
import inspect
import io
import marshal
import os
import re
import sys
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any

from . import generators, host, printed
from .contents import contents, portable, symbols
from .fingerprints import is_instance, is_own_module

ARGUMENT, _CODE = "argument ", "code"

_PLAIN = frozenset({type(None), bool, int, float, complex})
_CACHE = type(functools.cache(len))
_CODE_TYPES = (FunctionType, type, ModuleType, property, classmethod, staticmethod)
# With these, code reaches variables that it does not name.
_UNBOUNDED = {
    ("globals",),
    ("eval",),
    ("exec",),
    ("import_module",),
    ("importlib", "import_module"),
    ("__import__",),
    ("sys", "modules"),
}
_UNBOUNDED_WORDS = {"__subclasses__", "__globals__", "__closure__", "f_globals", "f_locals", "get_objects", "getmodule"}
_MAX_SEARCHED = 1000
_CLOCK = re.compile(r"(time\.)?(time|perf_counter|monotonic|process_time)(_ns)?|datetime\.now")
_GLOBAL_OPS = ("LOAD_GLOBAL", "LOAD_NAME", "STORE_GLOBAL", "DELETE_GLOBAL")


class Reach:
    """Is equal in two processes only if a call would do the same in both, but for what it reads outside Python."""

    def __init__(
        self,
        function: Any,
        args: Sequence[Any] = (),
        keywords: Mapping[str, Any] | None = None,
        *,
        for_pool: bool = False,
    ) -> None:
        """``for_pool`` only finds the generators that tasks share. It passes over large data, and cached constants."""
        self._for_pool = for_pool
        self.again = functools.partial(Reach, function, args, keywords)
        self.parts: dict[str, str] = {}
        """Has a hash of the code, and of each argument and variable. A generator's state is no part of it."""
        self.values: dict[str, Any] = {}
        self.owners: dict[str, tuple[Any, str]] = {}
        """Has the scope, cell or class of each part that is a variable, and its name there."""
        self.shared: set[int] = set()
        """Has the ids of the objects that were met more than once."""
        self.generators: dict[str, Any] = {}
        """Each key begins with that of the part in which it was met."""
        self.symbols: dict[Any, str] = {}
        """Has a key for each of Qiskit's parameters, whose own ids are random."""
        self.caches: dict[str, str] = {}
        """Has a hash of what each of the script's caches holds."""
        self.positions: dict[str, object] = {}
        """Says how far its open files are written."""
        self.borrowed: dict[str, Any] = {}
        """Has the libraries' variables that the code names."""
        self.databases: list[str] = []
        """Has the files of its connections to SQLite."""
        self.words: set[str] = set()
        """The names and texts in the code."""
        self.codes: list[CodeType] = []
        """That of the script's own functions."""
        self.hidden = ""
        """Names something that could be seen only in part, if there is any."""
        given = (*enumerate(args, 1), *(keywords or {}).items())
        self._pending: deque[tuple[str, Any, tuple[Any, str] | None]] = deque()
        self._pending += ((f"{ARGUMENT}{name}", each, None) for name, each in given)
        self._pending.append((_CODE if type(function) is FunctionType else "self", function, None))
        self._variables: set[tuple[int, str]] = set()
        self._used: set[tuple[int, str]] = set()
        self._seen: dict[int, tuple[bytes, Any]] = {}
        while self._pending:
            self._part, value, owner = self._pending.popleft()
            if self._part != _CODE:
                self._part += f" {len(self.parts)}" if self._part in self.parts else ""
                self.values[self._part] = value
                self.owners |= {self._part: owner} if owner else {}
            self._met = 0
            self.parts[self._part] = _hash(self.parts.get(self._part, "").encode(), self._walk(value)).hex()[:20]
        self._seen.clear()
        self.printed = {part for part, (owner, name) in self.owners.items() if (id(owner), name) not in self._used}
        """Has the parts that the call only prints."""
        if self.words & {"stdout", "redirect_stdout", "redirect_stderr"}:
            self.printed.clear()

    def _variable(self, owner: object, owner_name: str, name: str, value: Any, *, is_used: bool = True) -> None:
        if is_used:
            self._used.add((id(owner), name))
        if (id(owner), name) not in self._variables:
            self._variables.add((id(owner), name))
            part = _CODE if issubclass(type(value), _CODE_TYPES) else f"{owner_name}.{name}"
            self._pending.append((part, value, None if isinstance(owner, FunctionType) else (owner, name)))

    def _walk(self, value: Any) -> bytes:
        kind = type(value)
        if kind in _PLAIN or kind is str:
            return marshal.dumps(portable(value) if kind is str else value, 2)
        if id(value) in self._seen:
            self.shared.add(id(value))
        else:
            self._seen[id(value)] = b"within %d" % self._met, value  # The value is kept, so that no other gets its id.
            self._met += 1
            try:
                self._seen[id(value)] = _hash(kind.__qualname__.encode(), *self._pieces(value)), value
            except Exception:  # It is too deep, cannot be pickled, or is being changed by another thread.
                self.hidden = self.hidden or f"a {kind.__qualname__}"
        return self._seen[id(value)][0]

    def _pieces(self, value: Any) -> list[Any]:
        kind, numpy = type(value), sys.modules.get("numpy")
        if self._for_pool and _is_bulk(value):
            return []
        if kind in (list, tuple):
            is_plain = _PLAIN.issuperset(map(type, value))
            return [marshal.dumps(value, 2)] if is_plain else list(map(self._walk, value))
        if kind is dict:
            return [self._walk(list(value)), self._walk(list(value.values()))]
        if kind in (set, frozenset):
            return self._unordered(value)
        if kind in (bytes, bytearray):
            return [value]
        if numpy and (kind in (numpy.ndarray, numpy.memmap) or issubclass(kind, numpy.number)):
            shape = f"{value.dtype.descr} {value.shape}".encode()
            if value.dtype.hasobject or not value.nbytes:
                return [shape, self._walk(value.tolist())]
            return [shape, _hash_array(numpy, value)]
        if kind is FunctionType:
            return [self._walk(self._function(value))]
        if kind is _CACHE:
            return [self._walk(self._cache(value))]
        if issubclass(kind, ModuleType):
            return [self._walk(self._module(value))]
        if issubclass(kind, type):
            return [self._walk(self._class(value))]
        if isinstance(value, io.IOBase):
            self._file(value)
        elif is_instance(value, "sqlite3", "Connection", "Cursor"):
            return [self._walk(self._database(value))]
        for symbol in symbols(value):
            self.symbols.setdefault(symbol, f"parameter {len(self.symbols)}")
        return [self._walk(kind), self._walk(self._generator(value) or contents(value))]

    def _file(self, file: Any) -> None:
        if file.closed or not file.writable() or not file.seekable():
            return
        file.flush()
        if "a" not in getattr(file, "mode", "") or not isinstance(file.name, str):
            self.positions[self._part] = self.positions.get(self._part), file.tell()

    def _database(self, value: Any) -> object:
        """What a connection has committed is in its file, unless that has a write-ahead log."""
        if is_instance(value, "sqlite3", "Cursor"):
            if value.description:
                raise ValueError("it may have rows left")
            return value.connection
        (cursor := value.cursor()).row_factory = None
        paths = [os.fsdecode(path) for _, _, path in cursor.execute("pragma database_list")]
        if not all(paths):
            raise ValueError("it has tables in memory")
        self.databases += paths
        if value.in_transaction or cursor.execute("pragma journal_mode").fetchone() == ("wal",):
            self.positions[self._part] = self.positions.get(self._part), value.total_changes
        return paths

    def _unordered(self, values: Any) -> list[bytes]:
        """The order of a set of objects follows their addresses, and so cannot name their generators."""
        known, found = len(self.generators), sorted(map(self._walk, values))
        if len(self.generators) > known and len(values) > 1:
            self.hidden = self.hidden or "a set with generators"
        return found

    def _generator(self, value: Any) -> list[Any]:
        if not generators.is_generator(value):
            return []
        key = f"{self._part}#{self._met}"
        self.generators.update(generators.members(key, value))
        own = vars(value) if is_own_module(type(value).__module__) else {}
        fields = [each for each in own.items() if each[0] not in ("gauss_next", generators.SPLITS, generators.SEED)]
        return [key, getattr(value, "pool", None), fields]

    def _cache(self, cached: Any) -> Any:
        """What it holds follows from its function, unless that is a generator or has been changed."""
        function, known, outer = cached.__wrapped__, len(self.generators), (self._part, self._met)
        self._part, self._met = f"{function.__qualname__} {known}", 0
        hashes = []
        for held in gc.get_referents(cached):
            is_index = type(held) is dict and type(next(iter(held.values()), None)).__name__ == "_lru_list_elem"
            if held is not vars(cached) and held is not function and not is_index:
                hashes.append(self._walk(held))
        if is_own_module(cached.__module__):
            name = f"the cache of {function.__qualname__}"
            self.caches[name] = _hash(self.caches.get(name, "").encode(), *sorted(hashes)).hex()[:20]
        self._part, self._met = outer
        if len(self.generators) > known and cached.cache_info().maxsize and cached.cache_info().currsize > 1:
            self.hidden = self.hidden or "a cache of generators"  # Each use changes their order.
        return function if not self._for_pool or inspect.signature(function).parameters else None

    def _module(self, module: ModuleType) -> str:
        if is_own_module(module.__name__):
            for name, value in vars(module).copy().items():
                if not name.startswith("__"):
                    self._variable(vars(module), module.__name__, name, value)
        return module.__name__

    def _class(self, kind: type) -> list[Any]:
        if not is_own_module(kind.__module__):
            return [kind.__module__, kind.__qualname__]
        for name, value in vars(kind).copy().items():
            if callable(value) or not name.startswith(("__", "_abc_")):
                self._variable(kind, kind.__qualname__, name, value)
        return [kind.__qualname__, kind.__bases__]

    def _function(self, function: FunctionType) -> list[Any]:
        code, scope = function.__code__, function.__globals__
        found: list[Any] = [function.__module__, function.__qualname__]
        is_own = host.is_own(code.co_filename) or code.co_filename.startswith(("<string", "<lambdify"))
        if not is_own and "<locals>" not in function.__qualname__ and _is_exported(function):
            return found
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # It has no value yet.
                if not is_own or name not in _read(code).starts:
                    is_used = not is_own or name in _read(code).used
                    self._variable(cell, code.co_name, name, cell.cell_contents, is_used=is_used)
        found += [function.__defaults__, function.__kwdefaults__]
        if not is_own:
            return found
        if vars(function):
            self._variable(function, code.co_name, "__dict__", vars(function))
        reading = _read(code)
        self.words |= reading.words
        self.codes.append(code)
        if unbounded := reading.words & _UNBOUNDED_WORDS:
            self.hidden = self.hidden or f"what {min(unbounded)} gives"
        for chain in reading.chains:
            self._follow(scope, chain, is_used=chain[0] in reading.used)
        for name in reading.imports:
            self._imported(name, scope, reading.words)
        return [*found, reading.digest]

    def _follow(self, scope: dict[str, Any], chain: tuple[str, ...], *, is_used: bool) -> None:
        """Takes the variable that is meant by a name such as ``lab.settings.scale.real``."""
        if chain[:2] in _UNBOUNDED:
            self.hidden = self.hidden or f"what {'.'.join(chain[:2])} gives"
        for n, name in enumerate(chain, 1):
            if name not in scope:
                return
            value, owner = scope[name], str(scope.get("__name__"))
            if type(value) is ModuleType and n < len(chain):
                scope = vars(value)
                continue
            if n == 1 or is_own_module(owner):
                self._variable(scope, owner, name, value, is_used=is_used)
            else:
                self.borrowed[f"{owner}.{name}"] = value
            return

    def _imported(self, name: str, scope: dict[str, Any], words: set[str]) -> None:
        """Takes what a function may use of a module that it imports itself."""
        name = importlib.util.resolve_name(name, scope.get("__package__"))
        if is_own_module(name):
            variables = vars(sys.modules[name])
            for word in sorted(words & variables.keys()):
                self._variable(variables, name, word, variables[word])


def _is_bulk(value: Any) -> bool:
    kind = type(value)
    if kind.__module__ == "numpy" and kind.__name__ in ("ndarray", "memmap"):
        return bool(value.size > _MAX_SEARCHED or not value.dtype.hasobject)
    return (
        issubclass(kind, list | tuple | dict | set | frozenset | deque | bytes | bytearray)
        and len(value) > _MAX_SEARCHED
    )


def _hash_array(numpy: Any, array: Any) -> bytes:
    """Copies at most a small piece at a time."""
    is_turned = array.flags.f_contiguous and not array.flags.c_contiguous
    whole = hashlib.sha256(bytes([is_turned]))
    for piece in numpy.nditer(
        array.T if is_turned else array, ["external_loop", "buffered"], order="C", buffersize=1 << 16
    ):
        whole.update(numpy.ascontiguousarray(piece).view("u1"))
    return whole.digest()


def _is_exported(function: FunctionType) -> bool:
    """Says whether a library's function is known by its name, as a wrapper of another's is not."""
    found: Any = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return getattr(found, "__func__", found) is function and not is_own_module(function.__module__)


def _hash(*pieces: Any) -> bytes:
    whole = hashlib.sha256(b"%d %d " % (len(pieces), len(pieces[0])))
    for piece in pieces:
        whole.update(piece)
    return whole.digest()


class _Reading:
    """What a function's code names, with that of the functions in it."""

    def __init__(self, code: CodeType) -> None:
        self.words: set[str] = set()
        self.chains: list[tuple[str, ...]] = []
        """Has each global name with the attributes that follow it."""
        self.imports: list[str] = []
        self.used: set[str] = set()
        """Has the names with which it does more than print."""
        self._mentions: dict[str, set[bool]] = {}
        self.digest = self._take(code)
        self.starts = {name for name, each in self._mentions.items() if each == {True}}
        """Has the variables that it only subtracts from the clock. That does not repeat, whatever they are."""

    def _take(self, code: CodeType) -> bytes:
        steps, in_chain = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"], False
        self.words |= {each.argval for each in steps if isinstance(each.argval, str)}
        for n, each in enumerate(steps):
            where = (each.positions.lineno, each.positions.col_offset) if each.positions else ()
            if isinstance(each.argval, str) and (each.argval, *where) not in printed.mentions(code.co_filename):
                self.used.add(each.argval)
            if each.opname.endswith("_DEREF"):
                self._mentions.setdefault(each.argval, set()).add(_is_start(steps, n))
            if each.opname == "LOAD_GLOBAL" and _is_start(steps, n):
                in_chain = False
            elif in_chain and each.opname in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR", "DELETE_ATTR"):
                self.chains[-1] += (each.argval,)
            elif in_chain := each.opname in _GLOBAL_OPS:
                self.chains.append((each.argval,))
            elif each.opname == "IMPORT_NAME":
                self.imports.append("." * steps[n - 2].argval + each.argval)
        constants = (
            self._take(each) if isinstance(each, CodeType) else ascii(each).encode() for each in code.co_consts
        )
        return _hash(code.co_code, ascii(code.co_names).encode(), *constants)


def _is_start(steps: list[dis.Instruction], n: int) -> bool:
    """Says whether a variable is read as in ``time.time() - START``."""
    if not steps[n].opname.startswith("LOAD") or (steps[n - 1].opname, steps[n - 1].arg) != ("CALL", 0):
        return False
    loads = [each for each in steps[max(n - 5, 0) : n - 1] if each.opname not in ("PUSH_NULL", "PRECALL")]
    if not loads or (steps[n + 1].opname, steps[n + 1].argrepr) != ("BINARY_OP", "-"):
        return False
    is_global = loads[-1].opname == "LOAD_GLOBAL"
    return bool(_CLOCK.fullmatch(".".join(str(each.argval) for each in loads[-1 if is_global else -2 :])))


_read = functools.lru_cache(4096)(_Reading)
