"""Files that go into a script's job, and come out."""

import base64
import contextlib
import hashlib
import io
import json
import os
import subprocess

import numpy as np
import pytest
from cluster import LossyProxy
from script_runs import logged

import reprise

PIECE = 4 << 20

SAVING = """
import io, pathlib, numpy as np, reprise
data = pathlib.Path("in put.bin").read_bytes()
@reprise.step
def reverse():
    print("reversing")
    return data[::-1]
pathlib.Path("out.bin").write_bytes(reverse() + b"!")
reprise.save("out.bin")
reprise.save("fit/größe", np.arange(4) * 1j)
reprise.save("note", "first")
reprise.save("note", "\\ufeffä\\r\\n")
reprise.save("table", {"a": [1, 2.5]})
reprise.save("empty", io.BytesIO())
"""


@pytest.fixture
def cli(cluster, user, tmp_path):
    def cli(*arguments, status=0, caller=user):
        command = [cluster.binary, *map(str, arguments), *(["--as", caller] if caller else [])]
        done = subprocess.run(command, cwd=tmp_path, env=cluster.environment, capture_output=True, timeout=120)
        assert done.returncode == status, done.stderr
        return done

    return cli


def test_files_go_in_and_out_and_the_journal_has_only_their_hashes(cluster, client, cli, tmp_path):
    data = os.urandom(2 * PIECE + 1)
    (tmp_path / "in put.bin").write_bytes(data)
    (tmp_path / "saving.py").write_text(SAVING, encoding="utf-8")
    job = client.job(json.loads(cli("run", "saving.py", "--input=in put.bin", "--json").stdout.splitlines()[-1])["job"])
    outputs, large = job.outputs, data[::-1] + b"!"
    assert np.array_equal(outputs["fit/größe"], np.arange(4) * 1j)
    assert {name: value for name, value in outputs.items() if "/" not in name} == {
        "empty": b"",
        "note": "\ufeffä\r\n",
        "out.bin": large,
        "table": {"a": [1, 2.5]},
    }
    assert outputs.download("out.bin", tmp_path / "copy").read_bytes() == large
    assert sum(len(repr(each)) for each in job.records()) < 200_000

    listed = {each["name"]: each for each in json.loads(cli("files", job.id, "--json").stdout)["files"]}
    assert (listed["in put.bin"]["role"], listed["in put.bin"]["sha256"]) == ("input", hashlib.sha256(data).hexdigest())
    assert cli("files", job.id, "in put.bin", "--out=-").stdout == data
    cli("files", job.id, "--out=fetched")
    assert np.load(tmp_path / "fetched/fit/größe")[3] == 3j
    assert b"--force" in cli("files", job.id, "--out=fetched", status=1).stderr

    # A rerun from evidence has the input and the step's result, and makes the output again.
    evidence = job.export(tmp_path / "job.evidence")
    assert 2 * len(data) < evidence.stat().st_size < 3 * len(data)
    assert f"{hashlib.sha256(large).hexdigest()}  out.bin".encode() in cli("verify", evidence, caller=None).stdout
    (tmp_path / "in put.bin").unlink()
    offline = ["--key", cluster.config.cluster_key, "--config", tmp_path / "none.json", "--no-sandbox", "--json"]
    rerun = json.loads(cli("rerun", evidence, *offline, "--outputs=again", caller=None).stdout.splitlines()[-1])
    assert not rerun["differs"] and (tmp_path / "again/out.bin").read_bytes() == large


def test_a_file_is_guarded_like_its_job_whoever_knows_its_hash(cluster, client, scripts, user, tmp_path):
    job = client.job(scripts.run("reprise.save('secret', 'of mine')").job)
    sha256 = job.outputs.files["secret"].sha256
    stranger = reprise.connect(cluster.config, user=f"not-{user}")
    manifest = {"format": 2, "main": "a.py", "files": [{"name": "a.py", "sha256": sha256, "size": 7}]}
    own = stranger.submit(source="def main(args): recv()", args={"script": manifest})
    named = base64.b64encode(bytes.fromhex(sha256)).decode()
    layouts = [{"sha256": named, "size": 7, "pieces": [named]}]
    assert stranger._transport.call("KeepFiles", {"job": own.id, "files": layouts})["lacking"] == [named]
    assert [each.text for each in own.script().files] == [None]
    for id in (job.id, own.id):
        with pytest.raises(reprise.NotFound):
            stranger._transport.download(id, sha256, io.BytesIO(), stranger._transport.recovery)
    own.cancel()

    job.share(f"not-{user}", read_only=True)
    assert stranger.job(job.id).outputs["secret"] == "of mine"
    job.unshare(f"not-{user}")
    with pytest.raises(reprise.NotFound):
        stranger._transport.download(job.id, sha256, io.BytesIO(), stranger._transport.recovery)

    job.share(f"not-{user}")
    assert stranger.job(job.id).outputs["secret"] == "of mine"
    for caller, code in (stranger, "permission_denied"), (client, "failed_precondition"):
        with pytest.raises(reprise.ApiError) as refusal:
            caller._transport.call("KeepFiles", {"job": job.id, "files": layouts})
        assert refusal.value.code == code


def test_a_resume_reads_large_results_and_other_jobs_outputs_and_keeps_what_was_saved(scripts, client):
    earlier = scripts.run("reprise.save('start', [1, 2])").job
    source = f"""
        @reprise.step
        def draw():
            return os.urandom(40 << 20)
        drawn = draw()
        reprise.save("chance", os.urandom(8))
        print(drawn[-8:].hex(), client.job({earlier}).outputs["start"])
        crash()
        reprise.save("end", drawn[-8:].hex())
    """
    first, second = scripts.to_the_end(source)
    assert first.lines == second.lines == [client.job(first.job).outputs["end"] + " [1, 2]"]
    saves = [each["file"]["name"] for each in logged(client, first.job, "script.entry") if each["op"] == "save"]
    assert saves == ["chance", "chance", "end"]


def test_transfers_go_on_when_a_connection_breaks(cluster, client, scripts, user, cli, tmp_path):
    job = scripts.run(f"reprise.save('large', os.urandom({3 * PIECE}))").job
    large, proxy = client.job(job).outputs["large"], LossyProxy(cluster.config.endpoints[0])
    settings = json.loads(cluster.config_path.read_text()) | {"endpoints": [proxy.endpoint]}
    (tmp_path / "proxied.json").write_text(json.dumps(settings))
    with contextlib.closing(proxy):
        for fetch in (
            lambda: reprise.connect(tmp_path / "proxied.json", user=user).job(job).outputs["large"],
            lambda: cli("files", job, "large", "--out=-", "--config=proxied.json").stdout,
        ):
            proxy.cut_after_bytes = PIECE + PIECE // 3
            assert fetch() == large and proxy.cut_after_bytes is None


def test_plain_python_saves_to_the_working_folder_and_maps_in_order(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    reprise.save("fit/a.txt", "text")
    reprise.save("fit/a.txt")
    assert (tmp_path / "fit/a.txt").read_text() == "text"
    for name in ("../a", "/a", "a//b", "", "a\nb"):
        with pytest.raises(ValueError, match="cannot name"):
            reprise.save(name, b"")
    assert reprise.map(pow, [2, 3], [3, 2]) == [8, 9]


def test_a_resume_that_stops_early_sets_no_output_back(scripts, client):
    first = scripts.run("""
        starts = len(list(notes.iterdir()))
        for n in range(4 if starts < 2 else 2):
            reprise.save("checkpoint", [n, starts])
            if n == [3, 0, None][starts]: starts or client.devices(), crash(n)
        client.devices()
    """)
    scripts.resume(first.job)
    assert client.job(first.job).outputs["checkpoint"] == [3, 0]
    assert scripts.resume(first.job).state == "succeeded" and client.job(first.job).outputs["checkpoint"] == [1, 2]
