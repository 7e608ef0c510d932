import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("body", "verdict"),
    [("assert 7 == 6", "1 xfailed"), ("pass", "1 failed"), ("raise OSError('the set-up failed')", "1 failed")],
)
def test_only_the_stated_failure_is_excused(tmp_path: Path, body: str, verdict: str) -> None:
    marked = f"import pytest\n@pytest.mark.known_bug('7 == 6')\ndef test_marked():\n    {body}\n"
    (tmp_path / "test_marked.py").write_text(marked)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "known_bugs"]
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    assert verdict in subprocess.run(command, cwd=tmp_path, env=env, capture_output=True, text=True).stdout
