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
if sys.argv[1] == "forker":
    control = apart._control.fileno()
    if not (child := os.fork()):
        os._exit(os.path.exists(f"/dev/fd/{control}"))
    assert os.waitpid(child, 0)[1] == 0, "a child would keep the keeper alive"
elif sys.argv[1] != "provider":
    os.kill(apart._keeper, signal.SIGKILL)
if sys.argv[1] == "keeper":
    while not apart.broken:
        time.sleep(0.01)
os.killpg(0, signal.SIGKILL)
"""


@pytest.mark.parametrize("killed", ["provider", "forker", "keeper", *(["both"] if sys.platform == "linux" else [])])
def test_nothing_of_a_simulator_outlives_its_provider(killed):
    done = subprocess.run(
        [sys.executable, "-c", PROVIDER, killed], capture_output=True, timeout=45, start_new_session=True
    )
    assert done.returncode == -9, done.stderr


# Its worker hears that the command is abandoned, and then computes for far longer than it may.
HEEDLESS = """
import threading, time
from reprise._apart import Apart

def run(call, abandoned, write):
    abandoned.wait()
    while time.process_time() < 10:
        pass
    return b"ended"

(abandoned := threading.Event()).set()
print(Apart(lambda: None, run).run({"id": 1}, abandoned, print))
"""


def test_a_simulator_that_has_heard_of_its_windows_end_and_computes_on_is_killed():
    done = subprocess.run([sys.executable, "-c", HEEDLESS], capture_output=True, text=True, timeout=120)
    assert "process ended" in done.stderr and not done.stdout


# It makes its generators before it serves, and each of its workers is killed after one command.
FORGETFUL = """
import random, threading
import numpy as np
from reprise._apart import Apart

generators = [random, random.Random(), random.Random(1), random.SystemRandom(), np.random, np.random.RandomState(1)]
generators += [np.random.default_rng(), np.random.default_rng(1), np.random.Generator(np.random.Philox(1))]
draw = lambda *_: " ".join(str(each.random()) for each in generators + generators[-1].spawn(1)).encode()
apart = Apart(lambda: None, draw)
for _ in range(3):
    print(apart.run({"id": 1}, threading.Event(), print).decode())
    apart._replace_worker()
"""


def test_generators_made_before_serving_repeat_nothing_in_a_new_process():
    drawn = subprocess.run([sys.executable, "-c", FORGETFUL], stdout=subprocess.PIPE, timeout=120, check=True).stdout
    assert len(set(drawn.split())) == 30
