"""Devices that return more or less than the simulated ones do."""

import math

import pytest
from cluster import Cluster, eventually, granted
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.exceptions import QiskitError
from qiskit.primitives import BackendSamplerV2
from qiskit.providers import JobStatus
from script_runs import Scripts, finished, job_of
from test_providers import client, grid, provide  # noqa: F401

import reprise
from reprise.qiskit import Estimator, Sampler, get_backend

MEASURE = "qubit q; bit c; c = measure q;"
ONE = QuantumCircuit(1).measure_all(inplace=False)
DIAL = "input float a; qubit q; bit c; rx(a) q; c = measure q;"
# Too many for a window of 2 s.
MANY = 4000


@pytest.fixture(scope="module")
def odd(grid, tmp_path_factory):  # noqa: F811
    yield from provide("odd", grid, tmp_path_factory)


@pytest.fixture
def run(client, odd):  # noqa: F811
    def run(device, program, shots, stream=False):
        # Only many shots are to meet a window's end. On a busy machine, any would.
        with client.session("odd/" + device, 2 if shots == MANY else 60) as session:
            return session.submit([program], shots=shots, stream=stream).result(60)[0]

    return run


@pytest.fixture
def backend(client, odd):  # noqa: F811
    return lambda device: get_backend("odd/" + device, client=client, seconds=2)


@pytest.mark.parametrize("stream", [False, True])
def test_pieces_without_single_shots_are_joined(run, stream):
    assert run("counts", MEASURE, MANY, stream).counts == {"1": MANY}
    outcome = run("scripted", {"each": {"samples": [0.5]}, "once": {"phases": [0.5]}}, MANY, stream)
    assert (outcome.value, outcome.shots) == ({"phases": [0.5], "samples": [[0.5]] * MANY}, [])


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("program", "name"),
    [
        ({"each": {"samples": [0.5], "energies": -1}}, '"energies"'),
        ({"each": {"energies": -1}, "shot": {"phases": [0]}}, '"energies"'),
        ({"each": [1]}, "its outcome"),
        ({"each": {"counts": 1}}, '"counts"'),
        ({"once": {"counts": {"0": 0.5}}}, '"counts"'),
        ({"once": {"samples": {"a": 1}}}, '"samples"'),
    ],
)
def test_what_cannot_be_joined_is_refused_by_name(run, program, name, stream):
    assert f"no rule to join {name};" in str(run("scripted", program, MANY, stream).error)
    assert run("scripted", program, 10, stream).ok


def test_a_shot_keeps_all_that_its_device_says(run):
    shot = {"phases": [0.5], "energy": -1}
    outcome = run("scripted", {"shot": shot, "each": {"samples": 1}}, MANY, stream=True)
    assert outcome.error is None
    assert outcome.shots == [shot | {"shot": n} for n in range(MANY)]
    assert outcome.value == {"samples": [1] * MANY}


@pytest.mark.parametrize("stalls", [{"2": 100}, {"2": 100, "4": 7}, {"5": 100}, {"12": 225}, {"19": 175}])
def test_a_piece_that_loses_its_outcome_is_taken_again(run, stalls):
    outcome = run("scripted", {"stalls": stalls}, MANY, stream=True)
    assert outcome.error is None
    assert [shot["shot"] for shot in outcome.shots] == list(range(MANY))
    assert [shot["piece"] for shot in outcome.shots] == outcome.value["samples"]


@pytest.mark.known_bug("no rule to join")
def test_so_is_one_in_a_booking(client, odd):  # noqa: F811
    with client.book("odd/scripted", 60) as booking:
        batch = booking.submit([{"stalls": {"1": 100}}], shots=200, stream=True)
        eventually(lambda: len(list(booking.job.records("delivery"))) > 100)
        odd.cluster.operator.admin.fail("odd/scripted", seconds=1)
        assert batch.result(60)[0].error is None


@pytest.mark.known_bug("no rule to join|nothing says how many")
def test_a_command_outlasts_two_cuts_before_its_first_outcome(run):
    assert run("scripted", {"stalls": {"2": 100, "3": 100}}, MANY, stream=True).error is None


@pytest.mark.parametrize("shot", [{"bits": "1"}, {"volts": 1}])
def test_an_outcome_of_one_piece_is_as_its_device_gave_it(run, shot):
    assert run("scripted", {"shot": shot, "once": {"counts": {"up": 2}}}, 2, stream=True).counts == {"up": 2}
    assert run("scripted", {"shot": shot, "each": [7]}, 2, stream=True).value == [7, 7]


def test_large_entries_of_unusual_types_arrive_whole(run):
    once = {"counts": list(range(200_000)), "samples": {str(n): "x" * 100 for n in range(11_000)}}
    assert run("scripted", {"once": once}, 1).value == once


@pytest.mark.parametrize(
    ("key", "element", "rows", "arrives"),
    [
        ("samples", 1, [4096] * 1800, True),
        ("samples", 0.123456789, [200_000] * 2 + [1] * 20, True),
        ("samples", 0.123456789, [1, 400_000], False),
        ("samples", 1, [7_400_000], False),
        ("spins", 1, [4096] * 1800, False),
    ],
)
def test_no_large_outcome_ends_its_session(client, odd, key, element, rows, arrives):  # noqa: F811
    with client.session("odd/scripted") as session:
        batch = session.submit([{"key": key, "element": element, "rows": rows}, {"once": {"next": 1}}], shots=1)
        large, following = batch.result(120)
    assert following.value == {"next": 1}
    if arrives:
        assert large.value == {key: [[element] * length for length in rows]}
    else:
        assert str(large.error).startswith("limit: the result is too large")


def test_shots_of_nested_phases_do_not_end_their_session(run):
    phases = [[0.123456789] * 10_000]
    assert run("scripted", {"shot": {"phases": phases}}, 40, stream=True).shots == [phases] * 40


def test_shots_of_a_phase_and_a_trace_do_not_end_their_session(run):
    assert run("scripted", {"traces": [20_000] * 30}, 30, stream=True).shots == [[0.5, [0.123456789] * 20_000]] * 30


def test_millions_of_small_samples_do_not_end_their_session(client, odd):  # noqa: F811
    with client.session("odd/scripted") as session:
        assert session.run({"flat": 7_400_000}, shots=1, timeout=120).value == {"samples": [1] * 7_400_000}


def test_large_shots_do_not_end_their_session(run):
    outcome = run("scripted", {"lengths": [400_000, 3_900_000, 1]}, 3, stream=True)
    assert [len(shot["trace"]) for shot in outcome.shots] == [400_000, 3_900_000, 1]
    outcome = run("scripted", {"lengths": [1, 4_194_270, 1]}, 3, stream=True)
    assert (len(outcome.shots), outcome.error) == (1, "limit: the result is too large; take fewer shots")


@pytest.mark.parametrize("value", [{"phases": [0.5], "samples": []}, {"counts": {"1": 1}}])
@pytest.mark.parametrize(("shots", "heavy"), [(1, 0), (3, 0), (3, 1), (3, 2)])
def test_a_shot_that_overflows_the_mailbox_fails_its_command(client, odd, value, shots, heavy):  # noqa: F811
    with client.session("odd/scripted", memory_mib=16) as session:
        commands = [{"heavy": [heavy, shots], "once": value}, {"shot": {"bits": "1"}}]
        outcome, following = session.submit(commands, shots=shots, stream=True).result(60)
    assert "give it more memory_mib" in str(outcome.error)
    assert outcome.shots == [[0.5]] * heavy
    assert (following.error, following.shots) == (None, ["1"] * shots)


def test_shots_that_come_faster_than_a_session_takes_them_go_on_in_pieces(client, odd):  # noqa: F811
    phases = [1] * 10_000
    command = {"shot": {"phases": phases}, "once": {"phases": [1], "samples": []}}
    with client.session("odd/scripted", memory_mib=16) as session:
        outcomes = session.submit([command] * 5, shots=200, stream=True).result(120)
    assert [(each.error, each.shots == [phases] * 200) for each in outcomes] == [(None, True)] * 5


@pytest.mark.parametrize("key", ["trace", "phases"])
def test_shots_with_short_json_do_not_fill_their_session(client, odd, key):  # noqa: F811
    row = [{}] * 100
    with client.session("odd/scripted", memory_mib=4) as session:
        outcome = session.run({"repeated": [key, row, 10]}, shots=1400, stream=True, timeout=120)
    assert [shot if key == "phases" else shot[key] for shot in outcome.shots] == [[row] * 10] * 1400


def test_commands_that_are_to_run_again_keep_no_shots_in_their_session(client, odd):  # noqa: F811
    command = {"repeated": ["phases", 0.5, 9000], "fit": 2, "sleep": 0.03}
    with client.session("odd/scripted", memory_mib=4) as session:
        outcomes = session.submit([command] * 30, shots=3, stream=True).result(120)
    assert [(each.error, each.shots == [[0.5] * 9000] * 3) for each in outcomes] == [(None, True)] * 30


def test_pieces_grow_back_after_an_estimate_that_was_too_low(client, odd):  # noqa: F811
    command = {"estimates": {"500": 400, "50": 8}, "each": {"samples": 1}}
    with client.session("odd/scripted", 60) as session:
        outcome = session.run(command, shots=500, timeout=120)
    assert outcome.value == {"samples": [1] * 500}
    assert len(list(session.job.commands())) < 50


def test_shots_of_nearly_half_the_memory_do_not_end_their_session(client, odd):  # noqa: F811
    # The shot fits the mailbox, but not beside this command and its own JSON.
    command = {"repeated": ["phases", 1, 130_000], "note": "x" * 1_000_000}
    with client.session("odd/scripted", memory_mib=4) as session:
        (outcome,) = session.submit([command], shots=1, stream=True).result(120)
    assert outcome.ok or "give it more memory_mib" in str(outcome.error)


@pytest.mark.parametrize("size", [1_040_000, 1_400_000])
def test_a_command_of_a_third_of_the_memory_does_not_end_its_session(client, odd, size):  # noqa: F811
    small = {"repeated": ["phases", 1, 1]}
    with client.session("odd/scripted", memory_mib=4) as session:
        try:
            session.submit([small | {"note": "x" * size}], shots=1, stream=True).result(120)
        except reprise.RepriseError as error:
            assert "memory_mib" in str(error)
        assert session.run(small, shots=1, timeout=120).ok


LATE_READER = """
def read():
    window = book("odd/scripted", 30)
    run(window, {"shot": {"phases": [1] * 10000}}, shots = 200, stream = True, wait = False)
    run(window, {})  # it ends after the stream, so all shots have come by then
    shots = 0
    while not recv().last:
        shots += 1
    return shots

def main(args):
    spawn(read, domain = "analog", watch = True)
    return recv(kind = "exit").value
"""


def test_a_continuation_cuts_a_stream_where_its_job_did(client, odd):  # noqa: F811
    job = client.submit(source=LATE_READER, memory_mib=16)
    shots = job.result(60)
    assert 0 < shots < 200
    assert job.rerun(source=LATE_READER).result == shots
    assert job.continue_with(source=LATE_READER).result(60) == shots, "it was cut elsewhere"


def test_shots_that_a_device_leaves_out_are_not_replaced(run, backend):
    outcome = run("scripted", {"powers": [1, 2], "once": {"energy": -1}}, 3, stream=True)
    assert (outcome.error, outcome.value, [shot["word"] for shot in outcome.shots]) == (None, {"energy": -1}, [2, 4])
    assert run("choosy", MEASURE, 10, stream=True).counts == {"1": 5}
    assert MANY // 3 < len(run("choosy", MEASURE, MANY, stream=True).shots) <= MANY // 2
    rows = run("choosy", reprise.Command(DIAL, {"a": [0, 1]}), 10, stream=True).rows
    assert [row.counts for row in rows] == [{"1": 5}] * 2
    with pytest.raises(QiskitError, match="gave 5 of 10 shots"):
        Sampler(backend("choosy")).run([ONE], shots=10).result(60)


def heralded(every, packed=False):
    return reprise.Command("input float every;" + MEASURE, {"every": every}, packed=packed)


@pytest.mark.parametrize("packed", [False, True])
def test_a_piece_in_which_no_shot_was_kept_spoils_no_other(run, packed):
    outcome = run("heralded", heralded(400, packed), MANY, stream=not packed)
    # The device's count runs on through each piece that is lost, which can shift a shot in or out.
    assert outcome.error is None and 4 <= len((outcome.rows or [outcome])[0].shots) <= 16


@pytest.mark.parametrize("device", ["numbered", "unnumbered"])
def test_shots_that_a_device_leaves_out_are_not_replaced_in_the_next_turn(run, device):
    outcome = run(device, heralded(4), MANY, stream=True)
    if device == "unnumbered" and outcome.error:
        assert "nothing says how many" in outcome.error
    else:
        assert outcome.error is None and abs(len(outcome.shots) - MANY // 4) < 50


def test_a_command_of_very_many_turns_finds_the_piece_that_fits(client, odd):  # noqa: F811
    session = client.session("odd/numbered", 0.8)
    try:
        batch = session.submit([heralded(4)], shots=100_000, stream=True)
        eventually(lambda: batch.done() or len(list(session.job.commands())) > 4)
        assert not batch.done()
    finally:
        session.cancel()


def test_a_command_does_not_begin_again_for_an_outcome_that_cannot_be_joined(client, odd):  # noqa: F811
    with client.session("odd/scripted", 2) as session:
        program = {"stalls": {"1": 100}, "once": {"kelvin": 4.2}}
        (outcome,) = session.submit([program], shots=200, stream=True).result(60)
    assert "no rule to join" in outcome.error
    assert [shot["piece"] for shot in outcome.shots[99:101]] == ["1", "2"] and len(outcome.shots) == 200


def test_attempts_on_one_device_do_not_count_on_the_next(cluster, tmp_path_factory):
    own = Cluster(cluster.binary, tmp_path_factory.mktemp("own"))  # Its devices would change what other tests get.
    try:
        for _ in provide("pair", own, tmp_path_factory):
            user = own.operator
            with user.session("quantum", 2, move=True, needs={"providers": ["pair"]}) as session:
                batch = session.submit([heralded(10**6)], shots=3 * MANY, stream=True)
                first = eventually(lambda: next((each.device for each in session.job.commands() if each.value), None))
                user.admin.fail(first)
                (outcome,) = batch.result(60)
            pieces = [each for each in session.job.commands() if each.value and each.device == outcome.device]
            assert outcome.device != first and sum(each.request["shots"] for each in pieces) == 3 * MANY
    finally:
        own.stop()


def test_an_analog_outcome_without_its_shots_fails(run):
    assert run("scripted", {"once": {"phases": [0.5], "samples": []}}, 1, stream=True).error == "mailbox_full"


def test_an_analog_stream_goes_on_in_the_next_window(grid, client):  # noqa: F811
    grid.operator.admin.tune("beta/a0", shot_s=0.001)
    with client.session("beta/a0", 1) as session:
        outcome = session.run({"omega": [1], "duration": 0.1}, shots=1500, stream=True, timeout=90)
    assert (len(outcome.shots), outcome.value) == (1500, {"phases": outcome.shots[-1], "samples": []})
    assert len(granted(session.job)) > 1


def test_a_shot_that_no_program_can_read_is_not_replaced_by_another(run):
    outcome = run("scripted", {"powers": [1, 63, 2]}, 3, stream=True)
    assert "shot 1 has the number 9223372036854775808" in str(outcome.error)
    assert outcome.shots == [{"shot": 0, "word": 2}]


def test_more_shots_than_were_asked_for_are_refused(run):
    assert "gave 20 of 10 shots" in str(run("scripted", {"shot": {"bits": "1"}, "times": 2}, 10, stream=True).error)


@pytest.mark.parametrize("device", ["live", "half"])
def test_sampled_repeats_no_shot_that_was_reported(run, device):
    outcome = run(device, MEASURE, 100, stream=True)
    assert (outcome.shots, outcome.counts) == (["1"] * 100, {"1": 100})


def test_samplers_refuse_a_device_without_single_shots(backend):
    counts = backend("counts")
    jobs = [BackendSamplerV2(backend=counts).run([ONE], shots=10), own := Sampler(counts).run([ONE], shots=10)]
    for job in *jobs, Sampler(counts).retrieve_job(own.job_id()):
        with pytest.raises(QiskitError, match="odd/counts gave no single shots"):
            job.result()
        assert job.status() == JobStatus.ERROR
    assert counts.run(ONE, shots=10).result(60).get_counts() == {"1": 10}


def test_a_provider_that_only_forwards_text_serves_the_primitives(backend):
    a, b, circuit = Parameter("a"), Parameter("b"), QuantumCircuit(1)
    for angle in math.pi * (a - 3 * b - 1), math.pi * a * b, 1e-9 * a:
        circuit.rx(angle, 0)
    points, forwarder = [[0, 0], [-1, 0], [0, 1], [3, -1]], backend("forwarder")
    assert Estimator(forwarder).run([(circuit, "Z", points)]).result(60)[0].data.evs.tolist() == [-1, 1, 1, 1]
    (sampled,) = Sampler(forwarder).run([(circuit.measure_all(inplace=False), points[0])], shots=3).result(60)
    assert sampled.data.meas.get_counts() == {"1": 3}


def test_missing_counts_are_refused_by_name(run, backend):
    with pytest.raises(reprise.DeviceError, match="odd/mute gave none"):
        _ = run("mute", MEASURE, 10).counts
    with pytest.raises(QiskitError, match="odd/mute gave no counts"):
        backend("mute").run(ONE).result(60).get_counts()


def test_qiskit_passes_over_what_else_a_device_says(backend):
    assert backend("rich").run(ONE, shots=MANY).result(60).get_counts() == {"1": MANY}
    assert Sampler(backend("rich")).run([ONE], shots=MANY).result(60)[0].data.meas.get_counts() == {"1": MANY}


def test_an_estimate_is_over_the_shots_that_the_device_kept(backend):
    assert Estimator(backend("sifted")).run([(QuantumCircuit(1), "Z")], precision=0.1).result(60)[0].data.evs == -1


@pytest.mark.parametrize("device", ["live", "half", "rich"])
def test_a_device_that_knows_no_sweeps_runs_their_rows(client, odd, device):  # noqa: F811
    with client.session("odd/" + device) as session:
        counted, packed = (session.run(DIAL, {"a": [0, 1]}, shots=6, stream=each, timeout=60) for each in (False, True))
    assert [row.counts for row in counted.rows + packed.rows] == [{"1": 6}] * 4
    assert [row.shots for row in packed.rows] == [["1"] * 6] * 2
    if device == "rich":
        assert [row.value["extra"] for row in counted.rows] == [[{"ticket": f"{session.id}.0.1.{n}"}] for n in (0, 1)]


def test_a_scripts_sweep_runs_no_row_twice_when_its_agent_dies(odd, tmp_path):
    scripts, before = Scripts(odd.cluster, "ada", tmp_path), len(odd.runs())
    script = scripts.write("""
        (outcome,) = client.session("odd/speller").submit([reprise.Command("", {"n": range(9)})], shots=2).result()
        print([int(*row.counts, 2) for row in outcome.rows], outcome.error)
    """)
    with odd.being("stuck"):
        host = scripts.start(script)
        job = odd.cluster.operator.job(job_of(host))
        eventually(lambda: "5" in odd.runs()[before:] and sum(len(each.streamed) for each in job.commands()) == 5)
        odd.agent().kill()
        odd.stop()
    odd.start()
    assert finished(host).lines == ["[0, 1, 2, 3, 4] outcome_unknown"]
    assert odd.runs()[before:] == list("012345")
    odd.await_up()


def test_each_command_has_a_seed_of_its_own(run):
    seeds = {run("scripted", {"seed": True}, 1).value for _ in range(3)}
    assert len(seeds) == 3 and all(0 <= seed < 2**63 for seed in seeds)


@pytest.mark.parametrize(
    ("options", "error", "runs"), [({}, "outcome_unknown", "012345"), ({"retry_unknown": True}, None, "0123455678")]
)
def test_a_command_that_may_have_run_is_repeated_only_if_asked(client, odd, options, error, runs):  # noqa: F811
    before = len(odd.runs())
    with client.session("odd/speller", **options) as session:
        with odd.being("stuck"):
            batch = session.submit([reprise.Command("", {"n": range(9)})], shots=2)
            eventually(lambda: "5" in odd.runs()[before:] and len(batch.rows_so_far().get(0, ())) == 5)
            odd.agent().kill()
            odd.stop()
        odd.start()
        assert batch.result(90)[0].error == error
    assert odd.runs()[before:] == list(runs)
    odd.await_up()


def test_a_sweep_that_moves_names_each_device_and_lends_no_settings(grid, client, odd):  # noqa: F811
    admin, command = grid.operator.admin, reprise.Command("input float n; " + MEASURE, {"n": range(100)}, shots=10)
    admin.tune("alpha", shot_s=0.005)
    admin.fail("odd/speller")
    eventually(lambda: client.device("odd/speller").down)
    with client.session(move=True, needs={"providers": ["alpha", "odd"], "qubits": 10}) as session:
        batch = session.submit([command])
        first = eventually(batch.rows_so_far)[0][0]
        admin.fail("alpha")
        admin.restore("odd/speller")
        (outcome,) = batch.result(60)
    admin.restore("alpha")
    admin.tune("alpha", shot_s=0.000002)
    assert outcome.device.startswith(first.device + ", ") and outcome.device.endswith(", odd/speller")
    assert first.settings and (outcome.settings, outcome.later_settings[-1]) == (first.settings, None)
    assert {row.settings for row in outcome.rows if row.device == "odd/speller"} == {None}
