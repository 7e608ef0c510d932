"""Reads the files that people write, as the ``reprise`` command does."""

import codecs
import io
import os
from pathlib import Path


def read_text(path: Path) -> str:
    """Reads UTF-8, or UTF-16 with a byte-order mark, and ends every line with a line feed."""
    content = path.read_bytes()
    encoding = "utf-16" if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"
    try:
        text = io.TextIOWrapper(io.BytesIO(content), encoding).read()
    except UnicodeDecodeError:
        text = "\0"
    if "\0" in text:
        raise ValueError(f"{path}: the file is not UTF-8 text; save it as UTF-8")
    return text


def read_program(path: str | os.PathLike[str] | None, source: str | None) -> tuple[str, str]:
    """Returns the file name and the text of a program that is given in one of the two ways."""
    if path is not None and source is None:
        return Path(path).name, read_text(Path(path))
    if path is None and source is not None:
        return "main.star", source
    raise TypeError("give either the path of a program, or source=")
