"""Tables for notebooks. Every value passes through :func:`_cell`, which escapes it."""

import html
import reprlib
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime

_LONGEST = 300
_BARS = 16
# Keeps Jupyter from reading a pair of dollar signs as mathematics.
_TABLE = '<table class="tex2jax_ignore mathjax_ignore">'

_short = reprlib.Repr()
_short.maxdict = _short.maxlist = _short.maxtuple = 12
_short.maxstring = _short.maxother = 80


def _cell(value: object, tag: str = "td") -> str:
    if isinstance(value, datetime):
        value = value.astimezone().strftime("%Y-%m-%d %H:%M:%S %Z")
    text = "" if value is None else value if isinstance(value, str) else _short.repr(value)
    if len(text) > _LONGEST:
        text = f"{text[: _LONGEST // 2]} … {text[-_LONGEST // 2 :]}"
    return f'<{tag} style="text-align:left;white-space:pre-wrap"><bdi>{html.escape(text)}</bdi></{tag}>'


def _table(caption: str, rows: Iterable[str]) -> str:
    return _TABLE + _cell(caption, "caption") + "".join(f"<tr>{row}</tr>" for row in rows) + "</table>"


def details(caption: str, fields: Mapping[str, object]) -> str:
    """Leaves out the fields that are None."""
    return _table(caption, (_cell(name, "th") + _cell(value) for name, value in fields.items() if value is not None))


def columns(caption: str, named: Mapping[str, Sequence[object]]) -> str:
    rows = ("".join(map(_cell, row)) for row in zip(*named.values(), strict=True))
    return _table(caption, ["".join(_cell(name, "th") for name in named), *rows])


def bars(caption: str, counts: Mapping[str, int]) -> str:
    """Draws the commonest."""
    shown = sorted(sorted(counts, key=counts.__getitem__, reverse=True)[:_BARS])
    most = max([1, *counts.values()])
    if len(shown) < len(counts):
        caption += f"; the commonest {len(shown)} of {len(counts):,} values"
    bar = '<td><div style="background:#4c78a8;height:1em;width:{:.0f}px"></div></td>'
    return _table(caption, (_cell(k, "th") + _cell(counts[k]) + bar.format(200 * counts[k] / most) for k in shown))
