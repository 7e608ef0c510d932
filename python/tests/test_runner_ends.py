"""Runners that are taken out of a cluster."""

import signal

from cluster import Cluster, Runner, eventually


def test_a_revoked_runner_loses_its_script_at_once(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(cluster.binary))
    (tmp_path / "trial.py").write_text("import time\nprint('begun')\ntime.sleep(600)\n")
    grid = Cluster(cluster.binary, tmp_path / "grid", runners=1)
    try:
        with Runner(grid, "runner-1") as runner:
            job = grid.operator.submit_script(tmp_path / "trial.py", await_runner=True)
            eventually(job.output)
            runner.process.send_signal(signal.SIGSTOP)
            # Plain `revoke` would wait until the stopped runner is down, which takes as long as its silence does.
            grid.cli("cluster", "revoke", "runner-1", "--no-wait", "--dir", grid.folder)
            eventually(lambda: "a runner" in (job.status().waiting_for or ""))
            acts = grid.cli(
                "logs", "--grid-only", "--kind", "act", "--json", "--through", grid.cli("checkpoint").strip()
            )
            assert "runner-1 was removed or revoked" in acts
    finally:
        grid.stop()
