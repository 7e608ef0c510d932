"""Old history is deleted, but not that of jobs which are running or on hold."""

import pytest
from cluster import Cluster
from script_runs import Scripts

import reprise


@pytest.fixture
def archiving(cluster, tmp_path):
    own = Cluster(cluster.binary, tmp_path / "cluster", archive="archive")
    yield own
    own.stop()


def test_a_script_resumes_and_a_held_one_is_exported_after_the_horizon_has_passed(archiving, user, tmp_path):
    scripts = Scripts(archiving, user, tmp_path)
    with reprise.connect(archiving.config, user=user) as client:
        gone, held = (client.job(scripts.run(f"reprise.save('start', [{n}])").job) for n in (1, 2))
        assert held.hold().hold
        with reprise.connect(archiving.config, user="guest") as guest, pytest.raises(reprise.ApiError, match="owner"):
            guest.job(held.share("guest").id).unhold()
        first = scripts.run(f"""
            print(client.job({gone.id}).outputs["start"], client.session().run(RABI, {{"theta": 1}}).counts, flush=True)
            crash()
        """)
        gone.wait()
        archiving.cli("horizon", "move", "now", "--yes")

        resumed = scripts.resume(first.job)
        assert (resumed.state, resumed.lines) == ("succeeded", first.lines), resumed.stderr
        assert held.outputs["start"] == [2] and not held.status().expired
        for job in held.id, first.job:
            archiving.cli("export", job, "-o", tmp_path / f"{job}.evidence")
            archiving.cli("verify", tmp_path / f"{job}.evidence")
        assert gone.status().expired and gone.status().state == "succeeded"
        for read in gone.hold, gone.replay, gone.source, gone.output, lambda: gone.outputs["start"]:
            with pytest.raises(reprise.ApiError, match=f"job {gone.id} has expired"):
                read()
