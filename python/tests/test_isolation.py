"""The processes of an isolated device."""

import subprocess
import sys

import pytest

# Its worker starts a program, and then keeps the interpreter's lock. Both hold standard output open.
PROVIDER = """
import ctypes, os, signal, subprocess, sys, threading, time
from reprise._apart import Apart

def run(call, abandoned, write):
    subprocess.Popen(["sleep", "90"])
    write(b"begun")
    ctypes.PyDLL(None).sleep(90)

apart, begun = Apart(lambda: None, run), threading.Event()
threading.Thread(target=apart.run, args=({"id": 1}, threading.Event(), lambda _: begun.set()), daemon=True).start()
begun.wait()
if sys.argv[1] == "keeper":
    os.kill(apart._keeper, signal.SIGKILL)
    while not apart.broken:
        time.sleep(0.01)
os.killpg(0, signal.SIGKILL)
"""


@pytest.mark.parametrize("killed", ["provider", "keeper"])
def test_nothing_of_a_simulator_outlives_its_provider(killed):
    done = subprocess.run(
        [sys.executable, "-c", PROVIDER, killed], capture_output=True, timeout=45, start_new_session=True
    )
    assert done.returncode == -9, done.stderr


# Prints, for each way in which a backend can be tied to its process, whether it would be moved out of it.
BACKENDS = """
import socket, sys, threading, types
from concurrent.futures import ThreadPoolExecutor
import numpy
from qiskit.providers import BackendV2
from qiskit.providers.basic_provider import BasicSimulator
from qiskit.providers.fake_provider import GenericBackendV2
from reprise.qiskit.agent import BackendDevice

fridge, busy = threading.Lock(), []
driver = sys.modules["vendor"] = types.ModuleType("vendor")
driver.line = socket.socket()

class Plain(BackendV2):
    target, max_circuits, _default_options = BasicSimulator().target, None, BasicSimulator._default_options
    def __init__(self, held=None):
        super().__init__()
        self.held = {"state": [numpy.zeros(4), held]}
    def run(self, circuit, **options):
        return BasicSimulator().run(circuit, **options)

def kind(**members):
    return type("Kind", (Plain,), members)()

def imports(self):
    import vendor
    return vendor.line

def moves(name, backend, other=None, **options):
    if BackendDevice("a", backend, **options)._may_move([BackendDevice("b", other or Plain())]):
        print(name)

moves("plain", Plain())
moves("beside a connection", Plain(), Plain(socket.socket()))
moves("told", Plain(), isolated=False)
for held in socket.socket(), threading.RLock(), ThreadPoolExecutor(), sys.stdin:
    moves(held, Plain(held))
moves("an option", Plain(), executor=ThreadPoolExecutor())
moves("shared", Plain(busy), Plain(busy))
moves("a shared global", *(kind(run=lambda self: busy) for _ in range(2)))
moves("a global lock", kind(run=lambda self: [fridge for _ in "a"]))
moves("a module's connection", kind(run=lambda self: driver.line))
moves("an imported connection", kind(run=imports))
moves("a status", kind(status=None))
moves("a calibration", kind(target=GenericBackendV2(2).target))
threading.Thread(target=threading.Event().wait, daemon=True).start()
moves("a thread", Plain())
"""


def test_only_a_backend_that_nothing_ties_is_moved_unasked():
    done = subprocess.run([sys.executable, "-c", BACKENDS], capture_output=True, text=True, timeout=120)
    assert done.stdout.splitlines() == ["plain", "beside a connection"], done.stderr


@pytest.mark.parametrize("kills", [True, False])
def test_a_backend_that_was_moved_unasked_is_never_killed(kills):
    script = f"""
import ctypes, threading, time
from reprise._apart import Apart

def run(call, abandoned, write):
    abandoned.wait()
    ctypes.PyDLL(None).sleep({0 if kills else 1})
    while time.process_time() < {60 if kills else 1}:
        pass
    return b"ended"

(abandoned := threading.Event()).set()
print(Apart(lambda: None, run, {kills}).run({{"id": 1}}, abandoned, print))
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=120)
    assert ("process ended" in done.stderr, "ended" in done.stdout) == (kills, not kills)
