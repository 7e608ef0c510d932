"""What a send says of its messages stays true, whatever becomes of each attempt."""

import itertools
import json
from contextlib import contextmanager, nullcontext

import httpx
import pytest

import reprise
from reprise._sender import Sender
from reprise._transport import Transport

REFUSALS = ("not_found", "permission_denied", "unauthenticated")
HOPELESS = ("invalid_argument", "resource_exhausted")
# "lost" is saved and tried again in the same call. "unanswered" is saved, and "down" is not, and both end the call.
FATES = ("saved", "lost", "unanswered", "down", "interrupted", "internal", *REFUSALS)


class Lane(Transport):
    """Takes each number once, and meets each attempt with the next fate."""

    def __init__(self, fates, saves_first=False):
        self.fates, self.numbered, self.saved, self.saves_first = iter(fates), {}, [], saves_first
        self.recovery = self.preferred = 0
        self.endpoints, self.retry_for_s, self.reached = ("node",) * 9, 60, True

    def recently(self):
        return 1, ""

    def _pipe(self, *_):
        return None

    @contextmanager
    def _post(self, _method, _headers, body, *_):
        request, fate = json.loads(body), next(self.fates, "saved")
        stream = self.numbered.setdefault(request["session"], [])
        for message in request["messages"] if self.saves_first or fate not in ("down", *REFUSALS, *HOPELESS) else ():
            value = tuple(json.loads(message["payload"]["json"]))
            if message["seq"] == len(stream) + 1:
                stream.append(value)
                self.saved.append(value)
            assert stream[message["seq"] - 1] == value
        if fate != "saved":
            gave_up = reprise.Unavailable("unavailable", fate)
            errors = {"lost": httpx.ReadError(fate), "unanswered": gave_up, "down": gave_up}
            raise KeyboardInterrupt if fate == "interrupted" else errors.get(fate, reprise.ApiError(fate, fate))
        yield httpx.Response(200, json={"epoch": 1})


@pytest.mark.parametrize("moving", [False, True])
@pytest.mark.parametrize("requests", [1, 2])
def test_every_send_but_a_refused_one_is_saved_whole_once_and_in_order(monkeypatch, requests, moving):
    monkeypatch.setattr("reprise._sender._REQUEST_BYTES", 1)
    for fates in itertools.product(FATES, repeat=3):
        lane, owed = Lane(fates), []
        sender = Sender(lane, 1)
        for send in range(len(fates) + 1):
            if moving:
                sender = sender.successor()
            values = [(send, n) for n in range(requests)]
            try:
                sender.send(values, 0, 0, 0, want_reply=False)
            except (reprise.Unavailable, KeyboardInterrupt):
                assert send or fates[0] not in REFUSALS
            except reprise.ApiError:
                continue
            owed += values
        assert lane.saved == owed, fates


@pytest.mark.parametrize("refusal", ["not_found", "unauthenticated"])
def test_a_send_that_was_saved_and_then_refused_keeps_its_number(refusal):
    sender = Sender(lane := Lane(["saved", refusal], saves_first=True), 1)
    for n in range(3):
        with pytest.raises(reprise.ApiError) if n == 1 else nullcontext():
            sender.send([[n]], 0, 0, 0, want_reply=False)
    assert lane.saved == [(0,), (1,), (2,)]


@pytest.mark.parametrize("refusal", ["permission_denied", *HOPELESS])
def test_a_plain_refusal_leaves_a_sender_its_address(refusal):
    sender = Sender(lane := Lane(["saved", refusal]), 1)
    for n in range(3):
        with pytest.raises(reprise.ApiError) if n == 1 else nullcontext():
            sender.send([[n]], 0, 0, 0, want_reply=False)
    assert list(lane.numbered.values()) == [[(0,), (2,)]]


@pytest.mark.parametrize("refusal", ["failed_precondition", *HOPELESS])
def test_a_number_that_may_be_saved_is_not_used_again_when_its_send_is_given_up(refusal):
    sender = Sender(lane := Lane(["lost", refusal]), 1)
    with pytest.raises(reprise.ApiError):
        sender.send([[0]], 0, 0, 0, want_reply=False)
    sender.send([[1]], 0, 0, 0, want_reply=False)
    assert lane.saved == [(0,), (1,)]


def test_a_send_of_many_requests_is_refused_whole_or_says_how_far_it_got(monkeypatch):
    monkeypatch.setattr("reprise._sender._REQUEST_BYTES", 1)
    sender = Sender(lane := Lane(["saved", "saved", "resource_exhausted"]), 1)
    with pytest.raises(reprise.ApiError, match="has the number 9223372036854775808"):
        sender.send([[0], [2**63]], 0, 0, 0, want_reply=False)
    assert not lane.saved
    with pytest.raises(reprise.ApiError, match="first 2 messages"):
        sender.send([[-(2**63)], ["9" * 30], [2], [3]], 0, 0, 0, want_reply=False)
    assert len(lane.saved) == 2
