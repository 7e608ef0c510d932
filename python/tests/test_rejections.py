"""A rejection names only a sender and a tag, which many of a connection's messages share."""

import json

import pytest

import reprise

SLOW = """
def main(args):
    while True:
        m = recv()
        if m.value == "twice":
            reply(m.origin, 1)
        sleep(0 if m.value == "twice" else 0.6)
        reply(m.origin, m.value)
"""
# It is too large for the mailbox of a job of 16 MiB.
LARGE = [0] * 600_000


def test_ask_is_not_blamed_for_an_earlier_message(client):
    with client.submit(source=SLOW, memory_mib=16).connect() as connection:
        for n in range(3):
            connection.send(LARGE)
            assert connection.ask(n, timeout=20) == n
        connection.send(LARGE)
        with pytest.raises(reprise.ApiError, match="rejected the message as mailbox_full"):
            connection.ask(LARGE, timeout=20)


def test_ask_is_not_blamed_for_a_later_message(client, monkeypatch):
    with client.submit(source=SLOW, memory_mib=16).connect() as connection:
        wait = connection._next

        def as_another_thread_sends(*arguments):
            connection.send(LARGE)
            return wait(*arguments)

        monkeypatch.setattr(connection, "_next", as_another_thread_sends)
        assert connection.ask(5, timeout=20) == 5


def test_ask_is_not_blamed_for_one_that_took_an_older_reply(client):
    job = client.submit(source=SLOW, memory_mib=16)
    with job.connect() as connection:
        assert connection.ask("twice", timeout=20) == 1
        with job.connect() as other:
            other.ask(0, timeout=20)  # Epochs pass.
        assert connection.ask(LARGE, timeout=20) == "twice"
        assert connection.ask(5, timeout=20) == 5


def test_a_rejection_that_may_be_anothers_is_not_called_this_ones(client):
    source = """
def main(args):
    listen([spawn(lambda: sleep(1.5)), me()])
    recv()
    recv()
"""
    with client.submit(source=source).connect() as connection:
        connection.send("never taken", key=0)
        with pytest.raises(reprise.ApiError, match="this message or another"):
            connection.ask("taken", key=1, timeout=20)


def ask_and_take_a_spare_reply_of_the_same_epoch(connection, value, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(connection, "_next", lambda _, question: reprise.Reply("spare", 0, question.epochs[-1]))
        assert connection.ask(value, timeout=20) == "spare"


@pytest.mark.parametrize("rejected", [LARGE, json.loads("[" * 300 + "]" * 300)], ids=["large", "deep"])
def test_ask_is_not_blamed_for_one_that_took_a_reply_of_its_own_epoch(client, monkeypatch, rejected):
    with client.submit(source=SLOW, memory_mib=16).connect() as connection:
        ask_and_take_a_spare_reply_of_the_same_epoch(connection, rejected, monkeypatch)
        assert connection.ask(5, timeout=20) == 5


def test_a_rejection_in_an_epoch_that_questions_share_is_not_called_this_ones(client, monkeypatch):
    monkeypatch.setattr("reprise._sender._is_risky", lambda _: False)  # as a short one that meets a full mailbox
    with client.submit(source=SLOW.replace("0.6", "600"), memory_mib=16).connect() as connection:
        ask_and_take_a_spare_reply_of_the_same_epoch(connection, LARGE, monkeypatch)
        with pytest.raises(reprise.ApiError, match="this message or another"):
            connection.ask(5, timeout=20)
