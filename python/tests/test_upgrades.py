"""A cluster that came from the first release keeps its rules until an operator switches them."""

import re
import shutil

from cluster import Cluster
from programs import BELL


class Unswitched(Cluster):
    def cli(self, *arguments, **environment):
        printed = super().cli(*arguments, **environment)
        if arguments[0] == "down":  # It is founded again, on the ports that `up` chose.
            for each in self.folder.iterdir():
                if each.is_dir() and each.name not in ("credentials", "logs"):
                    shutil.rmtree(each)
            settings = self.folder / "reprise.toml"
            settings.write_text(re.sub(r"semantics = \d+", "semantics = 1", settings.read_text()))
        return printed


def test_sessions_run_and_stream_under_the_first_semantics(cluster, tmp_path):
    grid = Unswitched(cluster.binary, tmp_path / "grid")
    try:
        assert grid.cli_json("cluster")["semantics"] == 1
        with grid.operator.book("alpha/q0", 30) as booking:
            assert len(booking.run(BELL, shots=3, stream=True, timeout=60).shots) == 3
    finally:
        grid.stop()
