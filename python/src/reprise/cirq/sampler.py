"""The sampler and its results."""

import operator
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from numbers import Integral
from typing import Any, Unpack

import cirq
import numpy as np
from numpy.typing import NDArray

from .._batching import MAX_SHOTS
from .._wire import Json, Seconds, seconds_of
from ..client import Client, SessionOptions, connect
from ..errors import DeviceError
from ..outcomes import Outcome
from ..packed import PackedShots
from ..queueing import split_options
from ..session import Batch, Command, Session
from .sweeps import commands_of


class Result(cirq.ResultDict):
    """Also has the id of its ``batch``, and the ``outcome`` that says where it was made, unless it has no shots."""

    batch: str | None = None
    outcome: Outcome | None = None

    @classmethod
    def _json_namespace_(cls) -> str:
        """Lets ``cirq.read_json`` read it as one of Cirq's own."""
        return ""


class Sampler(cirq.Sampler):
    """Runs Cirq's circuits on one quantum device, on any that is wide enough, or in a session or booking.

    ``qubits`` gives the device's number for each of Cirq's qubits; without it, the device places them.
    The other arguments are those of ``reprise.qiskit.get_backend``.
    """

    def __init__(
        self,
        device: str | Session = "quantum",
        *,
        client: Client | None = None,
        seconds: Seconds = 60,
        # As for Client.session, which says when to set it (journal/sessions-keep-their-device.md).
        move: bool = False,
        qubits: Mapping[cirq.Qid, int] | None = None,
        **options: Unpack[SessionOptions],
    ) -> None:
        if isinstance(device, Session):
            if options or move:
                raise TypeError(f"{min(options, default='move')} belongs to the session's job; give it when you book")
            client = Client(device._transport)
        self.client = client or connect()
        self._device, self._seconds, self._move, self._options = device, seconds, move, options
        self._qubits = None if qubits is None else {qubit: operator.index(n) for qubit, n in qubits.items()}
        if qubits and (len(set(qubits.values())) < len(qubits) or min(qubits.values()) < 0):
            raise ValueError("qubits must give each qubit a number of its own, from 0 on")

    def run_sweep(self, program: cirq.AbstractCircuit, params: cirq.Sweepable, repetitions: int = 1) -> list[Result]:
        """Runs all points as one command."""
        return self._run([program], [params], repetitions)[0]

    def _run(
        self,
        programs: Sequence[cirq.AbstractCircuit],
        params_list: Sequence[cirq.Sweepable] | None = None,
        repetitions: int | Sequence[int] = 1,
    ) -> list[list[Result]]:
        """Runs all circuits as one batch. Raises DeviceError if any fails."""
        repetitions = int(repetitions) if isinstance(repetitions, Integral) else repetitions
        sweeps, repetitions = self._normalize_batch_args(programs, params_list, repetitions)
        points = [list(cirq.to_resolvers(each)) for each in sweeps]
        results: dict[int, list[Result]] = defaultdict(list)
        commands = []
        for n, (program, shots) in enumerate(zip(programs, map(operator.index, repetitions), strict=True)):
            if not 0 <= shots <= MAX_SHOTS:
                raise ValueError(f"repetitions is {shots}; give a whole number from 0 to {MAX_SHOTS:,}")
            for each in commands_of(program, points[n], self._qubits):
                if shots:
                    commands.append(replace(each, shots=shots, label=each.label | {"circuit": [n, len(programs)]}))
                else:
                    results[n] += [_result(np.zeros((0, 0), np.uint8), each.label, {}) for _ in each.label["params"]]
        if commands:
            results |= _results(self._submit(commands, max(map(self._width, programs))), None, False)[0]
        for n, its in enumerate(points):
            for result, point in zip(results[n], its, strict=True):
                result._params = point
        return [results[n] for n in range(len(programs))]

    run_batch = _run

    async def run_batch_async(self, *args: Any, **keywords: Any) -> list[list[Result]]:
        return self._run(*args, **keywords)

    def _width(self, program: cirq.AbstractCircuit) -> int:
        if self._qubits is None:
            return len(program.all_qubits())
        return max((self._qubits.get(qubit, 0) + 1 for qubit in program.all_qubits()), default=0)

    def _submit(self, commands: list[Command], width: int) -> Batch:
        rules: Json = {"stream": True, "counts_only": True}
        if isinstance(self._device, Session):
            return self._device._submit(commands, 1, rules)
        devices = {each.name: each for each in self.client.devices() if each.domain == "quantum"}
        if self._device == "quantum":
            rules["needs"] = {"qubits": width, "gates": []}
            rules["unfit"] = [name for name, each in devices.items() if each.size < width]
        elif self._device not in devices:
            raise ValueError(f"there is no quantum device {self._device!r}; Client.devices() lists them")
        queue = split_options(self._options)[0]
        suited = [
            name for name, each in devices.items() if each.has(queue["needs"]) and name not in rules.get("unfit", ())
        ]
        if booking := self.client._bookings.in_the_way(self._device, suited, self._seconds, self._options):
            if tags := self._options.get("tags"):
                booking.job.tag(tags)
            rules |= {"then": seconds_of(self._seconds), "queue": queue}
            return booking._submit(commands, 1, rules | ({"device": self._device} if self._device in devices else {}))
        session = self.client.session(self._device, self._seconds, expire=60, move=self._move, **self._options)
        return session._submit_alone(commands, 1, rules)

    def retrieve(self, batch: str, timeout: Seconds | None = None, *, partial: bool = False) -> list[list[Result]]:
        """Returns what ``run_batch`` did, from any process, by a result's ``batch``.

        With ``partial``, a circuit that failed raises nothing, and has the results of the points before its failure.
        """
        results, circuits = _results(self.client.batch(batch), timeout, partial)
        return [results[n] for n in range(circuits)]


def _results(batch: Batch, timeout: Seconds | None, partial: bool) -> tuple[dict[int, list[Result]], int]:
    """Returns those of each circuit, and how many circuits there were."""
    results, errors = defaultdict(list), dict[int, str]()
    for outcome in batch.result(timeout):
        if not isinstance(label := outcome.label, dict) or "measurements" not in label:
            raise ValueError(f"batch {batch.id} is not a Cirq sampler's")
        n, circuits = label["circuit"]
        for row, params in zip(outcome.rows, label["params"], strict=outcome.ok):
            if not isinstance(row.shots, PackedShots):
                errors.setdefault(n, f"device_error: {row.device} gave no single shots, which Cirq needs")
            elif n not in errors:
                result = _result(row.shots._array(), label, params)
                result.batch, result.outcome = batch.id, row
                results[n].append(result)
        if outcome.error is not None:
            errors.setdefault(n, outcome.error)
        if errors and not partial:
            rest = f"Sampler.retrieve({batch.id!r}, partial=True) has what finished"
            raise DeviceError(f"circuit {n} of batch {batch.id} failed ({rest})", errors[n])
    return results, circuits


def _result(printed: NDArray[np.uint8], label: Json, params: Json) -> Result:
    """A device puts the first register rightmost. A provider's may leave out zeros on the left."""
    if (missing := sum(len(inverted) for _, inverted in label["measurements"]) - printed.shape[1]) > 0:
        printed = np.pad(printed, [(0, 0), (missing, 0)])
    end, records = printed.shape[1], defaultdict(list)
    for key, inverted in label["measurements"]:
        records[key].append(printed[:, end - len(inverted) : end].view(np.int8) ^ np.array(inverted, np.int8))
        end -= len(inverted)
    stacked = {key: np.stack(each, axis=1) for key, each in records.items()}
    return Result(params=cirq.ParamResolver(params), records=stacked)
