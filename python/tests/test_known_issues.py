"""What a researcher cannot do yet; see docs/known-issues.md."""

import pytest
from qiskit_aer import AerSimulator
from qiskit_aer.noise import NoiseModel

from reprise.qiskit import get_backend


@pytest.mark.known_bug("equal sessions differ")
def test_equal_sessions_show_no_difference(client, noiseless):
    def work():
        with client.session("alpha/q0", seed=1) as session:
            assert session.run("qubit q; bit c; c = measure q;", shots=10, timeout=60).counts == {"0": 10}
        return session.job

    assert not work().diff(work()).differences, "equal sessions differ"


@pytest.mark.known_bug("'NoneType' object has no attribute 'get_edges'|unsupported operand .* 'NoneType'")
@pytest.mark.filterwarnings("ignore:.*has no QubitProperties")
@pytest.mark.parametrize("kind", [AerSimulator, NoiseModel])
def test_aer_imitates_a_simulated_device(client, kind):
    assert isinstance(kind.from_backend(get_backend("alpha/q0", client=client)), kind)
