"""Runners that are taken out of a cluster."""

import shutil

from cluster import Cluster, Runner, eventually


def test_a_revoked_runner_loses_its_script_at_once(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(cluster.binary))
    (tmp_path / "trial.py").write_text("import time\nprint('begun')\ntime.sleep(600)\n")
    grid = Cluster(cluster.binary, tmp_path / "grid", runners=1)
    try:
        # Like a thief's, its copy of the key is never renewed. Its silence cannot begin before the revocation.
        copy = tmp_path / "copy"
        shutil.copytree(grid.folder / "credentials", copy / "credentials")
        shutil.copy(grid.folder / "reprise.toml", copy)
        with Runner(grid, "runner-1", "--cluster", copy / "reprise.toml"):
            job = grid.operator.submit_script(tmp_path / "trial.py", await_runner=True)
            eventually(job.output)
            grid.cli("cluster", "revoke", "runner-1", "--dir", grid.folder)
            eventually(lambda: "a runner" in (job.status().waiting_for or ""))
            acts = grid.cli(
                "logs", "--grid-only", "--kind", "act", "--json", "--through", grid.cli("checkpoint").strip()
            )
            # A runner that is dropped seconds later, for its silence, has another reason.
            assert "runner-1 was removed or revoked" in acts
    finally:
        grid.stop()
