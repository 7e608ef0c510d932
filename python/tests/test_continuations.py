"""A script's continuation pays for nothing that the first job has."""

import json
import sys
from contextlib import chdir

import pytest
from cluster import eventually
from programs import SPELL
from script_runs import angles, confirmed, job_of, logged, printed
from test_sweeps import paid, slow  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def go_on(cluster, client, scripts, user, monkeypatch):
    monkeypatch.setitem(cluster.environment, "NOTES", str(scripts.notes))

    def go_on(job, *arguments):
        with chdir(scripts.folder):
            said = cluster.cli(
                "rerun",
                job,
                "--as",
                user,
                "--python",
                sys.executable,
                "--json",
                "--continue",
                "--no-sandbox",
                *arguments,
            )
        return client.job(json.loads(said.splitlines()[-1])["job"])

    return go_on


def test_other_tags_cost_no_device_time(client, scripts, go_on):
    source = """
        import sys
        rounds = int(sys.argv[1])
        session = client.session(tags={"rounds": rounds})
        assert session.job.tag(twice=2 * rounds).tags["twice"]
        if rounds > 2:
            reprise.tag("long")
        for n in range(rounds):
            session.run(RABI, {"theta": n})
    """
    continued = go_on(scripts.run(source, "--", 2).job, "--", 3)
    assert angles(client, continued.id) == [2]
    assert continued.status().tags == {"rounds": "3", "twice": "6", "long": ""}


def test_finished_rows_and_commands_of_unfinished_batches_are_borrowed(client, admin, scripts, go_on, slow):
    source = f"""
        import json
        sweeps = [reprise.Command({SPELL!r}, {{"n": n}}) for n in (7, [8, 9], range(600), [5])]
        batches = [client.session(name).submit(sweeps, shots=100) for name in ("alpha/q0", "beta/q0")]
        for batch in batches:
            rows = [row for outcome in batch.result() for row in outcome.rows or [outcome]]
            print(json.dumps([[row.counts, row.settings["shot_s"]] for row in rows]))
    """
    with scripts.start(scripts.write(source)) as host:
        first = client.job(job_of(host))
        eventually(lambda: len({each.device for each in first.commands() if len(each.streamed) > 2}) == 2)
        first.cancel()
    printed(client, first.id)
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.000002)
    continued = go_on(first.id)
    lines = printed(client, continued.id)
    for counts, settings in (zip(*json.loads(line), strict=True) for line in lines):
        assert list(counts) == [{f"{n:010b}": 100} for n in (7, 8, 9, *range(600), 5)]
        assert list(settings) == sorted(settings, reverse=True) and (settings[5], settings[-1]) == (0.001, 0.000002)
    # A row that the cancel overtook is in the journal, but its session never passed it on.
    log = list(first.records())
    passed_on = [i for i, each in enumerate(log) if each.kind == "sent" and "row" in each.fields.get("payload", ())]
    assert len(lines) == 2 and paid(continued) == (2 * 603 - len(passed_on)) * 100
    held = [each for each in log[passed_on[-1] :] if each.kind == "delivery" and each.epoch < log[-1].epoch]
    assert sum(each.fields["kind"] == "result" for each in held) <= 2  # Each session may be in the middle of one.
    listed = list(continued.commands())
    assert all(each.streamed for each in listed if not each.borrowed_job)
    assert sum(len(each.streamed) for each in listed if each.borrowed_job) == len(passed_on)


def test_a_continuation_lists_what_it_borrowed_and_counts_what_it_left(cluster, client, scripts, go_on, user, tmp_path):
    source = """
        import sys
        session = client.session("alpha/q0")
        for n in sys.argv[1]:
            session.submit([reprise.Command(RABI, {"theta": int(n) + half}) for half in (0, 0.5)]).result()
    """
    first = client.job(scripts.run(source, "--", "123").job)
    for numbers, borrowed in ("123", 6), ("14", 2), ("4", 0):
        continued = go_on(first.id, "--", numbers)
        assert confirmed(continued).unused_outcomes == 6 - borrowed
        listed = list(continued.commands())
        assert [each.request["inputs"]["theta"] for each in listed] == [int(n) + x for n in numbers for x in (0, 0.5)]
        lent = [(each.borrowed_job, each.device, each.value, each.settings) for each in listed if each.borrowed_job]
        assert lent == [(first.id, each.device, each.value, each.settings) for each in first.commands()][:borrowed]
        cluster.cli("export", continued.id, "--as", user, "--out", tmp_path / numbers)
        assert cluster.cli("commands", tmp_path / numbers) == cluster.cli("commands", continued.id, "--as", user)


def test_a_session_with_other_needs_borrows_nothing(scripts, go_on):
    source = """
        import sys
        session = client.session(needs={"providers": [sys.argv[1]]})
        print(session.run(RABI, {"theta": 1}).device.split("/")[0])
    """
    assert go_on(scripts.run(source, "--", "alpha").job, "--", "beta").output() == "beta\n"


def test_the_wait_that_a_script_failed_of_is_not_borrowed(scripts, go_on):
    source = """
        import sys
        print(client.submit(source="def main(args):\\n  sleep(1)\\n  return 5").result(timeout=float(sys.argv[1])))
    """
    assert go_on(scripts.run(source, "--", 0).job, "--", 50).output() == "5\n"


NEEDS = """
def work():
    window = book("quantum", 2, needs = {"providers": ["%s"]})
    run(window, "qubit q; bit c; h q; c = measure q;")
    return window.device.split("/")[0]

def main(args):
    spawn(work, domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""


def test_a_booking_with_other_needs_borrows_nothing(client):
    job = client.submit(source=NEEDS % "alpha")
    job.result(60)
    assert job.continue_with(source=NEEDS % "beta").result(60) == "beta"


SCALES = """
def measure():
    shots, scale = 0, 1
    message = recv(kind = "message")
    if message.tag == 1:
        scale, message = message.value, recv(kind = "message")
    window = book("quantum", 60)
    for _ in range(4):
        outcome = run(window, "qubit[8] q; bit[8] c; h q; c = measure q;", shots = message.value, packed = True)
        shots += outcome.value["rows"][0]["shots"]
    release(window)
    send(pid(0, 0), shots * scale)

def main(args):
    if part() == 1:
        spawn(measure, domain = "quantum")
        send(pid(0, 0), "ready")
        return
    send(pid(1, 1), 7, tag = 1)
    recv()
    send(pid(1, 1), 100000)
    return recv().value
"""


def test_a_large_loan_drops_no_message_between_parts(client):
    job = client.submit(source=SCALES, parts=2)
    first = job.result(120)
    assert job.continue_with(source=SCALES).result(120) == first


def test_a_continuation_names_each_file_that_may_get_lines_twice(client, scripts, go_on):
    source = """
        import sys
        open("begun.csv", "w").write("header\\n")
        for n in range(int(sys.argv[1])):
            for name in "rows.csv", "begun.csv", f"own-{sys.argv[1]}.csv":
                with open(name, "a") as file: file.write(f"{n}\\n")
    """
    first = scripts.run(source, "--", 2)
    continued = go_on(first.job, "--", 3)
    printed(client, continued.id)
    (warning,) = (each["text"] for each in logged(client, continued.id, "script.output"))
    assert "rows.csv may get lines twice" in warning and "first 4 bytes" in warning and "twice" not in first.stderr


@pytest.mark.known_bug("the row is there twice")
def test_a_continuation_adds_no_row_twice(client, scripts, go_on):
    first = scripts.run("import sys\nfor n in range(int(sys.argv[1])): print(n, file=open('rows', 'a'))", "--", 1)
    printed(client, go_on(first.job, "--", 2).id)
    assert (scripts.folder / "rows").read_text() == "0\n1\n", "the row is there twice"


def test_a_borrowed_window_whose_time_has_passed_starts_now(client, scripts, go_on):
    # The continuation borrows the time that the job has read.
    # One that is taken, or late on a busy machine, is not the subject.
    source = """
        import datetime, sys, time
        def book(make):
            for lead in 2, 4, 8, 16, 32:
                at = datetime.datetime.fromtimestamp(reprise.now() + lead, datetime.UTC)
                try: return make(at), at.timestamp()
                except reprise.DeviceError: pass
        alone, first = book(lambda at: client.book("alpha/q0", 5, at=at))
        (joint,), second = book(lambda at: client.book_together(["beta/q0"], 5, at=at))
        if sys.argv[1:]:
            time.sleep(max(0, first - time.time(), second - time.time()))
            for theta, booked in enumerate([alone, joint]): booked.run(RABI, inputs=dict(theta=theta))
    """
    assert angles(client, go_on(scripts.run(source).job, "--", "measure").id) == [0, 1]
