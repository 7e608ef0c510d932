"""Finds where a source file only prints or logs a variable. What does not repeat may be used so."""

import ast
import linecache
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from re import fullmatch

_PRINTS = r"print|(.*\.)?(?i:_?log(ger|ging)?)\.(debug|info|warning|error|critical|exception)"


def _names(node: ast.AST) -> Iterator[ast.Name]:
    """Passes over calls, which may do anything with their arguments."""
    if isinstance(node, ast.Name):
        yield node
    elif isinstance(node, ast.JoinedStr | ast.FormattedValue | ast.BinOp | ast.Attribute | ast.Subscript | ast.Tuple):
        for each in ast.iter_child_nodes(node):
            yield from _names(each)


def _prints(call: ast.Call) -> bool:
    files = (ast.unparse(each.value) for each in call.keywords if each.arg in ("file", None))
    return bool(fullmatch(_PRINTS, ast.unparse(call.func))) and all(each == "sys.stderr" for each in files)


@cache
def mentions(path: str) -> set[tuple[str, int, int]]:
    """Has each one's name, line and column."""
    with suppress(SyntaxError, ValueError, RecursionError):
        tree = ast.parse("".join(linecache.getlines(path)))
        calls = (each for each in ast.walk(tree) if isinstance(each, ast.Call) and _prints(each))
        return {(name.id, name.lineno, name.col_offset) for call in calls for arg in call.args for name in _names(arg)}
    return set()
