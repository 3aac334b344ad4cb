"""Two types with one name break the one-definition rule. The linker then silently mixes their members."""

import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).parents[2] / "src"


def shared_types(text: str) -> Iterator[str]:
    """The formatter puts namespaces, and the types that are directly in them, at the start of a line."""
    namespaces: list[str] = []
    for line in text.splitlines():
        if opened := re.fullmatch(r"namespace ([\w:]*) ?\{", line):
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (named := re.match(r"(?:struct|class) (\w+)(?: final)? [:{]", line)) and all(namespaces):
            yield "::".join([*namespaces, named[1]])


def test_no_two_types_share_a_name() -> None:
    files = defaultdict(set)
    for path in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cpp")]:
        for name in shared_types(path.read_text()):
            files[name].add(str(path.relative_to(SOURCE)))
    assert "millrace::Batch" in files
    assert {name: paths for name, paths in files.items() if len(paths) > 1} == {}
