"""The files that a script has saved, and how values become files."""

import gc
import io
import os
import shutil
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from ._forms import check_bare, form_of, restored
from ._script.versions import descriptors_of
from ._wire import Json, decode_payload, encode_json


def write_value(value: Any, file: IO[bytes], *, whole: bool = True) -> tuple[str, str]:
    """Returns the kind and form by which it is read back. A value that must be ``whole`` is otherwise refused."""
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.ndarray):
        if whole:
            check_bare(value)
        numpy.save(file, value, allow_pickle=False)
        return "array", ""
    if isinstance(value, str):
        file.write(value.encode())
        return "text", ""
    if isinstance(value, bytes | bytearray | memoryview):
        file.write(value)
    elif isinstance(value, os.PathLike):
        with Path(value).open("rb") as source:
            shutil.copyfileobj(source, file)
    elif hasattr(value, "read"):
        return _copy_whole(value, file), ""
    else:
        file.write(encode_json(value, allow_nan=True).encode())
        return "json", form_of(value) if whole else ""
    return "bytes", ""


def _copy_whole(source: Any, file: IO[bytes]) -> str:
    """Copies an open file from its start, as whatever has filled it has left it at its end. It stays where it was."""
    position = None
    with suppress(AttributeError, OSError):  # A stream has only what is yet to come.
        position = source.tell()
        source.seek(0)
    if position and source.tell():
        raise ValueError("a part of this stream has been read, and it cannot seek; save its bytes")
    try:
        while piece := source.read(1 << 20):
            file.write(piece.encode() if isinstance(piece, str) else piece)
    except io.UnsupportedOperation as error:
        raise ValueError("this file is not open for reading; close it, and save its Path") from error
    finally:
        if position is not None:
            with suppress(AttributeError, OSError):
                source.seek(position)
    return "text" if isinstance(piece, str) else "bytes"


def flush_writers(path: Path) -> None:
    """Writes out what this process's open files still hold for a path."""
    descriptors = descriptors_of(path)
    for held in gc.get_objects() if descriptors else ():
        if type(held) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom):
            with suppress(ValueError, AttributeError):  # It is closed, or has no descriptor.
                if held.fileno() in descriptors:
                    held.flush()


@contextmanager
def drafted(target: Path) -> Iterator[IO[bytes]]:
    """Opens a file that takes the target's place once it is whole."""
    with tempfile.TemporaryDirectory(dir=target.parent) as folder:
        draft = Path(folder, target.name)
        with draft.open("wb") as file:
            yield file
        draft.replace(target)


def check_new(target: Path, overwrite: bool) -> None:
    if target.exists() and not overwrite:
        raise FileExistsError(f"{target} exists; choose another name, or pass overwrite=True")


@dataclass(frozen=True)
class SavedFile:
    """One of a job's outputs. Its ``kind`` is ``bytes``, ``text``, ``array`` or ``json``."""

    name: str
    size: int
    sha256: str
    kind: str


class Outputs(Mapping[str, Any]):
    """Gives each value that a script saved, by its name. Each look-up fetches the file, and checks its hash."""

    def __init__(self, listed: list[Json], fetch: Callable[[str, IO[bytes]], None]) -> None:
        self._fetch, self._forms = fetch, {each["name"]: each.get("form", "") for each in listed}
        self.files = {
            each["name"]: SavedFile(each["name"], int(each.get("size", 0)), each["sha256"], each.get("kind", "bytes"))
            for each in listed
        }

    def __repr__(self) -> str:
        return f"<Outputs {list(self.files)}>"

    def __iter__(self) -> Iterator[str]:
        return iter(self.files)

    def __len__(self) -> int:
        return len(self.files)

    def __contains__(self, name: object) -> bool:
        return name in self.files

    def __getitem__(self, name: str) -> Any:
        saved, content = self.files[name], io.BytesIO()
        self._fetch(saved.sha256, content)
        match saved.kind:
            case "array":
                import numpy as np

                content.seek(0)
                return np.load(content, allow_pickle=False)
            case "text":
                return content.getvalue().decode()
            case "json":
                return restored(decode_payload({"json": content.getvalue().decode()}), self._forms[name])
        return content.getvalue()

    # overwrite saves removing the old file. Off, so that a mistyped name destroys nothing: set it to refresh a file on
    # purpose. Gain not measured, and no journal entry covers it.
    def download(self, name: str, path: str | os.PathLike[str], *, overwrite: bool = False) -> Path:
        """Writes an output to a file, in bounded memory. No half file is left."""
        saved, target = self.files[name], Path(path)
        check_new(target, overwrite)
        with drafted(target) as file:
            self._fetch(saved.sha256, file)
        return target
