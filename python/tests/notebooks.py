"""Writes notebooks, and reads their executed copies."""

import textwrap
from pathlib import Path

import nbformat
from nbformat import v4


def write_notebook(path: Path, *cells: str | dict) -> str:
    made = [v4.new_code_cell(textwrap.dedent(each).strip()) if isinstance(each, str) else each for each in cells]
    nbformat.write(v4.new_notebook(cells=made), path)
    return path.name


def executed(job) -> list[dict]:
    """The code cells of a job's copy, which must be a valid notebook."""
    (name,) = [each for each in job.outputs if each.endswith(".executed.ipynb")]
    nbformat.validate(book := nbformat.reads(job.outputs[name], 4))
    return [each for each in book.cells if each.cell_type == "code"]


def shown(job) -> list[list[str]]:
    """Each output of each cell, as its text, its exception's name, or "png"."""

    def brief(output) -> str:
        data = output.get("data", {})
        return "png" if "image/png" in data else output.get("text") or output.get("ename") or data["text/plain"]

    return [list(map(brief, cell.outputs)) for cell in executed(job)]
