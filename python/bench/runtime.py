"""Times the programs in examples/runtime, on the cluster in REPRISE_CONFIG. Start that with `reprise up --aer`.

python bench/runtime.py [small|large] [plain|run|submit]...

It prints the seconds from start to exit, and in brackets, how many of them the device worked.
"""

import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples" / "runtime"
SIZES = {
    "small": ["ghz 5", "chsh 9", "coherence 5", "feedback 1", "mitigation 4 2000", "qaoa 4"],
    "large": ["ghz 100", "chsh 101", "coherence 156", "feedback 10", "mitigation 50 100000", "qaoa 8"],
}


def reprise(*words: str) -> list[str]:
    return ["reprise", *words]


def timed(way: str, name: str, *args: str) -> str:
    command = {
        "plain": [sys.executable, "main.py"],
        "run": reprise("run", "main.py", "--"),
        "submit": reprise("submit", "main.py", "--wait", "--json", "--"),
    }[way]
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(EXAMPLES / f"{name}.py", Path(folder, "main.py"))
        began = time.perf_counter()
        printed = subprocess.check_output([*command, *args], cwd=folder, text=True, stderr=subprocess.DEVNULL)
        seconds = time.perf_counter() - began
    if way == "submit":
        printed = subprocess.check_output(
            reprise("logs", re.findall(r'"job": ?"?(\d+)', printed)[-1], "--output"), text=True
        )
    return f"{way} {seconds:.1f} ({re.findall(r'in ([0-9.]+) s of device', printed)[-1]})"


if __name__ == "__main__":
    size, *ways = sys.argv[1:] or ["small"]
    for program in SIZES[size]:
        print(
            program, *(timed(way, *program.split()) for way in ways or ("plain", "run", "submit")), sep="\t", flush=True
        )
