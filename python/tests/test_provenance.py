"""A session keeps its device, and every result says where and how it was made."""

import pytest
from cluster import events, eventually, granted
from programs import BELL
from qiskit import QuantumCircuit

from reprise.qiskit import Estimator, Sampler, get_backend

ZERO = QuantumCircuit(1)
MEASURED = ZERO.measure_all(inplace=False)


@pytest.fixture
def fail(client, admin):
    """Takes a device down until the test's end."""
    failed = []

    def fail(device):
        failed.append(device)
        admin.fail(device)
        eventually(lambda: client.device(device).down)

    yield fail
    for device in failed:
        admin.restore(device)
    eventually(lambda: not any(each.down for each in client.devices()))


@pytest.fixture
def tune(admin):
    yield lambda **settings: admin.tune("beta/q1", **settings)
    admin.tune("beta/q1", readout_error=0.002, noisy_share=0, shot_s=0.000002)


@pytest.mark.parametrize("learns", ["run", "hold"])
@pytest.mark.parametrize("holds", [{}, {"idle": 0}, {"seconds": 0.5}], ids=["holding", "idle", "ended"])
def test_a_session_waits_for_its_first_device(client, admin, fail, learns, holds):
    with client.session(**holds) as session:
        first = session.run(BELL, timeout=60).device if learns == "run" else session.hold(60).device
        eventually(lambda: not holds or not client.reservations(job=session.id))
        fail(first)
        batch = session.submit([BELL])
        eventually(lambda: batch.done() or f"{first} to come back" in str(session.job.status().waiting_for))
        admin.restore(first)
        assert batch.result(60)[0].ok
    assert {each.device for each in session.job.commands()} == {first}


def test_a_session_queues_for_its_device_though_others_are_free(client):
    with client.session(idle=0) as session:
        first = session.run(BELL, timeout=60).device
        eventually(lambda: events(session.job, "detached"))
        with client.book(first, 600):
            batch = session.submit([BELL])
            eventually(lambda: f"its turn on {first}" in str(session.job.status().waiting_for))
        assert batch.result(60)[0].device == first


def test_a_backends_session_keeps_the_device_of_a_booking_that_it_outlasts(client):
    with client.book("beta/q1", 600) as booking, get_backend(client=client).session() as backend:
        assert backend.run(MEASURED).batch.session.id == booking.id
        booking.close()
        booking.job.wait(60)
        assert [backend.run(MEASURED).result(60).device for _ in range(4)] == ["beta/q1"] * 4


def test_a_session_moves_if_its_owner_allows_it(client, fail):
    with get_backend(client=client).session(move=True) as backend:
        first = backend.run(MEASURED).result(60).device
        fail(first)
        assert backend.run(MEASURED).result(60).device not in (first, None)


@pytest.mark.parametrize("move", [False, True])
def test_one_run_spans_two_devices_only_if_it_may_move(client, admin, fail, move):
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.001)
    try:
        job = Sampler(get_backend(client=client, move=move)).run([(MEASURED, None, 1), (MEASURED, None, 30_000)])
        first = eventually(job.circuits.batch.so_far)[0].device
        fail(first)
    finally:
        for provider in ("alpha", "beta"):
            admin.tune(provider, shot_s=0.000002)
    session = job.circuits.batch.session
    if move:  # The command may have begun again there while that was still slow.
        fail(eventually(lambda: granted(session.job)[1:])[0]["device"])
    else:
        admin.restore(first)
    result = job.result(60)
    devices = [pub.metadata["device"] for pub in result]
    assert (devices[0], devices[1] != first) == (first, move)
    assert result.metadata["device"] == (", ".join(devices) if move else first)


def test_every_result_names_its_device_settings_and_noisy_mark(client, tune):
    def named(backend):
        run = backend.run([MEASURED] * 2)
        for result in run.result(60), backend.retrieve_job(run.job_id()).result(60):
            yield result.to_dict()
            yield from (each.to_dict() for each in result.results)
        for primitive, pub in (Sampler(backend), MEASURED), (Estimator(backend), (ZERO, ["X", "Z"])):
            job = primitive.run([pub] * 2)
            for result in job.result(60), primitive.retrieve_job(job.job_id()).result(60):
                yield from (each.metadata for each in (result, *result))
        yield from (vars(backend.held.run(BELL, stream=stream, timeout=60)) for stream in (False, True))

    with get_backend("beta/q1", client=client).session() as backend:
        for error, noisy in (0.1, False), (0.2, True):
            tune(readout_error=error, noisy_share=int(noisy))
            for each in named(backend):
                got = each["device"], each["settings"]["readout_error"], each["later_settings"], each["noisy"]
                assert got == ("beta/q1", error, [], noisy)


def test_a_command_in_pieces_names_each_of_its_settings(client, tune):
    tune(shot_s=0.001, readout_error=0.1)
    with client.session("beta/q1", 2) as session:
        batch = session.submit([BELL], shots=30_000)
        eventually(lambda: any(each.value for each in session.job.commands() if not each.error))
        tune(shot_s=0.000002, readout_error=0.2)
        (long,), short = batch.result(60), session.run(BELL, timeout=60)
    assert [each["readout_error"] for each in (long.settings, *long.later_settings)] == [0.1, 0.2]
    assert (short.settings, short.later_settings) == (long.later_settings[0], [])


def test_a_command_that_keeps_losing_its_shots_to_moves_is_given_up(client, admin, fail):
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.001)
    session = client.session(move=True)
    batch, left = session.submit([BELL], shots=50_000, stream=True), []

    def streaming():
        return next((each.device for each in session.job.commands() if each.streamed and each.device not in left), None)

    for _ in range(3):
        left.append(eventually(streaming))
        fail(left[-1])
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.000002)
    assert batch.result(60)[0].error == "revoked"


def cut_command(client, admin, request):
    """Starts a command that takes many turns of a session that may move, and returns it with its device."""
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.001)
        request.addfinalizer(lambda provider=provider: admin.tune(provider, shot_s=0.000002))
    session = client.session(seconds=1, move=True)
    request.addfinalizer(session.cancel)
    batch = session.submit([BELL], shots=100_000, stream=True)
    return batch, eventually(lambda: next((each.device for each in session.job.commands() if each.streamed), None))


@pytest.mark.known_bug("TimeoutError")
def test_a_session_that_may_move_leaves_a_device_that_is_booked_for_long(client, admin, request):
    batch, device = cut_command(client, admin, request)
    with client.book(device, 600) as rival:
        rival.run(BELL, timeout=60)
        for provider in ("alpha", "beta"):
            admin.tune(provider, shot_s=0.000002)
        assert batch.result(8)[0].ok


def test_a_session_that_may_move_leaves_a_device_that_fails_between_two_turns(client, admin, fail, request):
    batch, device = cut_command(client, admin, request)
    with client.book(device, 600) as rival:
        rival.run(BELL, timeout=60)
        fail(device)
        for provider in ("alpha", "beta"):
            admin.tune(provider, shot_s=0.000002)
        assert batch.result(60)[0].ok


def test_a_session_that_may_move_waits_for_a_device_that_is_only_busy(client, admin, request):
    for provider in ("alpha", "beta"):
        admin.tune(provider, shot_s=0.001)
        request.addfinalizer(lambda provider=provider: admin.tune(provider, shot_s=0.000002))
    session = client.session(seconds=1, move=True)
    request.addfinalizer(session.cancel)
    batch = session.submit([BELL], shots=100_000, stream=True)
    device = eventually(lambda: next((each.device for each in session.job.commands() if each.streamed), None))
    with client.book(device, 600) as rival:
        rival.run(BELL, shots=3000, timeout=60)
        for provider in ("alpha", "beta"):
            admin.tune(provider, shot_s=0.000002)
    (outcome,) = batch.result(60)
    session.cancel(), session.job.wait(60)
    stalled = {event["rule"] for event in events(session.job, "detached")} & {"revoked", "window_missed"}
    assert outcome.ok and (outcome.device == device or stalled)
