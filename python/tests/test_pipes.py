"""A busy client's messages, which share one request."""

import pytest
from programs import ECHO

import reprise
from reprise._http import _Pool


def test_a_busy_connection_makes_few_requests(client, monkeypatch):
    handle, paths = _Pool.handle_request, []
    monkeypatch.setattr(_Pool, "handle_request", lambda pool, r: (paths.append(r.url.path), handle(pool, r))[1])
    values = ["é" * size for size in range(200)] + ["x" * 1_000_000]
    with client.submit(source=ECHO).connect() as connection:
        assert [connection.ask(value, timeout=60) for value in values] == values
    assert sum(path.endswith("/Send") for path in paths) < 50


@pytest.mark.parametrize("fault", ["cut", "silent"])
def test_a_message_whose_pipe_fails_is_saved_once(proxied, proxy, fault):
    job = proxied.submit(source=ECHO)
    for n in range(60):
        if n == 30 and fault == "cut":
            proxy.cut_after_bytes = 0
        elif n == 30:
            proxy.muted = set(range(proxy.connections))
        job.send(n)
    job.finish()
    assert proxy.lost and job.result(60) == 60


def test_a_refusal_in_a_pipe_keeps_its_code(client):
    job = client.submit(source=ECHO)
    for n in range(20):
        job.send(n)
    with pytest.raises(reprise.ApiError, match="no part 5") as raised:
        job.send(None, part=5)
    assert raised.value.code == "invalid_argument"
