"""A real cluster whose nodes are children of the tests, and a proxy that loses answers."""

import dataclasses
import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import psutil

import reprise

ROOT = Path(__file__).parents[2]
NODES = [f"{role}-{n}" for role, count in [("journal", 3), ("worker", 3), ("agent", 2)] for n in range(1, count + 1)]
PATIENCE_S = 60
LOST_TO_A_STALL = ("window_ended", "window_missed", "revoked", "device_timeout")

T = TypeVar("T")


def eventually(probe: Callable[[], T | None]) -> T:
    """Returns the first true value of probe."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := probe()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.02)
    return value


@contextmanager
def nothing_verified(client: reprise.Client) -> Iterator[None]:
    """Ends every log, for this client, at the epoch that is verified now. Stopping workers would stop replies too."""
    transport, over = client._transport, threading.Event()
    stream, last = transport.stream, int(transport.call("GetCluster", {})["verifiedEpoch"])

    def held_back(method, request, takes_s, resumes=True, deadline=None, *rest):
        asked = request() if method == "Logs" and not over.is_set() else None
        if asked and asked["throughEpoch"] <= last and not asked["follow"]:
            if asked["fromEpoch"] <= last:
                yield from stream(method, lambda: asked | {"throughEpoch": asked["throughEpoch"] or last}, takes_s)
            return
        if asked and not over.wait(deadline.at_least(1).remaining(PATIENCE_S) if deadline else PATIENCE_S):
            raise TimeoutError("the epoch is not verified")
        yield from stream(method, request, takes_s, resumes, deadline, *rest)

    transport.stream = held_back
    try:
        yield
    finally:
        over.set()
        del transport.stream


class Cluster:
    def __init__(
        self, binary: Path, folder: Path, runners: int = 0, archive: str = "", settings: str = "", aer: bool = False
    ) -> None:
        self.binary, self.folder = binary, folder
        self.config_path = folder / "client.json"
        self.environment = os.environ | {
            "REPRISE_CONFIG": str(self.config_path),
            "PATH": f"{binary.parent}{os.pathsep}{os.environ['PATH']}",
        }
        # `up` founds the cluster on free ports. Its nodes then become our children, which end with us.
        try:
            flags = ["--archive", archive] * bool(archive) + [f"--aer={sys.executable}"] * aer
            self.cli("up", "--dir", folder, "--detach", "--runners", runners, *flags)
            # Other clusters pass over a port whose UDP twin is held, and so cannot take that of a node which is down.
            self._claims = []
            for port in set(re.findall(r"127\.0\.0\.1:(\d+)", (folder / "reprise.toml").read_text(encoding="utf-8"))):
                self._claims.append(socket.socket(type=socket.SOCK_DGRAM))
                with suppress(OSError):  # One that is being founded has it, and has found the TCP port taken.
                    self._claims[-1].bind(("127.0.0.1", int(port)))
        finally:
            self.cli("down", "--dir", folder)
        # Every test then runs on a configuration as Notepad would save it.
        path = folder / "reprise.toml"
        path.write_text(settings + path.read_text(encoding="utf-8"), encoding="utf-8-sig", newline="\r\n")
        self.config = reprise.Config.load(self.config_path)
        self.operator = reprise.connect(self.config)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self.start(*NODES, *["agent-3"] * aer)

    def cli(self, *arguments: object, **environment: str) -> str:
        command = [self.binary, *map(str, arguments)]
        done = subprocess.run(command, env=self.environment | environment, capture_output=True, text=True, timeout=150)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def cli_json(self, *arguments: object, **environment: str):
        return json.loads(self.cli(*arguments, "--json", **environment))

    def zone(self, node: str) -> str:
        return ("UTC", "Pacific/Chatham", "America/Los_Angeles")[[*NODES, "agent-3"].index(node) % 3]

    def start(self, *nodes: str, accept_loss: bool = False) -> None:
        for node in nodes:
            with (self.folder / "logs" / f"{node}.log").open("ab") as log:
                command = [self.binary, "node", node, "--cluster", self.folder / "reprise.toml", "--stop-with-stdin"]
                if accept_loss and node.startswith("journal"):
                    command.append("--accept-loss")
                self._processes[node] = subprocess.Popen(
                    command, env=os.environ | {"TZ": self.zone(node)}, stdin=subprocess.PIPE, stdout=log, stderr=log
                )
        self.await_health()

    def await_health(self) -> None:
        eventually(self._healthy)
        for provider in ("alpha", "beta"):
            self._await_command(f"{provider}/a0")

    def _await_command(self, device: str) -> None:
        """A session tries three windows, and a machine that stalls can miss them all."""
        deadline = time.monotonic() + PATIENCE_S
        with self.operator.session(device, 1, retry_unknown=True) as session:
            while True:
                try:
                    session.run({"omega": [0], "duration": 0.1}, shots=1, timeout=max(deadline - time.monotonic(), 0))
                    return
                except reprise.DeviceError as failure:
                    if failure.error not in LOST_TO_A_STALL or time.monotonic() > deadline:
                        raise

    def _healthy(self) -> bool:
        with suppress(reprise.Unavailable):
            lanes = self._lanes()
            replicas = [replica for lane in lanes for replica in lane.get("replicas", [{}])]
            shards = [shard for lane in lanes for shard in lane.get("shards", [])]
            return (
                all(replica.get("healthy") for replica in replicas)
                and all(len(shard.get("workers", [])) >= 2 for shard in shards)
                and not any(device.down for device in self.operator.devices())
            )
        return False

    def _lanes(self) -> list[dict]:
        return self.operator._transport.call("GetCluster", {}).get("lanes", [{}])

    def leader(self) -> str:
        """The leader of the control lane."""
        return eventually(lambda: self._lanes()[0].get("leader"))

    def preferring(self, node: str) -> reprise.Config:
        """A configuration whose first endpoint is that journal node's."""
        first = NODES.index(node)
        return dataclasses.replace(self.config, endpoints=self.config.endpoints[first:] + self.config.endpoints[:first])

    @contextmanager
    def killed(self, *nodes: str) -> Iterator[None]:
        self._kill(nodes)
        try:
            yield
        finally:
            self.start(*nodes)

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        for node in nodes:
            self._processes[node].send_signal(signal.SIGSTOP)
        try:
            # A node runs on until one of its threads takes the signal, which can be longer than a route takes.
            for node in nodes:
                assert os.WIFSTOPPED(os.waitpid(self._processes[node].pid, os.WUNTRACED)[1])
            yield
        finally:
            for node in nodes:
                self._processes[node].send_signal(signal.SIGCONT)
            self.await_health()

    def starve(self, *nodes: str, stall_s: float, times: int) -> None:
        """Lets the nodes run for only a moment between stalls."""
        for _ in range(times):
            for sign, seconds in (signal.SIGSTOP, stall_s), (signal.SIGCONT, 0.03):
                for node in nodes:
                    self._processes[node].send_signal(sign)
                time.sleep(seconds)

    def _kill(self, nodes) -> None:
        for node in nodes:
            self._processes[node].kill()
            self._processes[node].communicate()

    def stop(self) -> None:
        self.operator.close()
        self._kill(self._processes)
        for claim in self._claims:
            claim.close()


class Runner:
    """A runner that has credentials, as a child of the tests."""

    def __init__(self, cluster, name, *flags, **environment):
        self.cluster, self.name, self.flags, self.environment = cluster, name, flags, cluster.environment | environment
        self.start()

    def start(self):
        folder = self.cluster.folder
        command = [self.cluster.binary, "node", self.name, "--cluster", folder / "reprise.toml", "--stop-with-stdin"]
        with (folder / "logs" / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen(
                [*command, *self.flags], env=self.environment, stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def stop(self):
        self.process.kill()
        self.process.communicate()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()


class Provider:
    """One of providers.py, which has joined a cluster."""

    def __init__(self, cluster, kind, folder):
        self.cluster, self.kind, self.folder = cluster, kind, folder
        self.node = re.match(r"agent-\d+", cluster.cli("cluster", "add-agent", kind, "--dir", cluster.folder))[0]
        (folder / "runs").touch()
        self.start()

    def start(self):
        arguments = [self.kind, self.node, self.cluster.folder / "reprise.toml", self.folder]
        command = [sys.executable, Path(__file__).with_name("providers.py"), *arguments]
        self.process = subprocess.Popen(command, env=self.cluster.environment)

    def stop(self):
        self.process.kill()
        self.process.wait()

    def states(self):
        return {each.down for each in self.cluster.operator.devices() if each.name.startswith(self.kind + "/")}

    def await_up(self):
        eventually(lambda: self.process.poll() is not None or self.states() == {False})
        assert self.process.poll() is None

    def runs(self):
        return (self.folder / "runs").read_text().splitlines()

    def agent(self):
        (child,) = (each for each in psutil.Process(self.process.pid).children() if "agent" in each.cmdline())
        return child

    @contextmanager
    def being(self, state):
        (self.folder / state).touch()
        try:
            yield
        finally:
            (self.folder / state).unlink()


class LossyProxy:
    """Forwards connections to one journal node, and can lose what comes back."""

    def __init__(self, endpoint: str) -> None:
        host, port = endpoint.removeprefix("https://").split(":")
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"https://127.0.0.1:{self._listener.getsockname()[1]}"
        self.connections = 0
        self.lost = 0
        self.cut_after_bytes: int | None = None
        """If set, breaks the connection that passes the next answers' nth byte, once."""
        self.muted: set[int] = set()
        """Connections, counted from 0, that stay open and never answer again."""
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self.connections += 1
                threading.Thread(target=self._forward, args=(client, self.connections - 1), daemon=True).start()

    def _forward(self, client: socket.socket, number: int) -> None:
        with suppress(OSError), client, socket.create_connection(self._target) as node:
            while data := (source := select.select([client, node], [], [])[0][0]).recv(1 << 16):
                if source is client:
                    node.sendall(data)
                elif number in self.muted:
                    self.lost += 1
                elif self.cut_after_bytes is not None and len(data) > self.cut_after_bytes:
                    self.lost, self.cut_after_bytes = self.lost + 1, None
                    return
                else:
                    if self.cut_after_bytes is not None:
                        self.cut_after_bytes -= len(data)
                    client.sendall(data)


def events(job: reprise.Job, *kinds: str) -> list[dict]:
    """What a session has logged about itself."""
    logged = [record.fields["value"] for record in job.records("telemetry")]
    return [event for event in logged if not kinds or event["event"] in kinds]


def granted(job: reprise.Job) -> list[dict]:
    return [record.fields for record in job.records("reservation") if record.fields["kind"] == "granted"]
