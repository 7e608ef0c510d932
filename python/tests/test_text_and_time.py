"""Time zones, line ends, byte-order marks and names."""

import json
import re
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy
import pytest
from cluster import NODES
from programs import BELL

import reprise

BERLIN = ZoneInfo("Europe/Berlin")


def next_clock_change():
    hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=2)
    offset = hour.astimezone(BERLIN).utcoffset()
    while hour.astimezone(BERLIN).utcoffset() == offset:
        hour += timedelta(hours=1)
    return hour


def test_a_booking_across_a_clock_change_is_right(cluster, client):
    change = next_clock_change()
    start, end = (
        (change - timedelta(minutes=10)).astimezone(BERLIN),
        (change + timedelta(minutes=10)).astimezone(BERLIN),
    )
    assert end - start != timedelta(minutes=20)  # Python subtracts the readings of the wall clock.
    with client.book("beta/q0", timedelta(minutes=20), at=start) as booking:
        window = booking.hold()
        assert (window.start, window.end) == (start.astimezone(UTC), end.astimezone(UTC))
        with pytest.raises(reprise.DeviceError, match="time_taken"):
            client.book("beta/q0", 1, at=(change + timedelta(minutes=9)).astimezone(BERLIN))
        with client.book("beta/q0", 1, at=end) as following:
            assert following.hold().start == window.end
            shown = cluster.cli("reservations", TZ="Europe/Berlin")
    assert all(edge.isoformat(timespec="milliseconds") in shown for edge in (start, end))


def test_a_time_without_a_zone_is_refused(client, admin):
    naive = datetime.now(UTC).replace(tzinfo=None) + timedelta(days=1)
    with pytest.raises(ValueError, match="no time zone"):
        client.book("quantum", 1, at=naive)
    with pytest.raises(ValueError, match="no time zone"):
        admin.add_maintenance("alpha", naive, naive + timedelta(hours=1))


def test_times_carry_an_offset_and_hashes_ignore_the_zone(cluster, client, tmp_path):
    # The nodes that ran this job, and that must agree on it, are in different zones.
    assert len({cluster.zone(node) for node in NODES if node.startswith("worker")}) == 3
    job = client.submit(source="def main(args):\n    sleep(0.02)\n    emit('now', now())")
    status = job.wait(60)
    moments = [status.submitted_at, status.ended_at, *(record.time for record in job.records())]
    assert all(moment.utcoffset() is not None for moment in moments)
    assert job.telemetry().schema.field("time").type.tz == "UTC"

    expected = job.replay()
    assert expected.identical
    for zone in ("Asia/Kathmandu", "America/St_Johns"):
        assert expected.hash in cluster.cli("replay", job.id, "--json", TZ=zone)
        shown = cluster.cli("status", job.id, "--json", TZ=zone) + cluster.cli("logs", job.id, TZ=zone)
        times = re.findall(r"\d\d:\d\d:\d\d(?:\.\d+)?(Z|[+-]\d\d:\d\d)?", shown)
        assert times
        assert all(times)


def as_windows_saves(text):
    return b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode()


PROGRAM = '''
TEXT = """one
two"""

def main(args):  # größe
    total = 1 + \\
        2
    return [TEXT, total, args["名前"]]
'''


def test_a_program_saved_on_windows_behaves_like_a_clean_one(cluster, client, tmp_path):
    saved, args = tmp_path / "größe 格子.star", tmp_path / "données.json"
    saved.write_bytes(as_windows_saves(PROGRAM))
    args.write_bytes(as_windows_saves('{\n"名前": "é"\n}\n'))
    expected = ["one\ntwo", 3, "é"]
    job = client.submit(saved, {"名前": "é"})
    assert (job.result(60), job.status().name) == (expected, "größe 格子")
    assert client.submit(source=saved.read_bytes().decode(), args={"名前": "é"}).result(60) == expected
    assert cluster.cli_json("submit", saved, "--args", f"@{args}", "--wait")["result"] == expected

    saved.write_bytes(as_windows_saves("def main(args):\n    return 1 +\n"))
    with pytest.raises(reprise.ApiError) as clean:
        client.submit(source="def main(args):\n    return 1 +\n")
    with pytest.raises(reprise.ApiError) as windows:
        client.submit(source=saved.read_bytes().decode())
    assert str(windows.value) == str(clean.value)


def test_text_is_read_as_it_was_written_or_refused(client, noiseless, tmp_path):
    saved = tmp_path / "saved.star"
    for content in (PROGRAM.encode("utf-16"), PROGRAM.replace("\n", "\r").encode()):
        saved.write_bytes(content)
        assert client.submit(saved, {"名前": 2**63 - 1}).result(60) == ["one\ntwo", 3, 2**63 - 1]
    with pytest.raises(reprise.ApiError, match="9223372036854775808"):
        client.submit(saved, {"名前": 2**63})
    for content in ("# größe".encode("cp1252"), PROGRAM.encode("utf-16-le")):
        saved.write_bytes(content)
        with pytest.raises(ValueError, match=r"saved\.star: the file is not UTF-8"):
            client.submit(saved)
    with client.session() as session:
        circuit = "qubit q; bit c; // flip it\rx q;\rc = measure q;\r"
        assert session.run(circuit, shots=10, timeout=60).counts == {"1": 10}


def test_a_circuit_saved_on_windows_behaves_like_a_clean_one(cluster, client, noiseless, tmp_path):
    text = "OPENQASM 3.0;\n// größe\ninput float θ;\nqubit[2] 量子;\nbit[2] é;\nrx(θ) 量子[0];\né = measure 量子;\n"
    saved = tmp_path / "schaltung ü.qasm"
    saved.write_bytes(as_windows_saves(text))
    with client.session() as session:
        for program in (text, saved.read_bytes().decode()):
            assert session.run(program, {"θ": 3.141592653589793}, shots=10, timeout=60).counts == {"01": 10}
    assert cluster.cli_json("circuit", saved, "--input", "θ=0", "--exact")["probabilities"] == {"00": 1}


def test_configuration_saved_on_windows_behaves_like_a_clean_one(cluster, tmp_path):
    saved = tmp_path / "zugang ü.json"
    content = json.loads(cluster.config_path.read_text())
    saved.write_bytes(as_windows_saves(json.dumps(content | {"ca": content["ca"].replace("\n", "\r\n")}, indent=1)))
    with reprise.connect(saved, user="zoë") as client, client.session() as session:
        assert session.run(BELL, timeout=60).ok
        assert session.job.status().owner == "zoë"
    assert "alpha/q0" in cluster.cli("devices", "--config", saved)


def test_an_input_keeps_no_half_of_a_complex_number(client):
    with client.session() as session, pytest.raises(TypeError, match="real number"):
        session.run("input float t; qubit q; rx(t) q;", {"t": numpy.complex128(1 + 2j)})
