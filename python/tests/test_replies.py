"""Replies from another part or job than the one that was asked."""

import time
from itertools import count

import pytest
from cluster import eventually

import reprise
from reprise._listener import Listener
from reprise._transport import Transient

# The tag names the part that is to answer.
ROUTER = """
def main(args):
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.tag == part():
            reply(m.origin, m.value)
        else:
            send(pid(m.tag, 0), m.value, tag = m.tag, origin = m.origin)
"""


@pytest.fixture(params=[0, 3, 2], ids=["whole", "broken", "shattered"])
def pushes(request, monkeypatch):
    """Breaks the stream in place of none, every third or every second of its responses with replies."""
    take, pushed = Listener._take, count()

    def take_or_break(self, message):
        if request.param and "replies" in message and next(pushed) % request.param == 0:
            raise Transient("the stream broke off")
        take(self, message)

    monkeypatch.setattr(Listener, "_take", take_or_break)


def test_each_parts_replies_come_once_and_in_order_whichever_are_pushed(client, pushes):
    job = client.submit(source=ROUTER, parts=3)
    with job.connect() as connection:
        assert [connection.ask(n, tag=part, timeout=20) for n, part in enumerate([1, 1, 0, 2, 0])] == list(range(5))
        for n in range(30):
            connection.send([n % 3, n], tag=n % 3)
        replies = [connection.receive(20).value for _ in range(30)]
        assert sorted(replies, key=lambda reply: reply[0]) == sorted([n % 3, n] for n in range(30))
        job.cancel()
        with pytest.raises(reprise.JobEnded):
            connection.receive(20)


def test_streams_that_keep_breaking_get_through_one_epochs_replies(client, pushes):
    source = """
def main(args):
    for n, m in enumerate([recv(), recv()]):
        reply(m.origin, n)
    recv()
"""
    with client.submit(source=source).connect() as connection:
        with pytest.raises(TimeoutError):
            connection.ask(None, timeout=0)
        assert connection.ask(None, timeout=20) == 1
        assert connection.receive(20).value == 0


def test_a_services_reply_hides_none_of_the_jobs(client, user):
    service = """
def main(args):
    while True:
        m = recv()
        reply(m.value, "served")
        reply(m.origin)
"""
    caller = """
def main(args):
    origin = recv().origin
    call(args["service"], origin)
    reply(origin, "own")
    recv()
"""
    client.submit(source=service, serves=user, allow=["*"])
    with client.submit(source=caller, args={"service": user}, links=[user]).connect() as connection:
        connection.send(None)
        assert sorted(connection.receive(20).value for _ in range(2)) == ["own", "served"]


# It replies to the address that it is given, or passes that on to the next service.
RELAY = """
def main(args):
    while True:
        m = recv()
        if m.kind == "finish":
            return
        address, value = (m.origin, m.value) if m.kind == "client" else m.value
        if args["next"]:
            call(args["next"], [address, value])
        else:
            reply(address, value)
        if m.kind == "call":
            reply(m.origin)
"""


def test_a_services_replies_come_once_and_in_order_whichever_are_pushed(client, user, pushes):
    last, middle = f"{user}-last", f"{user}-middle"
    client.submit(source=RELAY, args={"next": None}, serves=last)
    client.submit(source=RELAY, args={"next": last}, serves=middle, links=[last])
    job = client.submit(source=RELAY, args={"next": middle}, links=[middle])
    with job.connect() as connection:
        connection.send_all(range(10))
        assert [connection.receive(20).value for _ in range(10)] == list(range(10))
        job.cancel()
        with pytest.raises(reprise.JobEnded):
            connection.receive(20)


def test_a_service_whose_log_is_closed_to_the_client_holds_up_no_reply(cluster, client, user, pushes):
    cluster.operator.submit(source=RELAY, args={"next": None}, serves=user, allow=["*"])
    caller = """
def main(args):
    origin = recv().origin
    call(args["service"], [0, None])
    reply(origin, "own")
"""
    with client.submit(source=caller, args={"service": user}, links=[user]).connect() as connection:
        assert connection.ask(None, timeout=20) == "own"
        with pytest.raises(reprise.JobEnded):
            connection.receive(20)


def test_a_linked_service_that_was_never_called_answers_no_question(cluster, client, user):
    intruder = """
def main(args):
    address = recv().value
    while True:
        reply(address, "intruder")
        sleep(0.05)
"""
    caller = """
def main(args):
    while True:
        origin = recv().origin
        sleep(0.5)
        reply(origin, origin)
"""
    service = cluster.operator.submit(source=intruder, serves=user, allow=["*"], shared_with=[user])
    try:
        with client.submit(source=caller, links=[user]).connect() as connection:
            address = connection.ask(None, timeout=60)
            service.send(address)
            assert [connection.ask(None, timeout=60) for _ in range(3)] == [address] * 3
    finally:
        service.cancel()


def test_a_called_service_is_heard_though_it_is_not_shared(cluster, client, user, pushes):
    cluster.operator.submit(source=RELAY, args={"next": None}, serves=user, allow=["*"])
    with client.submit(source=RELAY, args={"next": user}, links=[user]).connect() as connection:
        assert [connection.ask(n, timeout=20) for n in range(3)] == list(range(3))


def test_a_services_late_answer_to_an_abandoned_question_is_left_for_receive(client, user, pushes):
    service = """
def main(args):
    calls = [recv(), recv()]
    for n, m in enumerate(calls):
        reply(m.value, n)
    recv()
"""
    caller = """
def main(args):
    while True:
        request(args["service"], recv(kind = "client").origin)
"""
    client.submit(source=service, serves=user)
    with client.submit(source=caller, args={"service": user}, links=[user]).connect() as connection:
        with pytest.raises(TimeoutError):
            connection.ask(None, timeout=0)
        assert connection.ask(None, timeout=20) == 1
        assert connection.receive(20).value == 0


def test_replies_that_no_node_holds_come_from_the_logs_in_order(cluster, client, user, monkeypatch):
    source = """
def main(args):
    m = recv()
    reply(m.origin)
    recv()
    for n in range(6):
        reply(m.value, [n, "x" * (n % 2 * 1000000)])
"""
    take, logged = Listener._take, []
    monkeypatch.setattr(Listener, "_take", lambda self, m: (logged.append("loggedThroughEpoch" in m), take(self, m)))
    service = cluster.operator.submit(source=source, serves=user, allow=["*"])
    job = client.submit(source=f"def main(args): call({user!r}, recv().origin)", links=[user])
    with job.connect() as connection:
        connection.send(None)
        job.wait(20)
        connection.close()
        time.sleep(1.2)  # Nodes are sent no large reply once nobody listens there.
        service.send(None)
        ended = service.wait(20).end_epoch
        # A service outlives its callers, so one that has ended waits only for the replies that are verified.
        eventually(lambda: int(client._transport.call("GetCluster", {})["verifiedEpoch"]) >= ended)
        assert [connection.receive(20).value[0] for _ in range(6)] == list(range(6))
        with pytest.raises(reprise.JobEnded):
            connection.receive(20)
    assert any(logged)


def test_a_callers_reply_to_its_services_client_comes_exactly_if_the_caller_is_named(client, user, pushes):
    service = """
def main(args):
    addresses = [recv(kind = "client").origin, recv(kind = "client").origin]
    reply(recv(kind = "call").origin, addresses)
    recv(kind = "call")
    for address in addresses:
        reply(address, "own")
"""
    caller = """
def main(args):
    for address in call(args["service"], None).value:
        reply(address, "from the caller")
    sleep(0.2)
    call(args["service"], None)
"""
    served = client.submit(source=service, serves=user)
    third = client.submit(source=caller, args={"service": user}, links=[user])
    with served.connect() as plain, served.connect(hear=[third]) as naming:
        plain.send(None)
        naming.send(None)
        assert sorted(naming.receive(20).value for _ in range(2)) == ["from the caller", "own"]
        assert plain.receive(20).value == "own"
        for connection in plain, naming:
            with pytest.raises(reprise.JobEnded):
                connection.receive(20)


def test_the_command_hears_a_job_that_it_names(cluster, client, user):
    service = """
def main(args):
    address = recv(kind = "client").origin
    reply(recv(kind = "call").origin, address)
    recv()
"""
    served = client.submit(source=service, serves=user)
    third = client.submit(source=f"def main(args): reply(call({user!r}, None).value, 7)", links=[user])
    for _ in range(2):  # The repeat reads it from the log.
        assert cluster.cli_json("send", served.id, "--reply", "--hear", third.id, "--request-id", user)["reply"] == 7


def test_a_named_job_is_heard_after_the_connections_own_has_ended(client, user, pushes):
    service = """
def main(args):
    address = recv(kind = "client").origin
    reply(recv(kind = "call").origin, address)
"""
    caller = """
def main(args):
    address = call(args["service"], None).value
    reply(address, recv(kind = "client").value)
"""
    served = client.submit(source=service, serves=user)
    third = client.submit(source=caller, args={"service": user}, links=[user])
    with served.connect(hear=[third]) as connection:
        connection.send(None)
        served.wait(20)
        with pytest.raises(TimeoutError):
            connection.receive(0.6)
        third.send("late")
        assert connection.receive(20).value == "late"
        with pytest.raises(reprise.JobEnded):
            connection.receive(20)


def test_a_services_reply_is_received_after_its_caller_has_ended(client, user, pushes):
    source = """
def main(args):
    m = recv()
    reply(m.origin)
    reply(m.value, recv().value)
"""
    service = client.submit(source=source, serves=user)
    with client.submit(source=f"def main(args): call({user!r}, recv().origin)", links=[user]).connect() as connection:
        with pytest.raises(reprise.JobEnded):
            connection.ask(None, timeout=20)
        service.send("late")
        list(service.records(follow=True))
        assert connection.receive(20).value == "late"
