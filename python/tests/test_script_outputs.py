"""A job has the last value that its script saved under each name, and all of it."""

import array
import io
import json
import math
import random
import tempfile

import numpy as np
import pandas as pd
import pytest

import reprise


def test_the_last_save_counts_however_often_an_earlier_start_saved(scripts, client):
    first, _ = scripts.to_the_end("""
        resumed = (notes / "once").exists()
        reprise.save("fewer", 1), reprise.save("other", resumed), reprise.save("stepped", resumed)
        reprise.step(lambda: reprise.save("stepped", "last"))()
        reprise.save(*(("new", 2) if resumed else ("fewer", 2)))
        client.devices(), crash()
    """)
    assert dict(client.job(first.job).outputs) == {"fewer": 1, "other": True, "stepped": "last", "new": 2}


def test_a_skipped_step_leaves_the_last_save_of_the_start_in_which_it_ended(scripts, client):
    first, *_ = scripts.to_the_end("""
        @reprise.step
        def work():
            for n in range(0 if (notes / "once").exists() else 3): reprise.save("fit", n)
            reprise.save("first", 1), (notes / "once").exists() or reprise.save("first", 2)
            client.devices(), crash(), reprise.save("fit", "final")
        work(), client.devices(), crash("after it")
    """)
    assert dict(client.job(first.job).outputs) == {"fit": "final", "first": 1}


def test_values_come_back_as_they_were_saved(scripts, client):
    run = scripts.run("""
        import io
        reprise.save("floats", [float("inf"), "NaN"])
        print("text", file=(text := io.StringIO()))
        reprise.save("text", text)
        for name in "h2", "lih":
            (path := pathlib.Path(__file__).parent / name / "a.csv").parent.mkdir()
            with path.open("w") as file:
                file.write(name)
                reprise.save(path)
    """)
    saved = {"floats": [math.inf, "NaN"], "text": "text\n", "h2/a.csv": b"h2", "lih/a.csv": b"lih"}
    assert dict(client.job(run.job).outputs) == saved


@pytest.mark.parametrize("make", [tempfile.TemporaryFile, tempfile.SpooledTemporaryFile, io.BytesIO])
def test_an_open_file_is_saved_whole(tmp_path, monkeypatch, make):
    monkeypatch.chdir(tmp_path)
    with make() as file:
        file.write(b"model")
        reprise.save("model", file)
        assert (file.tell(), (tmp_path / "model").read_bytes()) == (5, b"model")


@pytest.mark.parametrize("value", [np.ma.masked_less([1, -9], 0), {"a": [pd.Series([1], ["x"])]}, {1: "a", "1": "b"}])
def test_a_value_is_not_saved_in_part(tmp_path, monkeypatch, value):
    monkeypatch.chdir(tmp_path)
    with pytest.raises((TypeError, ValueError), match="would be saved"):
        reprise.save("value", value)


def test_two_files_do_not_become_one_output(tmp_path, monkeypatch):
    for name in "abc":
        (tmp_path / name).mkdir()
        (tmp_path / name / "twice.csv").write_text(name)
    monkeypatch.chdir(tmp_path / "c")
    reprise.save(tmp_path / "a/twice.csv")
    with pytest.raises(ValueError, match="would replace"):
        reprise.save("../b/twice.csv")


BEYOND_JSON = """[
    {0: 510, 1.5: (), None: [(1, [2]), 3], True: {"0": 1}, float("inf"): 10**30},
    [(n, {n: "NaN"}) for n in range(50_000)],
    {"a": np.eye(2, dtype="f4"), "b": np.zeros((0, 3), "u1"), "c": np.array(["x", "yz"]), "d": np.array(2)},
    (array.array("d", [1]), float("nan"), np.array([np.inf])),
]"""


def test_a_value_keeps_what_json_has_no_words_for(scripts, client, tmp_path):
    run = scripts.run(f"import array, numpy as np\nfor n, each in enumerate({BEYOND_JSON}): reprise.save(str(n), each)")
    outputs = client.job(run.job).outputs
    assert list(map(repr, outputs.values())) == list(map(repr, eval(BEYOND_JSON, {"array": array, "np": np})))
    assert json.loads(outputs.download("0", tmp_path / "plain").read_text())["0"] == 510


@pytest.mark.parametrize(
    "value",
    [{1}, {(1, 2): 3}, [1j], [b"x"], [np.datetime64(1, "ns")], random.Random(1).choices([(), []], k=100_000)],
    ids=["set", "tuple as key", "complex", "bytes", "time", "mixed"],
)
def test_a_value_that_would_come_back_as_another_is_refused(tmp_path, monkeypatch, value):
    monkeypatch.chdir(tmp_path)
    with pytest.raises((TypeError, ValueError)):
        reprise.save("value", value)
    assert not list(tmp_path.iterdir())


def test_no_entry_of_an_emitted_dict_or_a_result_is_lost(scripts):
    run = scripts.run("""
        for call in reprise.set_result, lambda value: reprise.emit("counts", value):
            try: call([{1: "a", "1": "b"}])
            except ValueError: print("refused")
        reprise.emit("counts", {0: (510,)})
    """)
    assert (run.lines, run.report["result"]) == (["refused"] * 2, {"counts": {"0": [510]}})
