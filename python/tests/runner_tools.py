"""What the tests of runners share, beside the fixtures `grid`, `runner` and `submit`."""

from contextlib import suppress

import psutil
from cluster import Runner, eventually

import reprise


def another_runner(grid, *flags, **environment):
    name = grid.cli("cluster", "add-runner", "--dir", grid.folder).split()[1].rstrip(".")
    (started,) = [each for each in processes_with(str(grid.folder / "reprise.toml")) if name in each.cmdline()]
    started.terminate()
    eventually(lambda: not started.is_running() or started.status() == "zombie")
    return Runner(grid, name, *flags, **environment)


def researcher(grid, name):
    return reprise.connect(grid.config, user=name)


def processes_with(argument):
    found = []
    psutil.process_iter.cache_clear()  # It would give an ended process for a new one with its id.
    for each in psutil.process_iter():
        with suppress(psutil.Error):
            found += [each] * (argument in each.cmdline())
    return found
