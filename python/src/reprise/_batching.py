"""Checks a batch's commands, and packs them into the messages that session.star takes."""

import json
import re
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING

from ._inputs import encode_inputs
from ._wire import MAX_PAYLOAD_BYTES, Json, encode_json
from .errors import ApiError

if TYPE_CHECKING:
    from .session import Command

MAX_SHOTS = 1_000_000
_MESSAGE_BYTES = 512 << 10
_MAX_BATCH_BYTES = 64 << 20
# The rest of a message is for what goes around a command, or around its label in a reply.
_MAX_COMMAND_BYTES = MAX_PAYLOAD_BYTES - (64 << 10)
# As REQUEST_BYTES in session.star.
_REQUEST_BYTES = 1024


def encode_command(command: "Command", default_shots: int, stream: bool = False) -> Json:
    """Checks here whatever would be a run-time error in the session's program, and so end it."""
    shots = default_shots if command.shots is None else command.shots
    if shots != int(shots) or not 1 <= shots <= MAX_SHOTS:
        raise ValueError(f"shots is {shots}; give a whole number from 1 to {MAX_SHOTS:,}")
    if not isinstance(command.program, str | Mapping):
        kind = type(command.program).__name__
        raise TypeError(f"a program is OpenQASM text or a dict, not a {kind}; reprise.qiskit runs Qiskit's circuits")
    inputs, rows = encode_inputs(command.inputs)
    encoded = {
        "program": command.program if isinstance(command.program, str) else dict(command.program),
        "inputs": None,
        "shots": int(shots),
        "label": command.label,
    }
    if rows or command.packed:
        if not isinstance(command.program, str):
            raise ValueError("only circuits can be swept or packed; submit an analog program for each point")
        encoded |= {"rows": rows or 1, "packed": bool(command.packed or stream)}
    # A generator may change its lists and dicts for the next command. The inputs are a copy already.
    snapshot: Json = json.loads(encode_json(encoded))
    return snapshot | {"inputs": inputs}


def _size(command: Json) -> int:
    """Its most bytes as the session writes them. That escapes DEL, and gives floats from a million on an exponent."""
    text = encode_json(command).encode()
    return len(text) + 5 * text.count(b"\x7f") + 4 * len(re.findall(rb"\.(?<=\d{7}\.)", text))


def to_messages(commands: list[Json], rules: Json) -> list[Json]:
    sizes = [_size(command) for command in commands]
    if sum(sizes) > _MAX_BATCH_BYTES:
        raise ValueError(f"a batch of {sum(sizes)} bytes is over the limit of {_MAX_BATCH_BYTES}; split it")
    if max(sizes) > _MAX_COMMAND_BYTES:
        raise ValueError(f"a command of {max(sizes)} bytes is over the limit of {_MAX_COMMAND_BYTES}")
    messages: list[Json] = []
    later = 0
    for first, end in reversed(list(_spans(sizes))):
        messages.append({"commands": commands[first:end], "first": first, "total": len(sizes), "later": later, **rules})
        later += _REQUEST_BYTES + sum(sizes[first:end]) + end - first
    return messages[::-1]


def check_sizes(messages: list[Json], session: int, room: int | None) -> None:
    """A running command is in memory three times, so it may take two thirds of the queue's room."""
    most = (3 * _MAX_COMMAND_BYTES if room is None else room) * 2 // 3
    for message in messages:  # A large command has a message to itself.
        if (size := _size(message["commands"][0])) > most:
            limit = f"a command of {size:,} bytes is over the {most:,} that session {session} can run"
            raise ApiError("resource_exhausted", f"{limit}; open the session with more memory_mib")


def _spans(sizes: list[int]) -> Iterator[tuple[int, int]]:
    first = size = 0
    for end, next_size in enumerate([*sizes, _MESSAGE_BYTES + 1]):
        if end > first and size + next_size > _MESSAGE_BYTES:
            yield first, end
            first, size = end, 0
        size += next_size
