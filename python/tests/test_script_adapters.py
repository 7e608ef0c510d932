"""The Estimator's mitigation and the Cirq sampler repeat in a recorded script."""

import pytest

MITIGATION = """
    from qiskit import QuantumCircuit
    from reprise.qiskit import Estimator, get_backend
    circuit, backend = QuantumCircuit(2), get_backend("alpha/q0")
    circuit.ry(1, 0); circuit.cx([0, 1, 0], [1, 0, 1])
    options = {"resilience_level": 2, "resilience": {"zne": {"noise_factors": [1, 2]}}}
    job = Estimator(backend, options).run([(circuit, ["ZI", "XI"])])
    print(job.result()[0].data.evs, job.reanalyse(extrapolator="linear")[0].data.stds)
    print(Estimator(backend, calibration=job.job_id()).run([(circuit, "ZI")]).result()[0].data.evs, flush=True)
    crash()
    """
CIRQ = """
    import cirq, sympy, reprise.cirq
    turn = cirq.Circuit(cirq.H(cirq.q("a")) ** sympy.sympify("s * t + u"), cirq.measure(cirq.q("a")))
    for result in reprise.cirq.Sampler().run_sweep(turn, [{"s": 0.5, "t": t, "u": 0.1} for t in (1, 2)], 50):
        print(result.data["a"].tolist(), flush=True)
    crash()
    """


@pytest.mark.parametrize(("source", "rows"), [(MITIGATION, 6 * 32), (CIRQ, 2)], ids=["mitigation", "cirq"])
def test_a_resume_and_a_rerun_repeat_without_device_time(scripts, client, cluster, monkeypatch, source, rows):
    monkeypatch.setenv("PATH", cluster.environment["PATH"])
    first, _ = scripts.to_the_end(source)
    job = client.job(first.job)
    assert len(first.lines) == 2 and job.output().splitlines() == first.lines
    commands = list(job.commands())
    finished = sum(max(map(len, each.request["inputs"].values())) for each in commands if not each.error)
    kept_from_failures = sum(len(each.streamed) for each in commands if each.error)
    assert rows - kept_from_failures <= finished <= rows
    again = job.rerun()
    assert (again.state, again.output.splitlines()) == ("succeeded", first.lines) and not again.differs
