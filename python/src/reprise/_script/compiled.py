"""Tells the audit hooks of the files that libraries write in compiled code."""

import os
import sys
from collections.abc import Callable
from functools import partial, reduce
from typing import Any

from . import writes
from .hooks import when_imported, wrap

_Call = Callable[..., Any]
_ANEW = os.O_RDWR | os.O_TRUNC
_HDF5_MODES = dict.fromkeys(("a", "r+"), os.O_RDWR) | dict.fromkeys(("w", "w-", "x"), _ANEW)
# Each has the name of its second argument, which is the path that it writes.
_WRITERS = {
    "pyarrow.parquet.core": ("ParquetWriter.__init__", "where"),
    "pyarrow.feather": ("write_feather", "dest"),
    "pyarrow.csv": ("write_csv", "output_file"),
    "torch.serialization": ("save", "f"),
}


def _open_hdf5(make: _Call, file: object, name: object, mode: str = "r", *args: Any, **keywords: Any) -> None:
    sys.audit("open", name, None, _HDF5_MODES.get(mode, os.O_RDONLY))
    make(file, name, mode, *args, **keywords)


def _write(keyword: str, write: _Call, /, *args: Any, **keywords: Any) -> Any:
    sys.audit("open", args[1] if len(args) > 1 else keywords.get(keyword), None, _ANEW)
    return write(*args, **keywords)


def _change_writer(module: Any) -> None:
    dotted, keyword = _WRITERS[module.__name__]
    *owners, name = dotted.split(".")
    wrap(reduce(getattr, owners, module), name, partial(_write, keyword))


def _write_dataset(write: _Call, /, *args: Any, file_visitor: _Call | None = None, **keywords: Any) -> None:
    paths = []

    def visit(written: Any) -> None:
        """Runs in the library's threads."""
        paths.append(written.path)
        if file_visitor:
            file_visitor(written)

    try:
        write(*args, file_visitor=visit, **keywords)
    finally:
        for path in paths:
            writes.note_made(path)


def install() -> None:
    when_imported("h5py", lambda h5py: wrap(h5py.File, "__init__", _open_hdf5))
    when_imported("pyarrow.dataset", lambda module: wrap(module, "write_dataset", _write_dataset))
    for name in _WRITERS:
        when_imported(name, _change_writer)
