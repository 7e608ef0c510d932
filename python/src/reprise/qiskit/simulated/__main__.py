"""Drives the processor for an agent of the reprise command, which talks to it on standard input and output."""

import os
import signal
import sys

import numpy as np
from qiskit import QuantumCircuit

from ... import provider
from ..._wire import Json
from ..agent import BackendDevice
from ..listing import circuit_of
from .backend import SimulatedBackend
from .lattices import LATTICES
from .sampling import sample


class _Processor(BackendDevice):
    backend: SimulatedBackend

    def __init__(self) -> None:
        super().__init__("q0", SimulatedBackend("heavy-hex-156", LATTICES[156]), isolated=True)
        # Its calibration never changes, so a name stands for it beside each result.
        settings = {"backend": self.backend.name, "version": self.backend.backend_version}
        self._status = provider.Status(self.backend._description, settings)

    def check(self) -> provider.Status:
        return self._status

    def _memory(self, command: provider.Command) -> Json:
        """It always has every shot, so a command with too many is split."""
        return {"memory": True}

    def _native(
        self, listing: Json, name: str, in_place: bool = False, command: provider.Command | None = None
    ) -> QuantumCircuit:
        circuit = circuit_of(listing, name)
        return circuit if self.backend.noise.can_run(circuit) else super()._native(listing, name, in_place, command)

    def run(self, command: provider.Command) -> provider.Sampled:
        circuit, _ = self._prepared(command)
        bits = sample(self.backend.noise, circuit, command.shots, np.random.default_rng(command.seed), command.check)
        space = np.full((len(bits), 1), ord(" "), np.uint8)
        registers = [part for each in command.circuit["registers"] or () for part in (bits[:, each] + ord("0"), space)]
        text = np.hstack(registers or [space])[:, -2::-1]
        return provider.Sampled([shot.tobytes().decode() for shot in text])


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The agent says when to stop.
    with os.fdopen(os.dup(1), "wb") as answers:
        os.dup2(2, 1)  # A library may print.
        with provider._serving([_Processor()]) as answer:
            answer(sys.stdin.buffer, answers)


if __name__ == "__main__":
    main()
