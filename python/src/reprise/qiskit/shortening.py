"""Shortens a long twirled circuit's text, by defining a gate for each way in which Paulis stand around another."""

import re
from dataclasses import replace

from .._script import edition
from ..session import Command

# Edition 0 sent whatever fitted a command as it was.
_LONGEST = (4 << 20) - (64 << 10) if edition.is_before(1) else 256 << 10

_TURN = r"U\((?:e0\d+|0| \+ |, )+\) [^;\n]+;\n"
_TWIRLED = re.compile(
    rf"^((?:{_TURN}){{1,2}})(?!barrier )(\w+)(?:\((.+)\))? (\S+), ([^;\s]+);\n((?:{_TURN}){{0,2}})", re.M
)
_INPUT, _QUBIT = re.compile(r"e0\d+"), re.compile(r"\) ([^;\n]+);")


def shortened(command: Command) -> Command:
    """A device runs the same instructions."""
    if len(text := str(command.program)) <= _LONGEST:
        return command
    defined: dict[str, str] = {}

    def call(found: re.Match[str]) -> str:
        before, gate, angles, *pair, after = found.groups()
        qubits = {each: f"k{n}" for n, each in enumerate(dict.fromkeys([*pair, *_QUBIT.findall(before + after)]))}
        inputs = {each: f"p{n}" for n, each in enumerate(dict.fromkeys(_INPUT.findall(before + after)))}
        if not inputs or "(" in (angles or ""):
            return found[0]
        given = [*inputs, *(angles.split(", ") if angles else ())]
        formal = [f"p{n}" for n in range(len(given))]
        before, after = (
            _QUBIT.sub(lambda it: f") {qubits[it[1]]};", _INPUT.sub(lambda it: inputs[it[0]], each))
            for each in (before, after)
        )
        own = f"({', '.join(formal[len(inputs) :])})" if angles else ""
        body = f"({', '.join(formal)}) {', '.join(qubits.values())} {{\n{before}{gate}{own} k0, k1;\n{after}}}\n"
        definition = "" if body in defined else f"gate t{len(defined)}_{body}"
        name = defined.setdefault(body, f"t{len(defined)}_")
        return f"{definition}{name}({','.join(given)}) {','.join(qubits)};\n"

    return replace(command, program=_TWIRLED.sub(call, text))
