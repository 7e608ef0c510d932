"""The Python client of Reprise. Start with :func:`connect`, or with :mod:`reprise.qiskit`."""

from ._script import standalone as _standalone  # noqa: F401
from .admin import Admin
from .client import Client, connect
from .config import Config
from .errors import ApiError, ConfigError, DeviceError, JobEnded, JobFailed, NotFound, RepriseError, Unavailable
from .evidence import Evidence
from .job import Job
from .messages import Connection, Reply
from .outcomes import Outcome
from .outputs import Outputs, SavedFile
from .packed import PackedShots
from .past import Comparison, Counterfactual, Explanation, Inspection, RecordedCommand, Rerun
from .queueing import Needs, QueuePlace, Share, Trial
from .records import Record
from .runs import DeviceUse, Run, Runs
from .script import emit, map, now, results, save, set_result, sleep, step, tag
from .session import Batch, Command, Session, Together, Window
from .studies import Array
from .target import DeviceTarget, NativeInstruction, Qubit
from .views import Author, Device, Divergence, Fault, Members, Miss, Replay, Reservation, State, Status, Usage

__all__ = [
    "Admin",
    "ApiError",
    "Array",
    "Author",
    "Batch",
    "Client",
    "Command",
    "Comparison",
    "Config",
    "ConfigError",
    "Connection",
    "Counterfactual",
    "Device",
    "DeviceError",
    "DeviceTarget",
    "DeviceUse",
    "Divergence",
    "Evidence",
    "Explanation",
    "Fault",
    "Inspection",
    "Job",
    "JobEnded",
    "JobFailed",
    "Members",
    "Miss",
    "NativeInstruction",
    "Needs",
    "NotFound",
    "Outcome",
    "Outputs",
    "PackedShots",
    "Qubit",
    "QueuePlace",
    "Record",
    "RecordedCommand",
    "Replay",
    "Reply",
    "RepriseError",
    "Rerun",
    "Reservation",
    "Run",
    "Runs",
    "SavedFile",
    "Session",
    "Share",
    "State",
    "Status",
    "Together",
    "Trial",
    "Unavailable",
    "Usage",
    "Window",
    "connect",
    "emit",
    "map",
    "now",
    "results",
    "save",
    "set_result",
    "sleep",
    "step",
    "tag",
]
