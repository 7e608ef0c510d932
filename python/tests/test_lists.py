"""A session sends a list's commands ahead, and a vendor gets them as one job. Each still runs once, and in order."""

from collections import Counter
from itertools import pairwise
from math import pi

import pytest
from cluster import PATIENCE_S, Cluster, Provider, events, eventually
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from vendor import DEADLY_SHOTS

from reprise import Command
from reprise.qiskit import Sampler, get_backend

CHIP = "service/chip"


def spelling(number, shots=3):
    """Each of its shots is the number."""
    flips = " ".join(f"x q[{bit}];" for bit in range(10) if number >> bit & 1)
    return Command(f"qubit[10] q; bit[10] c; {flips} c = measure q;", shots=shots)


def spelled(outcomes):
    return [int(max(each.counts), 2) if each.ok else each.error for each in outcomes]


def most_in_flight(job):
    flying, most = set(), 0
    for record in (each.fields for each in job.records("sent", "delivery")):
        if "reservation" in record:
            flying.add(record["tag"])
        elif record.get("kind") == "result":
            flying.discard(record.get("tag"))
        most = max(most, len(flying))
    return most


@pytest.mark.usefixtures("noiseless")
def test_a_list_in_several_requests_is_sent_ahead_and_runs_once_in_order(client):
    padded = [Command(spelling(n).program + " " * 2000, shots=3) for n in range(600)]
    with client.session("alpha/q0") as session:
        assert spelled(session.submit(padded).result(PATIENCE_S)) == list(range(600))
    ran = list(session.job.commands())
    assert [each.request["program"] for each in ran] == [each.program for each in padded]
    assert sum("follows" not in each.request for each in ran) <= 3 and most_in_flight(session.job) > 1


@pytest.mark.usefixtures("noiseless")
def test_no_command_that_was_sent_ahead_overtakes_one_that_fails_or_is_split(client, admin):
    commands = [spelling(n) for n in range(40)]
    commands[10], commands[20] = Command("not a circuit"), spelling(20, shots=1100)
    admin.tune("beta/q0", shot_s=0.001)
    try:
        with client.session("beta/q0", 1) as session:
            outcomes = session.submit(commands).result(PATIENCE_S)
    finally:
        admin.tune("beta/q0", shot_s=0.000002)
    assert [n for n, each in enumerate(spelled(outcomes)) if each != n] == [10]
    order = [int(max(each.value["counts"]), 2) for each in session.job.commands() if not each.error]
    assert order == sorted(order) and {n for n, times in Counter(order).items() if times > 1} == {20}


def test_a_booking_withdraws_what_it_has_sent_ahead_for_a_batch_that_is_cancelled(client, admin):
    with client.book("beta/q0", 600) as booking:
        booking.submit([spelling(0)]).result(PATIENCE_S)
        admin.tune("beta/q0", shot_s=60)
        try:
            batch = booking.submit([spelling(1)] * 3)
            eventually(lambda: len(list(booking.job.commands())) > 2)
            batch.cancel()
            assert spelled(batch.result(PATIENCE_S)) == ["cancelled"] * 3
            eventually(lambda: list(booking.job.commands())[-1].request.get("withdraws"))
        finally:
            admin.tune("beta/q0", shot_s=0.000002)
        booking.cancel()


def test_a_run_frees_its_device_though_its_client_never_closes_the_session(client):
    session = client.session("alpha/q0", idle=60)
    session._submit([spelling(1)], 1, {"stream": False, "alone": True}).result(PATIENCE_S)
    assert eventually(lambda: events(session.job, "detached"))[0]["rule"] == "closed"


@pytest.fixture(scope="module")
def provider(binary, tmp_path_factory):
    """In a cluster of its own, since it would change what other tests get."""
    grid = Cluster(binary, tmp_path_factory.mktemp("grid"))
    provider = Provider(grid, "service", tmp_path_factory.mktemp("service"))
    yield provider
    provider.stop()
    grid.stop()


@pytest.fixture
def service(provider):
    provider.await_up()
    (provider.folder / "runs").write_text("")
    yield provider
    names = " ".join(provider.runs()).split()
    assert len(names) == len(set(names))


@pytest.fixture
def session(service):
    """One that has heard how many circuits the device takes."""
    with service.cluster.operator.session(CHIP) as session:
        session.submit([spelling(0)]).result(PATIENCE_S)
        (service.folder / "runs").write_text("")
        yield session


def sizes(service):
    return [len(each.split()) for each in service.runs()]


def test_a_vendor_gets_a_list_in_few_jobs_each_of_one_number_of_shots(service, session):
    commands = [spelling(n, shots=3 if n < 100 else 4) for n in range(110)]
    outcomes = session.submit(commands).result(PATIENCE_S)
    assert spelled(outcomes) == list(range(110))
    assert [sum(each.counts.values()) for each in outcomes] == [each.shots for each in commands]
    assert sum(sizes(service)) == 110 and max(sizes(service)) == 40 and len(sizes(service)) < 10


def test_a_vendor_gets_the_rows_of_several_pubs_together(service, session):
    pubs = []
    for width in 1, 2:
        (circuit := QuantumCircuit(width)).rx(Parameter("a"), width - 1)
        pubs.append((circuit.measure_all(inplace=False), [[pi * (row % 2)] for row in range(30)]))
    results = Sampler(get_backend(session)).run(pubs, shots=5).result(PATIENCE_S)
    for width, result in enumerate(results):
        assert result.data.meas.array.reshape(30, 5).tolist() == [[row % 2 << width] * 5 for row in range(30)]
    assert sum(sizes(service)) == 60 and len(sizes(service)) <= 3


def test_a_bad_circuit_fails_alone_and_a_failed_job_is_not_sent_again(service, session):
    commands = [spelling(n, shots=DEADLY_SHOTS if 5 <= n < 10 else 3) for n in range(15)]
    commands[2] = Command("qubit q; int n = 0; bit c; c = measure q; if (c) n += 1; if (n == 1) x q;", shots=3)
    got = spelled(session.submit(commands).result(PATIENCE_S))
    assert [n for n in range(15) if got[n] != n] == [2, *range(5, 10)]
    assert all("refused the job" in each for each in got[5:10]) and sum(sizes(service)) == 14


def test_a_revocation_cancels_a_vendors_job_and_its_circuits_run_in_the_next_window(service, session):
    admin = service.cluster.operator.admin
    with service.being("slow"):
        batch = session.submit([spelling(n) for n in range(10)])
        eventually(service.runs)
        admin.fail(CHIP)
        eventually(lambda: "cancelled" in service.runs())
    admin.restore(CHIP)
    assert spelled(batch.result(PATIENCE_S)) == list(range(10))


def test_no_circuit_of_a_job_whose_outcome_is_unknown_is_sent_again(service, session):
    with service.being("slow"):
        batch = session.submit([spelling(n) for n in range(60)])
        (begun,) = eventually(lambda: sizes(service))
        service.agent().kill()
        service.stop()
    service.start()
    got = spelled(batch.result(2 * PATIENCE_S))
    assert begun > 1 and got[:begun] == ["outcome_unknown"] * begun and got[40:] == list(range(40, 60))
    assert sum(sizes(service)) <= 60


def test_a_vendor_is_asked_about_a_job_at_most_twenty_times_a_second(service, session):
    (polls := service.folder / "polls").write_text("")
    with service.being("slow"):
        batch = session.submit([spelling(1)])
        eventually(lambda: len(polls.read_text().split()) > 5)
    batch.result(PATIENCE_S)
    assert all(later - at >= 0.05 for at, later in pairwise(map(float, polls.read_text().split())))
