"""Lets a script import the package without httpx and httpcore, since its client makes no connections of its own.

Nor does a device that the reprise command starts. The package imports this first.
"""

import importlib
import os
import sys
from types import ModuleType


class _Absent(ModuleType):
    """Has whatever a module needs of it in order to be imported."""

    def __getattr__(self, name: str) -> type:
        if name.startswith("__"):
            raise AttributeError(name)
        return type(name, (Exception,), {})


if "REPRISE_SCRIPT" in os.environ or "REPRISE_STANDALONE" in os.environ:
    _absent = {name: _Absent(name) for name in ("httpcore", "httpx") if name not in sys.modules}
    sys.modules.update(_absent)
    try:
        importlib.import_module("..client", __package__)
    finally:
        for name in _absent:
            del sys.modules[name]
