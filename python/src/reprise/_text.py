"""Reads the files that people write, as the ``reprise`` command does."""

import codecs
import io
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
