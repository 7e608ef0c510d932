"""Providers that the tests start as processes: python providers.py KIND NODE CLUSTER FOLDER.

Their devices log each run to FOLDER/runs, wait while FOLDER/hold exists, and are broken while FOLDER/broken does.
The first run that finds FOLDER/pause renames it to paused-PID, and stops its process.
One that finds FOLDER/fork leaves a child, as a pool of processes would, for as long as that file exists.
"""

import ctypes
import fcntl
import math
import os
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread
from types import SimpleNamespace

from reprise import provider

kind, node, cluster, folder = *sys.argv[1:4], Path(sys.argv[4])
late, bystanders = [], []


def count(name):
    with (folder / "runs").open("a") as runs:
        print(name, file=runs)
    if (folder / "fork").exists() and not os.fork():
        while (folder / "fork").exists():
            time.sleep(0.05)
        os._exit(0)
    if (folder / "pause").exists():
        (folder / "pause").rename(folder / f"paused-{os.getpid()}")
        signal.raise_signal(signal.SIGSTOP)
    while (folder / "hold").exists():
        time.sleep(0.005)


class Wandering(provider.Device):
    """Takes each shot under another bias than the last, which is its bit."""

    bias, checks = 0, 0

    def run(self, command):
        for n in range(command.shots):
            self.bias, seen = n % 2, self.checks
            while n and self.checks < seen + 2:
                time.sleep(0.02)
            command.shot(bits=str(self.bias))

    def check(self):
        self.checks += 1
        return provider.Status(settings={"bias": self.bias})


class Dial(provider.Device):
    def run(self, command):
        count(command.id)
        if "wait" in command.program:
            command.abandoned.wait()
        if "seconds" in command.program:
            command.check(command.program["seconds"] * 10)
        if "pause" in command.program:
            command.check()
            signal.raise_signal(signal.SIGSTOP)
            count("late" if time.time() > command.deadline else "in time")
        if "lock" in command.program:
            ctypes.PyDLL(None).usleep(int(command.program["lock"] * 1e6))
        if "bystander" in command.program and not bystanders:
            bystanders.append(Thread(target=ctypes.PyDLL(None).usleep, args=[int(command.program["bystander"] * 1e6)]))
            bystanders[0].start()
            bystanders[0].join()
        if "late" in command.program:
            late.append(command)
        for earlier in late[:-1]:
            earlier.shot(phases=[0])
        if "nan" in command.program:
            return float("nan")
        for n in range(command.shots):
            command.shot(phases=[n * command.program["step"]])
        return {"phases": [command.program["step"]]}

    def check(self):
        if (folder / "broken").exists():
            raise OSError("the laser is off")
        return provider.Status(provider.DeviceTarget(shot_seconds=0.01), {"laser": "on"})


class Scripted(provider.Device):
    """An analog program says how its shots are reported, and what is returned: so much for each shot, and once."""

    def run(self, command):
        program = command.program
        if fit := program.get("estimates", {}).get(str(command.shots)):
            raise ValueError(f"too long for its window; shots that fit: {fit}")
        time.sleep(program.get("sleep", 0))
        if "stalls" in program:
            return self.stall(command, program["stalls"])
        for _ in range(command.shots * program.get("times", 1) if "shot" in program else 0):
            command.shot(**program["shot"])
        for power in program.get("powers", ()):
            command.shot(word=2**power)
        for length in program.get("lengths", ()):
            command.shot(trace="x" * length)
        for length in program.get("traces", ()):
            command.shot(phases=[0.5, [0.123456789] * length])
        for n in range(command.shots if "heavy" in program else 0):
            command.shot(phases=[1] * 1_000_000 if [n, command.shots] == program["heavy"] else [0.5])
        for n in range(command.shots if "repeated" in program else 0):
            if n == program.get("fit"):
                raise ValueError(f"shots that fit: {n}")
            key, element, length = program["repeated"]
            command.shot(**{key: [element] * length})
        if "seed" in program:
            return command.seed
        if "flat" in program:
            return {"samples": [1] * program["flat"]}
        if "rows" in program:
            return {program["key"]: [[program["element"]] * length for length in program["rows"]]}
        each = program.get("each", {})
        if isinstance(each, list):
            return each * command.shots
        return {key: [value] * command.shots for key, value in each.items()} | program.get("once", {})

    def stall(self, command, stalls):
        """Shots and samples name their piece. Some pieces stand still after so many shots, until their window ends."""
        piece = command.id.split(".")[2]
        for _ in range(command.shots)[: stalls.get(piece)]:
            command.shot(piece=piece)
        if piece in stalls:
            command.abandoned.wait()
            command.check()
        return command.program.get("once", {"samples": [piece] * command.shots})

    def check(self):
        return provider.Status(provider.DeviceTarget(shot_seconds=0.001))


class Ones(provider.Device):
    """Measures 1, and says so in the way that its name tells."""

    def run(self, command):
        for _ in range({"live": command.shots, "half": (half := command.shots // 2), "choosy": half}.get(self.name, 0)):
            command.shot(bits="1")
        for _ in range(command.shots if self.name == "rich" else 0):
            command.shot(bits="1", volts=0.5)
        return {
            "counts": {"counts": {"1": command.shots}},
            "rich": {"counts": {"1": command.shots}, "ticket": command.id},
            "sifted": {"counts": {"1": command.shots // 2}},
            "mute": {},
            "choosy": {},
        }.get(self.name, provider.Sampled(["1"] * command.shots))

    check = Scripted.check


class Heralded(provider.Device):
    """Keeps one attempt in "every". It gives each shot its attempt's number, if its name says so."""

    attempts = 0

    def run(self, command):
        kept = 0
        for n in range(command.shots):
            if n % 20 == 0:
                time.sleep(0.018)
                command.check()
            self.attempts += 1
            if self.attempts % command.inputs["every"] == 0:
                command.shot(bits="1", **({"shot": n} if self.name == "numbered" else {}))
                kept += 1
        return {"counts": {"1": kept}}

    check = Scripted.check


class Forwarder(provider.Device):
    """Stands for equipment that takes only text, with plain numbers as angles."""

    def run(self, command):
        if "input" in command.program or command.inputs:
            raise ValueError("the equipment knows no inputs")
        turns = sum(map(float, re.findall(r"rx\((.*?)\)", command.program))) / math.pi
        return provider.Sampled([str(round(turns) % 2)] * command.shots)


class Speller(provider.Device):
    """Measures its input n. While FOLDER/stuck exists, it never finishes 5."""

    def run(self, command):
        count(n := int(command.inputs["n"]))
        if n == 5 and (folder / "stuck").exists():
            command.abandoned.wait()
        time.sleep(command.shots / 1000)
        return provider.Sampled([f"{n:010b}"] * command.shots)


def tally():
    from qiskit_aer import AerSimulator

    from reprise.qiskit.agent import BackendDevice

    class Tally(BackendDevice):
        def run(self, command):
            count(repr(command.program))
            return super().run(command)

    return Tally("q0", AerSimulator(max_parallel_threads=1))


def backends():
    from qiskit import QuantumCircuit, transpile
    from qiskit.providers import BackendV2
    from qiskit.providers.basic_provider import BasicSimulator
    from qiskit.providers.fake_provider import GenericBackendV2
    from qiskit.transpiler import InstructionProperties
    from qiskit_aer import AerSimulator
    from qiskit_aer.noise import NoiseModel

    from reprise.qiskit.agent import BackendDevice

    class Counted(AerSimulator):
        def run(self, circuit, **options):
            count(circuit.name)
            return super().run(circuit, max_parallel_threads=1, **options)

        def status(self):
            return SimpleNamespace(operational=not (folder / "broken").exists(), status_msg="warming up")

    class Line(GenericBackendV2):
        """Runs on Aer with its own noise, and as hardware does, refuses what is not native."""

        def run(self, circuit, **options):
            for each in circuit.data:
                qubits = tuple(circuit.find_bit(qubit).index for qubit in each.qubits)
                assert each.name == "barrier" or self.target.instruction_supported(each.name, qubits), each
            count(f"{circuit.name} {sorted(circuit.count_ops().items())}")
            return super().run(circuit, **options)

    class Own(BackendV2):
        """A simulator of the provider's own, which keeps the interpreter's lock while FOLDER/runs is locked."""

        target, max_circuits, _default_options = BasicSimulator().target, None, BasicSimulator._default_options

        def run(self, circuit, **options):
            count(circuit.name)
            with (folder / "runs").open() as runs:
                ctypes.PyDLL(None).flock(runs.fileno(), fcntl.LOCK_EX)
            return BasicSimulator().run(circuit, **options)

    class Tuned(Own):
        """Equipment whose every shot is 0 until SIGHUP tunes it, and then 1."""

        def __init__(self, model=None):
            super().__init__(backend_version="1")
            self.model, self.angle = model, 0

        def run(self, _, **options):
            circuit = QuantumCircuit(1)
            circuit.rx(self.angle, 0)
            return BasicSimulator().run(circuit.measure_all(inplace=False), **options)

    class Derived(GenericBackendV2):
        """The same, which takes its target from a fake backend."""

        angle, run = 0, Tuned.run

    tuned = {"tuned": Tuned(), "modelled": Tuned(BasicSimulator()), "derived": Derived(2)}
    drifting, flips = AerSimulator(), NoiseModel()
    flips.add_all_qubit_readout_error([[0, 1], [1, 0]])

    edited, replaced = NoiseModel(), BackendDevice("replaced", BasicSimulator())

    class Unpicklable(NoiseModel):
        pass

    local, equipped = Unpicklable(), BackendDevice("equipped", BasicSimulator())
    retargeted = GenericBackendV2(2, seed=1, noise_info=False)

    def tune(*_):
        local.add_all_qubit_readout_error([[0, 1], [1, 0]], warnings=False)
        equipped.backend = tuned["tuned"]
        retargeted.target.update_instruction_properties("measure", (0,), InstructionProperties(error=1))
        retargeted.target.update_instruction_properties("measure", (1,), InstructionProperties(error=1))
        edited.add_all_qubit_readout_error([[0, 1], [1, 0]], warnings=False)
        replaced.backend = drifting
        for each in tuned.values():
            each.angle = math.pi
        drifting.set_options(noise_model=flips)

    signal.signal(signal.SIGHUP, tune)

    # A provider may have used its libraries, and so started their threads, before it serves.
    AerSimulator().run(transpile(QuantumCircuit(1).measure_all(inplace=False), AerSimulator())).result()
    pairs = [[0, 1], [1, 2], [2, 3], [3, 4]]
    line = Line(5, ["rz", "sx", "x", "ecr"], coupling_map=pairs, control_flow=True, seed=1)
    by_default = {"basic": BasicSimulator(), "drifting": drifting, "own": Own(backend_version="1"), **tuned}
    isolated = [BackendDevice("aer", Counted(), isolated=True), BackendDevice("line", line, isolated=True)]
    isolated += [BackendDevice("edited", AerSimulator(), noise_model=edited), replaced]
    for name, asked in ("pooled", None), ("forked", True):
        pooled = {"noise_model": edited, "executor": ThreadPoolExecutor(1)}
        isolated.append(BackendDevice(name, AerSimulator(), isolated=asked, **pooled))
    isolated += [BackendDevice("local", AerSimulator(), noise_model=local), equipped]
    by_default |= {"retargeted": retargeted, "stock": AerSimulator()}
    return isolated + [BackendDevice(*each) for each in by_default.items()]


if kind == "dial":
    provider.serve([Dial("dial", 1, "analog", streams=True)], node, cluster, stops_within=5)
elif kind == "unsaid":
    provider.serve([Dial("dial", 1, "analog")], node, cluster)
elif kind == "spare":
    provider.serve([Dial("dial", 1, "analog")], node, cluster, standby=True)
elif kind == "wandering":
    provider.serve([Wandering("q", 1, streams=True)], node, cluster)
elif kind == "pair":
    provider.serve([Heralded(name, 1) for name in "ab"], node, cluster)
elif kind == "tally":
    provider.serve([tally()], node, cluster, stops_within=5)
elif kind == "vendor":
    from vendor import Chip

    from reprise.qiskit.agent import serve

    serve({"chip": Chip(count)}, node, cluster)
elif kind == "service":
    from vendor import Service

    from reprise.qiskit.agent import serve

    serve({"chip": Service(count, folder)}, node, cluster, stops_within=5)
elif kind == "odd":
    ones = [Ones(name, 1) for name in ("counts", "rich", "sifted", "mute", "live", "half", "choosy")]
    others = [Scripted("scripted", 1, "analog"), Speller("speller", 10), Forwarder("forwarder", 1)]
    others += [Heralded(name, 1, streams=name != "heralded") for name in ("heralded", "numbered", "unnumbered")]
    provider.serve(others + ones, node, cluster, stops_within=5)
else:
    provider.serve(backends(), node, cluster, stops_within=5)
