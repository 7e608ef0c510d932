"""What one process made, used in others."""

import json
import multiprocessing
import os
import pickle
import subprocess
import sys
from functools import partial
from itertools import islice
from operator import methodcaller

import pytest
from programs import BELL, ECHO
from qiskit import QuantumCircuit

import reprise
from reprise._credentials import NO_TOKEN, Withheld
from reprise.config import Config
from reprise.qiskit import Sampler, get_backend

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
_work = None


def _call(argument):
    return _work(argument)


def in_pool(work, arguments):
    global _work
    _work = work
    with multiprocessing.get_context("fork").Pool(4) as pool:
        return pool.map_async(_call, arguments, chunksize=1).get(60)


def test_every_message_of_a_pool_arrives(client):
    job = client.submit(source=ECHO)
    job.send("before")
    in_pool(job.send, range(40))
    job.send("after")
    job.finish()
    assert job.result(60) == 42


def test_a_child_opens_its_own_sockets(client, proxied, proxy):
    job = client.submit(source="def main(args): return 7")
    before = proxy.connections
    assert in_pool(lambda _: proxied.job(job.id).result(60), [0]) == [7]
    assert proxy.connections > before


def test_each_child_gets_the_answers_to_its_own_questions(client):
    with client.submit(source=ECHO).connect() as connection:
        connection.send("the parent's")
        assert in_pool(lambda n: connection.ask(n, timeout=30), range(20)) == list(range(20))
        assert connection.receive(60).value == "the parent's"


def test_a_pool_shares_a_session_and_its_batches(client):
    with client.session() as session:
        batch = session.submit([BELL], shots=100)

        def shots(n):
            return sum(session.run(BELL, shots=n, timeout=30).counts.values()), batch.result(30)[0].counts

        assert in_pool(shots, range(1, 21)) == [(n, batch.result(60)[0].counts) for n in range(1, 21)]


def test_a_child_that_leaves_its_parents_block_ends_nothing(client):
    with client.session() as session:
        in_pool(lambda _: session.__exit__(SystemExit), [os.getpid()])
        assert session.run(BELL, timeout=60).ok


def test_records_that_were_begun_go_on_in_both_processes(client):
    source = "def main(args):\n  for i in range(30):\n    emit_each('n', ints([i] * 20000))\n    sleep(0)"
    job = client.submit(source=source)
    job.result(60)
    firsts = (record.fields["ints"][0] for record in job.records("telemetry"))
    begun = list(islice(firsts, 1))
    (in_child,) = in_pool(lambda _: list(firsts), [0])
    assert begun + in_child == begun + list(firsts) == [r.fields["ints"][0] for r in job.records("telemetry")]


@pytest.fixture(scope="module", params=multiprocessing.get_all_start_methods())
def pool_map(request):
    with multiprocessing.get_context(request.param).Pool(2) as pool:
        yield lambda work, arguments: pool.map_async(work, arguments, chunksize=1).get(120)


def test_jobs_and_connections_pass_to_a_pool_and_back(client, pool_map):
    job = client.submit(source=ECHO)
    pool_map(job.send, range(40))
    with job.connect() as connection:
        assert pool_map(partial(connection.ask, timeout=60), range(10)) == list(range(10))
    job.finish()
    assert job.result(60) == 50

    pool_map(methodcaller("close"), [client] * 4)
    submit = partial(client.submit, None, source="def main(args): return args['n']")
    assert [each.result(60) for each in pool_map(submit, [{"n": n} for n in range(6)])] == list(range(6))
    with pytest.raises(reprise.JobFailed, match="division by zero"):
        pool_map(methodcaller("result", 60), [client.submit(source="def main(args): return 1 // 0")])


def test_sessions_and_batches_pass_to_a_pool_and_back(client, pool_map):
    with client.session() as session:
        batches = pool_map(partial(session.submit, shots=7), [[BELL] * n for n in range(1, 7)])
        assert session.run(BELL, timeout=60).ok  # It passes over the replies to those.
        outcomes = [batch.result(60) for batch in batches]
        assert [[sum(each.counts.values()) for each in batch] for batch in outcomes] == [[7] * n for n in range(1, 7)]
        assert pool_map(methodcaller("result", 60), batches) == outcomes


def test_backends_and_their_jobs_can_be_pickled(client, monkeypatch):
    def elsewhere(handle):
        pickled = pickle.dumps(handle)
        monkeypatch.setattr("reprise._pickling._known", {})
        monkeypatch.setattr("reprise._pickling._recent", [])
        return pickle.loads(pickled)

    circuit = QuantumCircuit(1)
    circuit.measure_all()
    with get_backend(client=client).session() as held:
        assert held.target
        job = elsewhere(Sampler(held)).run([circuit], shots=9)
        assert elsewhere(job).result(60)[0].data.meas.num_shots == 9


def test_a_pickle_outlives_its_client_in_the_same_process(cluster, user):
    with reprise.connect(cluster.config, user=user) as client:
        job = client.submit(source="def main(args): return 7")
        pickled = pickle.dumps(job)
    assert pickle.loads(pickled).result(60) == 7


def test_a_pickle_holds_no_token_and_works_only_with_its_own_configuration(cluster, user, tmp_path):
    file, other = tmp_path / "client.json", tmp_path / "other.json"
    file.write_bytes(cluster.config_path.read_bytes())
    other.write_text(json.dumps(json.loads(file.read_bytes()) | {"token": "another's"}))
    with reprise.connect(file, user=user) as client, client.session() as session:
        pickled = pickle.dumps((client, session, session.job, session.submit([BELL]), client.admin))
    assert cluster.config.token.encode() not in pickled

    def read_with(config):
        command = [sys.executable, "-c", "import pickle, sys; print(pickle.load(sys.stdin.buffer)[2].status().state)"]
        done = subprocess.run(command, input=pickled, env=os.environ | {"REPRISE_CONFIG": config}, capture_output=True)
        return done.stdout + done.stderr

    assert read_with(other) == b"succeeded\n"
    file.unlink()
    assert read_with(cluster.config_path) == b"succeeded\n"
    assert b"holds no token" in read_with(other)


@pytest.mark.parametrize(
    ("now", "taken"),
    [({}, True), ({"user": "olga"}, False), ({"renewal": ""}, False), ({"user": None}, False)],
    ids=["newer login", "another's login", "plain token", "unnamed"],
)
def test_a_pickle_takes_another_token_only_from_its_own_users_login(tmp_path, now, taken):
    file = tmp_path / "client.json"
    login = {"endpoints": ["https://host"], "ca": "ca", "token": "old", "renewal": "key", "user": "ada"}
    file.write_text(json.dumps(login))
    pickled = pickle.dumps(Withheld(**vars(Config.load(file))))
    file.write_text(json.dumps(login | {"token": "new"} | now))
    assert pickle.loads(pickled).token == ("new" if taken else NO_TOKEN)


def test_a_pool_gets_a_token_that_is_in_no_file(cluster, user, pool_map, monkeypatch):
    monkeypatch.setattr("reprise._credentials.files_by_token", {})
    with reprise.connect(cluster.config, user=user) as client:
        assert pool_map(methodcaller("result", 60), [client.submit(source="def main(args): return 7")]) == [7]
