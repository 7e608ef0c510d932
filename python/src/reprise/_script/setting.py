"""What the host has said of the job, for modules that are loaded before host.py can be."""

import json
import os

from .._wire import Json

SETTING: Json = json.loads(os.environ.get("REPRISE_SCRIPT", "{}"))
"""Has the ``job``, its ``seed``, and whether this process only ``helps`` it. It is empty outside ``reprise run``."""
