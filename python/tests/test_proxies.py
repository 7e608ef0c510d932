"""Errors that a proxy gives in a journal node's place."""

import httpx
import pytest

import reprise


def answer_first(client, monkeypatch, **response):
    """Has a proxy answer the next request. Returns a list that is empty once it has."""
    pool, left = client._transport._http, [response]
    send = pool.send

    def intercept(request, **options):
        return httpx.Response(**left.pop(), request=request) if left else send(request, **options)

    monkeypatch.setattr(pool, "send", intercept)
    return left


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize(
    "body",
    [
        {"text": "slow down"},
        {"json": {"message": "no healthy upstream"}},
        {"json": {"code": 503}},
        {"json": {"code": "Throttled"}},
        {"json": ["busy"]},
        {"content": b"{\xff", "headers": {"Content-Type": "application/json"}},
    ],
)
def test_a_busy_proxy_is_tried_again(client, monkeypatch, status, body):
    left = answer_first(client, monkeypatch, status_code=status, **body)
    assert client.devices()
    assert not left


def test_a_nodes_own_refusal_with_that_status_is_final(client, monkeypatch):
    answer_first(client, monkeypatch, status_code=429, json={"code": "resource_exhausted", "message": "split it"})
    with pytest.raises(reprise.ApiError, match="split it"):
        client.devices()


def test_an_answer_that_states_no_epoch_is_not_taken_for_a_recent_reading(client, monkeypatch):
    answer_first(client, monkeypatch, status_code=200, json={})
    client.devices()
    assert client._transport.recently()[1]
