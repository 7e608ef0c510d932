import httpx

from reprise._transport import Transport


def test_a_submission_waits_for_room_past_the_time_for_retries_and_says_why(cluster, caplog):
    refusals = 30

    def answer(request):
        nonlocal refusals
        refusals -= 1
        if refusals < 0:
            return httpx.Response(200, json={"job": {"id": "7"}})
        error = {"code": "resource_exhausted", "message": "jobs hold 500 MiB"}
        return httpx.Response(429, json=error, headers={"Retry-After-Ms": "10", "Reprise-No-Room": "1"})

    transport = Transport(cluster.config, None, retry_for_s=0.05)
    transport.close()
    transport._pool = httpx.Client(transport=httpx.MockTransport(answer))
    assert transport.call("Submit", {}) == {"job": {"id": "7"}}
    assert [record.getMessage() for record in caplog.records if record.name == "reprise"] == [
        "waiting, since jobs hold 500 MiB"
    ]
