"""A script on a runner keeps to its memory, cores and time."""

import pytest
from cluster import PATIENCE_S

import reprise

WRITING = """
import time
for name in ("here", "/tmp/there", "/dev/shm/too"):
    with open(name, "wb") as file:
        file.writelines(bytes(1 << 20) for _ in range(50))
time.sleep(5)
"""


HIDING = """
import ctypes, os, threading, time
def hold():
    time.sleep(0.5)
    held = b"x" * (200 << 20)
    time.sleep(30)
    os._exit(0)
if os.fork() == 0:
    threading.Thread(target=hold).start()
    ctypes.CDLL(None).pthread_exit(None)
os.wait()
"""


UNMAPPED = """
import ctypes, os, time
os.posix_fallocate(ctypes.CDLL(None).memfd_create(b"x", 0), 0, 200 << 20)
time.sleep(30)
"""


DETACHED = """
import ctypes, time
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
for _ in range(20):
    ctypes.memset(at := libc.shmat(libc.shmget(0, 10 << 20, 0o600), None, 0), 1, 10 << 20)
    libc.shmdt(ctypes.c_void_p(at))
time.sleep(30)
"""


PIPING = """
import fcntl, os, time
for _ in range(40):
    fcntl.fcntl(end := os.pipe()[1], fcntl.F_SETPIPE_SZ, 1 << 20)
    os.write(end, bytes(1 << 20))
time.sleep(30)
"""


SENDING = """
import socket, time
for end, _ in (pairs := [socket.socketpair() for _ in range(400)]):
    end.send(bytes(1 << 20), socket.MSG_DONTWAIT)
time.sleep(30)
"""


# It takes 47 MiB.
NEARLY_FULL = """
import reprise, time
session = reprise.connect().session("analog")
held = b"x" * ((47 << 20) - 1024 * int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]))
"""


EMITTING = """
for _ in range(4000):
    reprise.emit("text", "x" * 2000)
time.sleep(5)
"""


MEASURING = """
for _ in range(22):
    session.submit([reprise.Command({"omega": [0], "duration": 0.1}, shots=1, label="x" * 500_000)]).result()
time.sleep(5)
"""


ASKING = """
import os, socket, time
host = socket.socket(socket.AF_UNIX)
host.connect(os.environ["REPRISE_SCRIPT_SOCKET"])
host.sendall((200 << 20).to_bytes(4))
time.sleep(5)
"""


LEAVING = """
import os, reprise
session = reprise.connect().session("analog")
session.submit([{"omega": [0], "duration": 0.1}] * 5000, shots=1000)
os._exit(0)
"""


@pytest.mark.parametrize(
    ("source", "options", "error"),
    [
        ("import os, time\nos.fork()\nheld = b'x' * (80 << 20)\ntime.sleep(600)", {"memory": 150}, "memory limit"),
        pytest.param(LEAVING, {"time": 3}, "time limit of 3s", id="leaving"),
        pytest.param("#" * (1 << 20), {"memory": 1}, "memory limit of 1 MiB", id="large"),
        (WRITING, {"memory": 150}, "memory limit"),
        pytest.param(HIDING, {"memory": 150}, "memory limit", id="hiding"),
        pytest.param(UNMAPPED, {"memory": 150}, "memory limit", id="unmapped"),
        pytest.param(DETACHED, {"memory": 150}, "memory limit", id="detached"),
        pytest.param(PIPING, {"memory": 55}, "memory limit", id="piping"),
        pytest.param(SENDING, {"memory": 55}, "memory limit", id="sending"),
        pytest.param(NEARLY_FULL + EMITTING, {"memory": 55}, "memory limit", id="emitting"),
        pytest.param(NEARLY_FULL + MEASURING, {"memory": 55}, "memory limit", id="measuring"),
        (ASKING, {"memory": 150}, "memory limit"),
        ("import os\nos.posix_fallocate(os.open('x', os.O_CREAT | 1), 0, 200 << 20)", {"memory": 150}, "No space"),
        ("import time\ntime.sleep(600)", {"time": 1}, "time limit of 1s"),
        ("import os\nos.kill(os.getpid(), 9)", {}, "5 times in a row"),
        ("import os, reprise\nx = os.urandom(8)\nreprise.step(lambda: x)()\nos.kill(os.getpid(), 9)", {}, "5 times in"),
        ("raise ValueError('no')", {}, "ValueError: no"),
        ("raise SystemExit(139)", {}, "exited with status 139"),
        ("import os\nos._exit(137)", {}, "exited with status 137"),
    ],
)
def test_a_script_that_cannot_finish_fails_and_says_why(submit, source, options, error):
    status = submit(source, **options).wait(PATIENCE_S)
    assert status.state == "failed" and error in status.error


def test_empty_pipes_and_sockets_take_none_of_a_scripts_memory(submit):
    source = "import os, socket, time\nheld = [(os.pipe(), socket.socketpair()) for _ in range(240)]\ntime.sleep(1)"
    assert submit(source, memory=55).wait(PATIENCE_S).state == "succeeded"


@pytest.mark.parametrize("needs", [{"cores": 9999}, {"memory": "99T"}, {"env": "misspelt"}])
def test_a_script_that_no_runner_could_take_is_refused_at_once(submit, needs):
    submit("").result(PATIENCE_S)
    with pytest.raises(reprise.RepriseError, match="the cluster lacks a runner that"):
        submit("", await_runner=False, **needs)


def test_an_input_takes_none_of_a_scripts_memory(submit, tmp_path):
    with (tmp_path / "large").open("wb") as large:
        large.truncate(150 << 20)
    source = "import reprise\nreprise.save('copy', __import__('pathlib').Path('large'))"
    job = submit(source, inputs=[tmp_path / "large"], memory=100)
    job.result(PATIENCE_S)
    assert job.outputs.files["copy"].sha256 == job.script().files[1].sha256


def test_a_mapped_input_takes_none_of_a_scripts_memory(submit, tmp_path):
    (tmp_path / "large").write_bytes(b"x" * (150 << 20))
    source = "import mmap, os, time\nheld = mmap.mmap(os.open('large', 0), 0, prot=1)\nheld.find(b'y'), time.sleep(0.5)"
    submit(source, inputs=[tmp_path / "large"], memory=100).result(PATIENCE_S)


def test_a_script_gets_no_more_processor_time_than_its_cores(submit):
    source = """
import os, time, reprise
began = time.monotonic()
for _ in range(4):
    if os.fork() == 0:
        while time.process_time() < 1:
            pass
        os._exit(0)
for _ in range(4):
    os.wait()
reprise.set_result(time.monotonic() - began)
"""
    assert submit(source).result(PATIENCE_S) > 2.4  # It may save up one second, and overshoot by one look.
