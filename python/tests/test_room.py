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


def test_a_refused_call_stays_with_its_node_until_the_fourth_time(cluster):
    ports = []

    def answer(request):
        ports.append(request.url.port)
        if len(ports) > 5:
            return httpx.Response(200, json={})
        return httpx.Response(429, json={"code": "resource_exhausted"}, headers={"Retry-After-Ms": "1"})

    transport = Transport(cluster.config, None, retry_for_s=60)
    transport.close()
    transport._pool = httpx.Client(transport=httpx.MockTransport(answer))
    transport.call("Submit", {})
    assert ports == [ports[0]] * 4 + [ports[4]] * 2 and ports[0] != ports[4]
