#!/usr/bin/env python3
"""Checks that no top-level module of a layered crate imports from a later layer. Unit tests and comments may."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The modules of one layer, which a plus joins, may import each other.
LAYERS = {
    "ssc-execution": "state resources scheduler calls guest requests+lifecycle+moves+block",
    "ssc-replica": "membership config dissemination error ordering log sync pipeline ingress admin action replica",
}


def read_code(path: Path) -> str:
    """Returns the text of `path` without its comments and its trailing test module."""
    text = re.split(r"^#\[cfg\(test\)\]\nmod \w+ \{", path.read_text(), flags=re.MULTILINE)[0]
    return re.sub(r"//.*", "", text)


def iter_root_names(code: str, depth: int) -> Iterator[str]:
    """Yields the first segment of each path from the crate root in `code`, which is `depth` modules below the root."""
    for match in re.finditer(rf"(?<![\w:])(?:crate::|{'super::' * depth})(\w+|\{{[^;]*)", code):
        yield from re.findall(r"(?:^|[{,]\s*)(\w+)", match[1])


def iter_exports(source_directory: Path) -> Iterator[tuple[str, str]]:
    """Yields each name that `lib.rs` exports again, with its top-level module."""
    for module, path in re.findall(r"pub use (\w+)::([^;]*);", read_code(source_directory / "lib.rs")):
        if path == "*":
            names = re.findall(r"pub (?:struct|enum|fn|const) (\w+)", read_code(source_directory / f"{module}.rs"))
        else:
            names = re.findall(r"(\w+)\b(?!::)", path)
        yield from ((name, module) for name in names)


def iter_errors(crate: str, layers: str) -> Iterator[str]:
    """Yields a message for each file of `crate` and each module of a later layer that it imports."""
    ranks = {module: rank for rank, layer in enumerate(layers.split()) for module in layer.split("+")}
    source_directory = ROOT / "crates" / crate / "src"
    modules_by_export = dict(iter_exports(source_directory))
    for path in sorted(source_directory.rglob("*.rs")):
        segments = [part for part in path.relative_to(source_directory).with_suffix("").parts if part != "mod"]
        if segments == ["lib"] or "tests" in segments:
            continue
        if segments[0] not in ranks:
            yield f"{path.relative_to(ROOT)}: LAYERS lacks the module {segments[0]}"
            continue
        names = iter_root_names(read_code(path), len(segments))
        for module in sorted({modules_by_export.get(name, name) for name in names}):
            if ranks.get(module, 0) > ranks[segments[0]]:
                yield f"{path.relative_to(ROOT)}: {segments[0]} imports {module}, which is in a later layer"


def main() -> None:
    """Prints the errors, and fails if there is one."""
    errors = [error for crate, layers in LAYERS.items() for error in iter_errors(crate, layers)]
    for error in errors:
        print(f"error: {error}", file=sys.stderr)
    sys.exit(bool(errors))


if __name__ == "__main__":
    main()
