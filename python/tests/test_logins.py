"""The client's side of `reprise login`."""

import json

import reprise


def test_a_login_is_found_and_its_renewal_key_is_presented(cluster, tmp_path, monkeypatch):
    key = "renew_" + "K" * 26
    (tmp_path / "reprise").mkdir()
    saved = json.loads(cluster.config_path.read_text(encoding="utf-8")) | {"renewal": key}
    (tmp_path / "reprise" / "client.json").write_text(json.dumps(saved), encoding="utf-8")
    monkeypatch.delenv("REPRISE_CONFIG", raising=False)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    with reprise.connect() as client:
        assert client.devices()
        assert client._transport._http.headers["Authorization"] == f"Bearer {saved['token']}+{key}"
    assert key not in repr(reprise.Config.load())
