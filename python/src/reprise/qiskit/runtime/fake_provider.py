"""Backends that compute in this process. Each has the lattice of IBM's of that name, but made-up noise. Needs Aer."""

from itertools import pairwise

from ..simulated.backend import SimulatedBackend
from ..simulated.lattices import LATTICES, Pairs
from .backend import Configured
from .models import BackendProperties, BackendStatus

_LINE, _TEE = list(pairwise(range(5))), [(0, 1), (1, 2), (1, 3), (3, 4)]
_AITCH = [(0, 1), (1, 2), (1, 3), (3, 5), (4, 5), (5, 6)]
_LADDERS = [(n, n + 1) for n in range(20) if n % 5 < 4] + [(n, n + 5) for n in (1, 3, 5, 7, 9, 11, 13)]

_KINDS: dict[str, tuple[Pairs, str]] = {
    **dict.fromkeys(("AthensV2", "BogotaV2", "ManilaV2", "RomeV2", "SantiagoV2"), (_LINE, "cx")),
    **dict.fromkeys(("BelemV2", "LimaV2", "OurenseV2", "QuitoV2", "ValenciaV2", "VigoV2"), (_TEE, "cx")),
    **dict.fromkeys(("CasablancaV2", "JakartaV2", "LagosV2", "NairobiV2", "Oslo", "Perth"), (_AITCH, "cx")),
    **dict.fromkeys(("AlmadenV2", "BoeblingenV2", "SingaporeV2"), (_LADDERS, "cx")),
    **dict.fromkeys(("Brisbane", "Cusco", "Kawasaki", "Kyiv", "Kyoto", "Osaka", "Sherbrooke"), (LATTICES[127], "ecr")),
    "Torino": (LATTICES[133], "cz"),
    **dict.fromkeys(("Aachen", "Fez", "Kingston", "Marrakesh", "Pittsburgh"), (LATTICES[156], "cz")),
}


class FakeBackendV2(SimulatedBackend, Configured):
    def __init__(self) -> None:
        kind = type(self).__name__.removeprefix("Fake")
        super().__init__("fake_" + kind.removesuffix("V2").lower(), *_KINDS[kind])

    def properties(self) -> BackendProperties:
        return BackendProperties.of(self.name, self.backend_version, self.target)

    def status(self) -> BackendStatus:
        return BackendStatus(self.name, self.backend_version, True, 0, "active")


globals().update({f"Fake{kind}": type(f"Fake{kind}", (FakeBackendV2,), {"__module__": __name__}) for kind in _KINDS})
