"""Reads requirements, and prints which packages they need here, and which of them this interpreter does not meet."""

import json
import sys
from importlib import import_module, metadata
from importlib.util import find_spec


def main() -> dict[str, list[str]]:
    if not (find_spec("packaging") or find_spec("pip")):
        return {}
    parser = import_module("packaging.requirements" if find_spec("packaging") else "pip._vendor.packaging.requirements")
    pending = [(line, "", True) for line in sys.stdin.read().splitlines()]
    needed: set[tuple[str, str]] = set()
    lacking = []
    for line, extra, is_asked in pending:
        try:
            wanted = parser.Requirement(line)
            if wanted.name == "reprise" or (wanted.marker and not wanted.marker.evaluate({"extra": extra})):
                continue
            found = metadata.distribution(wanted.name)
            if is_asked and not wanted.specifier.contains(found.version, prereleases=True):
                lacking.append(f"{line} (here: {found.version})")
        except (ValueError, metadata.PackageNotFoundError):
            if is_asked:  # What the interpreter's own packages lack is its owner's choice.
                lacking.append(f"{line.partition(';')[0].strip()} (here: none)")
            continue
        for each in sorted({"", *wanted.extras}):
            if (wanted.name, each) not in needed:
                needed.add((wanted.name, each))
                pending += [(other, each, is_asked and bool(each)) for other in found.requires or ()]
    return {"needed": sorted({name for name, _ in needed}), "lacking": lacking}


print(json.dumps(main()))
