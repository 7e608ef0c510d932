"""Who submitted a job, and who cancelled it."""

from programs import ECHO


def test_a_jobs_status_log_and_evidence_tell_an_operator_from_its_owner(cluster, client, user, tmp_path):
    job = client.submit(source=ECHO)
    cluster.operator.job(job.id).cancel()
    status = job.wait(20)
    assert (status.owner, status.submitted_by.user, status.submitted_by.acting_for) == (user, "operator", user)
    assert (status.cancelled_by.user, status.cancelled_by.acting_for) == ("operator", None)
    authors = [record.fields["author"] for record in job.records("job")]
    assert [author.get("acting_for") for author in authors] == [user, None]
    job.export(tmp_path / "evidence")
    verified = cluster.cli_json("verify", tmp_path / "evidence")
    assert verified["submitted_by"].items() >= authors[0].items()
    assert verified["cancelled_by"].items() >= authors[1].items()
