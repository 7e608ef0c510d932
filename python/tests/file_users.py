"""A researcher who works on in the folder of a generated script, and knows what must be there afterwards."""

import os
import random
import shutil
from pathlib import Path

_OWN = shutil.ignore_patterns("reprise-job-*")
# Scripts change these, and so may she.
SHARED = ["rows.csv", "run.log", "sorted.txt", "swapped", "new.csv", "table.csv"]

# Her second job, which dies once, after its second step.
NEIGHBOUR = """\
import os, sys, time, reprise
def add(text):
    with open("mine-neighbour.csv", "a") as file: print(text, file=file)
@reprise.step
def work(n):
    add(f"step {n}"), time.sleep(0.1), os.makedirs(f"mine-neighbour/{n}")
for n in range(4):
    add(n), work(n)
    n != 1 or not os.getenv("DIES") or os.killpg(0, 9)
"""
NEIGHBOURS_ROWS = "".join(f"{n}\nstep {n}\n" for n in range(4))


class User:
    def __init__(self, chance: random.Random, folder: Path) -> None:
        self.chance, self.folder = chance, folder
        self.notes, self.hers, self.backups = "", {}, {}
        self.edits: dict[str, bytes] = {}
        """Has what she last made of each of the script's own files."""

    def take_note(self) -> None:
        """She may do so at any time."""
        self.notes += "more\n"
        with (self.folder / "mine.txt").open("a") as file:
            file.write("more\n")

    def rearrange(self, shared: list[Path]) -> None:
        """She does so between two starts, and may edit one of the ``shared`` files."""
        acts = [self._rewrite, self._move, self._protect, self._remove, self._link, self._back_up, self._add]
        for act in self.chance.sample(acts, self.chance.randint(1, 3)):
            act()
        if shared and self.chance.random() < 0.4:
            self._edit(self.chance.choice(shared))
        self.hers = self._look()

    def _raw(self) -> Path:
        return next(self.folder.glob("mine-raw*"))

    def _rewrite(self) -> None:
        (self.folder / "mine-notes").write_text(str(self.chance.random()))

    def _move(self) -> None:
        self._raw().rename(f"{self._raw()}+")

    def _protect(self) -> None:
        self._raw().chmod(0o700), (self.folder / "counts.bin").chmod(0o600), (self._raw() / "day").chmod(0o400)

    def _remove(self) -> None:
        (self.folder / "mine-notes").unlink(missing_ok=True)

    def _link(self) -> None:
        (self.folder / f"mine-link-{self.chance.random()}").symlink_to(self.chance.choice(["rows.csv", "inbox", ".."]))

    def _back_up(self) -> None:
        backup = self.folder.parent / f"backup-{self.chance.random()}"
        shutil.copytree(self.folder, backup, symlinks=True, copy_function=os.link, ignore=_OWN)
        self.backups[backup] = {*backup.rglob("*")}

    def _add(self) -> None:
        (paper := self.folder / f"mine-paper-{self.chance.random()}").mkdir()
        (paper / "draft").write_text("Abstract")

    def _edit(self, path: Path) -> None:
        old = path.read_bytes() * self.chance.randint(0, 1)
        path.write_bytes(text := old + b"%d\n" % self.chance.getrandbits(64))
        self.edits[path.name] = text

    def _look(self) -> dict:
        tops = [each for each in self.folder.glob("mine-*") if "neighbour" not in each.name]
        paths = [*tops, *(each for top in tops if not top.is_symlink() for each in top.glob("*"))]
        found = {str(each.relative_to(self.folder)): (each.lstat().st_mode, _content(each)) for each in paths}
        return found | {"counts.bin": (self.folder / "counts.bin").stat().st_mode}

    def check(self) -> None:
        """Her own files are as she left them. What she made of the script's is under its name, or was set aside."""
        assert not self.notes or (self.folder / "mine.txt").read_text() == self.notes
        assert not self.hers or self._look() == self.hers, (self._look(), self.hers)
        for backup, paths in self.backups.items():
            assert {*backup.rglob("*")} == paths
        for name, text in self.edits.items():
            versions = [self.folder / name, *self.folder.glob(f"reprise-job-*/replaced-*/{name}*")]
            assert any(each.exists() and each.read_bytes() == text for each in versions), f"her {name} is lost"


def _content(path: Path) -> object:
    return path.readlink() if path.is_symlink() else path.is_file() and path.read_text()
