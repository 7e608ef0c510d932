"""Jobs, messages, records and errors."""

import dataclasses
import gc
import json
import math
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
from cluster import ROOT, Cluster, eventually
from programs import ECHO

import reprise


def test_the_package_comes_from_the_wheel():
    package = Path(reprise.__file__).parent
    assert ROOT not in package.parents
    assert (package / "py.typed").exists()


def test_submit_wait_reattach_and_replay(cluster, client, user):
    job = client.submit(source="def main(args): return {'n': args['n'] * 7}", args={"n": 6}, name="answer")
    assert job.result(60) == {"n": 42}
    with reprise.connect(cluster.config_path, user=user) as later:
        again = later.job(job.id)
        assert again.result() == {"n": 42}
        assert [(status.id, status.name, status.owner) for status in later.jobs()] == [(job.id, "answer", user)]
        replay = again.replay()
    assert replay.identical
    assert len(replay.hash) == 64


def test_a_seed_of_zero_repeats_like_any_other(cluster, client, tmp_path):
    program = tmp_path / "draw.star"
    program.write_text("def main(args): return random.random()")
    first, second = (client.submit(program, seed=0).result(60) for _ in range(2))
    command = [cluster.binary, "submit", program, "--config", cluster.config_path, "--seed", "0", "--wait", "--json"]
    assert first == second == json.loads(subprocess.check_output(command))["result"]
    assert len({first, client.submit(program).result(60), client.submit(program).result(60)}) == 3


def test_a_failed_job_raises_with_its_traceback(client):
    job = client.submit(source="def main(args):\n    fail('no luck')")
    with pytest.raises(reprise.JobFailed, match="no luck") as failure:
        job.result(60)
    assert (failure.value.status.state, failure.value.status.reason) == ("failed", "program_error")
    assert next(client.faults(job=job.id)).affected == {job.id: "terminate"}


def test_mistakes_are_named(client, tmp_path):
    (tmp_path / "typo.star").write_text("def main(args):\n    return nothing\n")
    with pytest.raises(reprise.ApiError, match=r"typo\.star:2:\d+.*nothing") as refusal:
        client.submit(tmp_path / "typo.star")
    assert refusal.value.code == "invalid_argument"
    with pytest.raises(TypeError, match="prts is not an option"):
        client.submit(source=ECHO, prts=2)
    with pytest.raises(ValueError, match="not JSON compliant"):
        client.submit(source=ECHO, args={"x": math.nan})
    with pytest.raises(reprise.JobFailed, match="refused"):
        client.submit(source=ECHO, project="someone else's")
    with pytest.raises(reprise.NotFound, match="no device 'alpha/q9'"):
        client.session("alpha/q9")
    with pytest.raises(reprise.ApiError, match="not a kind of record"):
        list(client.submit(source=ECHO).records("telemetri"))


def test_a_bad_configuration_is_named(cluster, tmp_path):
    with pytest.raises(reprise.ConfigError, match="REPRISE_CONFIG"):
        reprise.connect(tmp_path / "missing.json")
    (tmp_path / "half.json").write_text('{"endpoints": ["https://127.0.0.1:1"]}')
    with pytest.raises(reprise.ConfigError, match="has no 'ca'"):
        reprise.connect(tmp_path / "half.json")
    with pytest.raises(reprise.ApiError) as refusal:
        reprise.connect(dataclasses.replace(cluster.config, token="rps_wrong")).devices()
    assert refusal.value.code == "unauthenticated"
    assert cluster.config.token not in repr(cluster.config)

    cluster.cli("init", "--dir", tmp_path / "other", "127.0.0.1:7400", "127.0.0.1:7402", "127.0.0.1:7404")
    other_authority = reprise.Config.load(tmp_path / "other" / "client.json").ca
    with pytest.raises(reprise.ConfigError, match="another cluster's"):
        reprise.connect(dataclasses.replace(cluster.config, ca=other_authority)).devices()


def test_one_node_with_another_authority_stops_no_client(cluster, tmp_path):
    other = Cluster(cluster.binary, tmp_path / "other")
    try:
        endpoints = other.config.endpoints[0], *cluster.config.endpoints[1:]
        with reprise.connect(dataclasses.replace(cluster.config, endpoints=endpoints)) as client:
            assert client.devices()
    finally:
        other.stop()


def test_a_job_is_private_until_shared(cluster, client):
    job = client.submit(source=ECHO)
    with reprise.connect(cluster.config, user="grace") as grace:
        with pytest.raises(reprise.NotFound):
            grace.job(job.id)
        with pytest.raises(reprise.NotFound):
            reprise.Job(grace._transport, job.status()).telemetry()
        job.share("grace")
        assert grace.job(job.id).status().state == "running"


def test_values_come_back_as_they_went(client):
    job = client.submit(source=ECHO)
    with job.connect() as connection:
        for value in [None, 0, -(2**63), 1.5, "größe 格子 \0", b"\x00\xff", b"", [1, {"a": [True]}]]:
            assert connection.ask(value, timeout=60) == value
        with pytest.raises(ValueError, match="over the limit"):
            connection.send(bytes(5 << 20))
        with pytest.raises(TimeoutError):
            connection.receive(0.05)
        job.send("no reply wanted")
        job.finish()
        with pytest.raises(reprise.JobEnded):
            connection.receive(60)
    assert job.result() == 9


def test_each_connection_gets_its_own_replies_in_order(client):
    job = client.submit(source=ECHO)

    def converse(name):
        with job.connect() as connection:
            sent = [[name, n, "x" * 1000] for n in range(1500)]
            connection.send_all(sent[:3])
            connection.send_all(sent[3:])
            assert [connection.receive(60).value for _ in sent] == sent

    with ThreadPoolExecutor() as pool:
        list(pool.map(converse, "abc"))


def test_messages_reach_the_part_that_they_name(client):
    source = "def main(args):\n    while True:\n        reply(recv().origin, part())"
    job = client.submit(source=source, parts=3)
    assert [job.connect(part).ask(None, timeout=60) for part in (2, 0, 1)] == [2, 0, 1]


def test_dropped_connections_leave_no_threads(client):
    earlier = set(threading.enumerate())
    job = client.submit(source=ECHO)
    for n in range(5):
        assert job.connect().ask(n, timeout=60) == n
    gc.collect()
    eventually(lambda: all(thread.name != "reprise-replies" for thread in set(threading.enumerate()) - earlier))


EMITTER = """
def main(args):
    emit("one", 1)
    emit("half", 0.5)
    emit("text", {"é": [1]})
    emit("raw", b"\\x00\\x01")
    sleep(0)
    emit_each("odd", floats([math.inf, -0.0]))
    emit_each("many", ints(range(100000)))
    emit("least", -9223372036854775807)
"""


def test_telemetry_is_the_table_that_the_cli_exports(cluster, client, tmp_path):
    job = client.submit(source=EMITTER)
    job.result(60)
    table = job.telemetry()
    assert table.select(["name", "int", "float", "json", "bytes"]).slice(0, 5).to_pydict() == {
        "name": ["one", "half", "text", "raw", "odd"],
        "int": [1, None, None, None, None],
        "float": [None, 0.5, None, None, math.inf],
        "json": [None, None, '{"é":[1]}', None, None],
        "bytes": [None, None, None, b"\x00\x01", None],
    }
    assert str(job.telemetry("odd")["float"].to_pylist()) == "[inf, -0.0]"
    assert str(next(r.fields["floats"] for r in job.records("telemetry") if r.fields["name"] == "odd")) == "[inf, -0.0]"
    assert job.telemetry("many")["int"].to_pylist() == list(range(100000))
    assert job.telemetry("nothing").schema == table.schema
    cluster.cli("export", job.id, "--out", tmp_path / "t.parquet")
    assert table.equals(pyarrow.parquet.read_table(tmp_path / "t.parquet"))


def test_following_records_ends_with_the_job(client):
    job = client.submit(source="def main(args):\n    for i in range(5):\n        emit('i', i)\n        sleep(0.05)")
    records = list(job.records(follow=True))
    assert [record.fields["ints"] for record in records if record.kind == "telemetry"] == [[i] for i in range(5)]
    assert [record.fields["state"] for record in records if record.kind == "job"][-1] == "succeeded"
    assert json.dumps([record.fields for record in records])


@pytest.mark.parametrize("epochs", [1, 40], ids=["inside an epoch", "between epochs"])
def test_a_broken_stream_of_records_resumes_without_gap_or_repeat(client, proxied, proxy, epochs):
    source = """
def main(args):
    for i in range(40):
        emit_each("n", ints(range(i * 10000, (i + 1) * 10000)))
        if args["epochs"] > 1:
            sleep(0)
"""
    job = client.submit(source=source, args={"epochs": epochs})
    job.result(60)
    job = proxied.job(job.id)
    proxy.cut_after_bytes = 2_500_000
    assert [n for record in job.records("telemetry") for n in record.fields["ints"]] == list(range(400000))
    assert proxy.lost == 1


def test_a_broken_export_of_telemetry_starts_over(client, proxied, proxy):
    job = client.submit(source="def main(args): emit_each('x', floats([random.random() for _ in range(300000)]))")
    job.result(60)
    whole, job = job.telemetry(), proxied.job(job.id)
    proxy.cut_after_bytes = 1_000_000
    assert job.telemetry().equals(whole)
    assert (proxy.lost, whole.num_rows) == (1, 300000)


def test_a_result_that_a_faulty_worker_touched_is_not_returned_as_sound(client, monkeypatch):
    job = client.submit(source="def main(args): return 7")
    assert job.wait(60).mismatch is None
    call = client._transport.call
    marked = {"mismatch": {"fault": "3", "epoch": "9"}}
    monkeypatch.setattr(client._transport, "call", lambda *request: {"job": call(*request)["job"] | marked})
    with pytest.raises(reprise.JobFailed, match=r"fault 3.* may be wrong") as failed:
        client.job(job.id).result(60)
    monkeypatch.undo()
    assert (failed.value.status.mismatch, failed.value.status.result) == (3, 7)


def test_numpys_integers_are_numbers(client):
    source, numbers = "def main(args): return random.random()", {"seed": 3, "parts": 2, "memory_mib": 64}
    job = client.submit(source=source, **{name: np.int64(number) for name, number in numbers.items()})
    assert client.job(np.uint32(job.id)).result(60) == client.submit(source=source, **numbers).result(60)
