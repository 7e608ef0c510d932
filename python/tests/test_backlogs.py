"""A job that is sent more than it gets through."""

import time

# It takes about 500 messages a second, on any machine.
PLODDER = """
def main(args):
    count = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return count
        if m.value != count:
            fail("got", m.value, "for", count)
        count += 1
        for _ in range(10000):
            pass
"""


def test_messages_to_a_backlog_are_saved_in_part_and_arrive_once_and_in_order(client, monkeypatch):
    job, sent, partly = client.submit(source=PLODDER, millicores=20), 0, []
    call = client._transport.call

    def watched(method, request, *rest, **named):
        response = call(method, request, *rest, **named)
        partly.extend(int(left["seq"]) > request["messages"][0]["seq"] for left in response.get("unsaved", []))
        return response

    monkeypatch.setattr(client._transport, "call", watched)
    while partly.count(True) < 5:
        assert sent < 50_000, "nothing was refused"
        job._sender.send(range(sent, sent + 200), 0, 0, 0, want_reply=False)
        sent += 200
        time.sleep(0.1)
    job.finish()
    assert job.result(120) == sent
