"""What a researcher cannot do yet; see docs/known-issues.md."""

import pytest
from qiskit_aer import AerSimulator
from qiskit_aer.noise import NoiseModel

from reprise.qiskit import get_backend


@pytest.mark.known_bug("'NoneType' object has no attribute 'get_edges'|unsupported operand .* 'NoneType'")
@pytest.mark.filterwarnings("ignore:.*has no QubitProperties")
@pytest.mark.parametrize("kind", [AerSimulator, NoiseModel])
def test_aer_imitates_a_simulated_device(client, kind):
    assert isinstance(kind.from_backend(get_backend("alpha/q0", client=client)), kind)
