"""Arrays, dependencies and schedules of programs. test_runners.py has those of scripts."""

import math
import zipfile

import pytest
from cluster import PATIENCE_S, eventually

import reprise

POINT = """
def main(args):
    if args.get("waits") and recv().value == "fail":
        fail("as told")
    return args["x"] * args.get("scale", 1)
"""

SHOTS = """
def measure(x):
    return run(book("quantum", 30), "OPENQASM 3; qubit q; bit c; U(%f, 0, 0) q; c = measure q;" % x, shots = 50).value

def main(args):
    spawn(measure, args["x"], domain = "quantum", watch = True)
    return [recv(kind = "exit").value, float("nan")]
"""

ECHO = 'def main(args):\n    return args["results"]\n'


def member(client, array, index):
    def find():
        return next((run for run in array.runs() if (run.parent, run.index) == (array.id, index)), None)

    return client.job(eventually(find).id)


def test_an_array_feeds_a_job_that_waits_for_it(client, capsys):
    items = [{"x": x, "waits": x == 0} for x in range(30)]
    sweep = client.map(source=POINT, items=items, args={"scale": 0.5}, at_once=7, request_id="sweep")
    fit = client.submit(source=ECHO, after=sweep, request_id="fit")
    assert (fit.status().state, fit.status().waiting_for) == ("waiting", f"job {sweep.id} to end")
    with pytest.raises(reprise.ApiError, match="takes no messages"):
        fit.send(1)
    member(client, sweep, 0).send("go")
    assert sweep.results(PATIENCE_S, progress=True) == fit.result(PATIENCE_S) == [x / 2 for x in range(30)]
    assert "] 30 of 30" in capsys.readouterr().err
    assert sweep.runs().columns()["args.x"] == list(range(30))
    assert (len(client.job(sweep.id)), sweep.source()) == (30, POINT)
    assert not fit.replay().divergences
    assert client.submit(source=ECHO, after=sweep, request_id="fit").id == fit.id
    with pytest.raises(reprise.ApiError, match="another value of array"):
        client.map(source=POINT, items=items[::-1], args={"scale": 0.5}, at_once=7, request_id="sweep")


def test_failed_items_are_retried_alone(client):
    sweep = client.map(source=POINT, items=[{"x": x, "waits": x == 1} for x in range(3)])
    strict, lenient = (client.submit(source=ECHO, after=sweep, after_any=each) for each in (False, True))
    member(client, sweep, 1).send("fail")
    assert sweep.results(PATIENCE_S, check=False) == lenient.result(PATIENCE_S) == [0, None, 2]
    with pytest.raises(reprise.JobFailed, match="1 of its 3 items"):
        sweep.results()
    assert (strict.wait(PATIENCE_S).state, strict.status().reason) == ("refused", "dependency")
    assert "as told" in str(strict.why())
    [fault] = client.faults(job=lenient.id)
    assert {job.status().faults for job in (sweep, strict, lenient)} == {(fault.id,)}

    again = sweep.retry_failed()
    member(client, again, 1).send("go")
    assert again.results(PATIENCE_S) == client.submit(source=ECHO, after=again).result(PATIENCE_S) == [0, 1, 2]
    assert [run.parent for run in again.runs()] == [sweep.id, again.id, sweep.id]
    assert again.retry_failed().id == again.id
    assert again.status().faults == lenient.continue_with(source=ECHO).status().faults == (fault.id,)


def test_a_continuation_rests_on_the_jobs_whose_results_it_keeps(cluster, client, tmp_path):
    def earlier_jobs(args):
        (job := fit.continue_with(source=ECHO, args=args)).wait(PATIENCE_S)
        return cluster.cli_json("verify", job.export(tmp_path / f"{job.id}.evidence")).get("earlier_jobs", 0)

    sweep = client.map(source=POINT, items=[{"x": 1}, {"x": 2.0}])
    fit = client.submit(source=ECHO, after=sweep)
    taken = {"results": fit.result(PATIENCE_S), "sources": [run.id for run in sweep.runs()]}
    assert [earlier_jobs(args) for args in (None, taken | {"more": 1}, taken | {"results": [1, 3]})] == [2, 2, 0]


def test_diff_sees_that_a_continuation_sent_another_circuit(client):
    first = client.submit(source=SHOTS, args={"x": 0})
    first.wait(PATIENCE_S)
    same, other = (first.continue_with(source=SHOTS, args={"x": x}) for x in (0, 2 * math.pi))
    assert same.wait(PATIENCE_S).state == other.wait(PATIENCE_S).state == "succeeded"
    assert not first.diff(same).differences
    for job in first, same:
        assert "the commands differ" in job.diff(other).differences[0].detail


def test_diff_sees_that_a_continuation_gave_another_reply(client):
    def asked(job):
        with job.connect() as connection:
            connection.ask("go")
        job.wait(PATIENCE_S)
        return job

    source = 'def main(args):\n    m = recv()\n    reply(m.origin, args["x"], tag = m.tag)\n'
    first = asked(client.submit(source=source, args={"x": 0}))
    for x in (0, 1):
        assert len(first.diff(asked(first.continue_with(source=source, args={"x": x}))).differences) == x


def test_the_deepest_result_reaches_a_dependent(client):
    deep = client.submit(source="def main(args):\n    v = 1\n    for _ in range(200):\n        v = [v]\n    return v\n")
    later = client.submit(source='def main(args): return args["results"][0]', after=deep)
    assert later.result(PATIENCE_S) == deep.result()


def test_any_result_passes_through_a_retry_and_evidence(cluster, client, tmp_path):
    odd = 'def main(args):\n    return [float("nan"), -math.inf, math.inf, None, b"a", "],\\"\\n", 1.0][args["i"]]\n'
    again = client.map(source=odd, items=[{"i": i} for i in range(8)]).retry_failed()
    echo = client.submit(source=ECHO, after=again, after_any=True)
    expected = [math.nan, -math.inf, math.inf, None, {"base64": "YQ=="}, '],"\n', 1.0, None]
    assert repr(again.results(PATIENCE_S, check=False)) == repr(echo.result(PATIENCE_S)) == repr(expected)
    assert cluster.cli_json("verify", echo.export(tmp_path / "odd.evidence"))["earlier_jobs"] == 7


def test_a_large_array_is_cancelled_whole(client):
    sweep = client.map(source=POINT, items=({"x": x} for x in range(10_000)), args={"waits": True}, at_once=3)
    member(client, sweep, 2)
    sweep.cancel()
    assert sweep.wait(PATIENCE_S).state == "cancelled"
    assert [run.state for run in sweep.runs()] == ["cancelled"] * 3
    assert f"cancelled job {sweep.id}" in str(member(client, sweep, 2).why())


def test_one_file_proves_a_figure_back_to_its_shots(cluster, client, user, tmp_path):
    sweep = client.map(source=SHOTS, items=[{"x": 0}, {"x": math.pi}])
    fit = client.submit(source=ECHO, after=sweep)
    figure = client.submit(source=ECHO, after=[fit, sweep], readable_by=[f"{user}-reader"])
    assert len(figure.result(PATIENCE_S)) == 3
    for job, earlier in ((figure, 3), (sweep, 2)):
        verdict = cluster.cli_json("verify", job.export(tmp_path / f"{job.id}.evidence"))
        assert (verdict["verified"], verdict["earlier_jobs"], verdict["missing_jobs"]) == (True, earlier, [])
    assert figure.why("start").steps[-1].kind == "result"

    with reprise.connect(cluster.config, user=f"{user}-reader") as reader:
        partial = reader.job(figure.id).export(tmp_path / "partial.evidence")
        with pytest.raises(reprise.NotFound):
            reader.submit(source=ECHO, after=sweep.id)
    with pytest.raises(AssertionError, match="not verified: it lacks job"):
        cluster.cli("verify", partial)
    assert len(cluster.cli_json("verify", partial, "--partial")["missing_jobs"]) == 3
    with zipfile.ZipFile(partial) as file:
        assert not [name for name in file.namelist() if name.startswith("jobs/")]


def test_sharing_and_tags_reach_the_members_that_have_started(cluster, client, user):
    first = client.map(source=POINT, items=[{"x": 1}, {}], readable_by=[f"{user}-reader"])
    again = first.retry_failed()
    again.wait(PATIENCE_S)
    with reprise.connect(cluster.config, user=f"{user}-reader") as reader:
        assert len(reader.runs()) == 5
        again.unshare(f"{user}-reader")
        assert not reader.runs()
        again.share(f"{user}-reader")
        again.tag(figure="3")
        assert [run.tags for run in reader.job(again.id).runs()] == [{"figure": "3"}] * 2


def test_a_hold_keeps_all_that_a_jobs_evidence_needs(client):
    def held():
        return {run.id for run in client.runs("hold = true")}

    fit = client.submit(
        source=ECHO, after=client.map(source=POINT, items=[{"x": 1}, {}]).retry_failed(), after_any=True
    )
    figure = client.submit(source=ECHO, after=fit)
    figure.wait(PATIENCE_S)
    figure.hold()
    assert len(study := held()) == 7
    figure.unhold()
    assert held() == study - {figure.id}


def test_a_schedule_starts_jobs_and_logs_its_misses(client):
    often = client.schedule(source=POINT, args={"x": 1, "waits": True}, cron="* * * * * *", tz="Asia/Kathmandu")
    assert often.status().state == "scheduled"
    eventually(lambda: any("still running" in miss.why for miss in often.status().members.misses))
    [first] = client.runs(f"parent = {often.id}")
    client.job(first.id).send("go")
    eventually(lambda: len(client.runs(f"parent = {often.id}")) == 2)
    often.cancel()
    assert (often.wait(PATIENCE_S).state, often.status().members.succeeded) == ("cancelled", 1)


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"items": []}, "at least one item"),
        ({"items": [1]}, "item 0 is not an object"),
        ({"items": [{}] * 100_001}, "the limit is 100000"),
        ({"items": [{"x": 1}], "args": {"x": 2}}, "an argument of every member"),
        ({"items": [{}], "retries": 10}, "the limit is 9"),
        ({"items": [{}], "args": {"results": 1}, "after": 1}, "rename yours"),
    ],
)
def test_bad_arrays_are_refused(client, options, error):
    with pytest.raises(reprise.ApiError, match=error):
        client.map(source=POINT, **options)
