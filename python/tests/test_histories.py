"""A client meets a cluster with another history than it knows, as when the original disks are back after a restore."""

import httpx
import pytest

import reprise
from reprise._transport import Transport


@pytest.mark.parametrize("own", [0, 7, 8, 9])
def test_a_client_follows_any_lineage_and_ends_what_it_knew_of_another(cluster, own):
    def answer(request):
        named, headers = int(request.headers.get("Reprise-Recovery", own)), {"Reprise-Recovery": str(own)}
        if named == own:
            return httpx.Response(200, headers=headers, json={"job": {"id": "7"}})
        return httpx.Response(500, headers=headers, json={"code": "data_loss", "message": "another history"})

    transport = Transport(cluster.config, None, retry_for_s=30, recovery=8)
    transport.close()
    transport._pool = httpx.Client(transport=httpx.MockTransport(answer))
    assert transport.call("Submit", {}) == {"job": {"id": "7"}}
    assert transport.recovery == own
    if own != 8:
        with pytest.raises(reprise.ApiError, match="was recovered"):
            transport.call("Send", {}, recovery=8)
