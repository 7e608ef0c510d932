"""A client meets a cluster with another history than it knows, as when the original disks are back after a restore."""

import httpx
import pytest

import reprise
from reprise._transport import Transport


@pytest.mark.parametrize(("own", "served"), [(0, False), (7, False), (8, True), (9, True)])
def test_a_job_comes_only_from_the_history_that_the_client_knows_or_a_later_one(cluster, own, served):
    def answer(request):
        named, headers = int(request.headers.get("Reprise-Recovery", own)), {"Reprise-Recovery": str(own)}
        if named == own:
            return httpx.Response(200, headers=headers, json={"job": {"id": "7"}})
        return httpx.Response(500, headers=headers, json={"code": "data_loss", "message": "another history"})

    transport = Transport(cluster.config, None, retry_for_s=30, recovery=8)
    transport.close()
    transport._pool = httpx.Client(transport=httpx.MockTransport(answer))
    if served:
        assert transport.call("Submit", {}) == {"job": {"id": "7"}}
        assert transport.recovery == own
    else:
        with pytest.raises(reprise.ApiError, match="another history"):
            transport.call("Submit", {})
