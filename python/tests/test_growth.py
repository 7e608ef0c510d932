import json

import httpx

from reprise._transport import Transport
from reprise.config import Config


def test_a_client_shows_the_latest_word_of_growth_that_it_has(cluster, tmp_path):
    file, shown = tmp_path / "client.json", []
    settings = {"endpoints": cluster.config.endpoints, "ca": cluster.config.ca, "token": "mine", "growth": "saved"}
    file.write_text(json.dumps(settings))

    def answer(request):
        shown.append(request.headers.get("Reprise-Growth"))
        return httpx.Response(200, json={}, headers={"Reprise-Growth": "later"} if len(shown) == 1 else {})

    transport = Transport(Config.load(file), None, retry_for_s=1)
    transport.close()
    transport._pool = httpx.Client(transport=httpx.MockTransport(answer))
    for _ in range(3):
        transport.call("WhoAmI", {})
    assert shown == ["saved", "later", "later"]
