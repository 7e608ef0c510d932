"""Floats for which JSON has no number."""

import json
import math
import subprocess

import numpy as np

ODD = "[nan, inf, -inf, 'NaN', '\"NaN\"\\t', '-Infinity']"


def test_they_reach_a_job_and_come_back_apart_from_text(cluster, client, user):
    source = "def main(args):\n    m = recv()\n    emit('seen', m.value)\n    return [m.value, math.isnan(m.value[0])]"
    job = client.submit(source=source)
    job.send([math.nan, np.float32("inf"), -math.inf, "NaN", '"NaN"\t', "-Infinity"])
    assert repr(job.result(60)) == f"[{ODD}, True]"
    assert repr(job.rerun(source=source).telemetry[0].value) == ODD

    command = [cluster.binary, "status", str(job.id), "--config", cluster.config_path, "--json"]
    assert json.loads(subprocess.check_output(command))["result"][0][:3] == ["NaN", "+Inf", "-Inf"]


def test_white_space_changes_no_value(cluster, client):
    job = client.submit(source="def main(args): return recv().value")
    message = '["NaN"\t,{"+Inf"\t:\t"\\u004eaN"}]'
    subprocess.run([cluster.binary, "send", str(job.id), message, "--config", cluster.config_path], check=True)
    assert repr(job.result(60)) == "['NaN', {'+Inf': nan}]"


def test_a_command_for_a_device_refuses_them(client):
    source = "def main(args): run(book('quantum', 1, wait=False), 'circuit', inputs={'theta': math.nan})"
    status = client.submit(source=source).wait(60)
    assert "JSON has no way to write nan" in status.error
