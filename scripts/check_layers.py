"""Rejects an include against the layer order that docs/design/architecture.md lists."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ARCHITECTURE_PATH = Path(__file__).parent.parent / "docs" / "design" / "architecture.md"
# Tests may assemble the component under test from any layer.
TEST_PATH_PATTERN = re.compile(r"_test\.cc$|fixture\.h$|/testing/")


def read_layer_indexes() -> dict[str, int]:
    """Return the table row of each directory. The directories of one row are independent."""
    rows = re.findall(r"^\| (`src/[^|]*)\|", ARCHITECTURE_PATH.read_text(), re.MULTILINE)
    return {
        directory: index
        for index, row in enumerate(rows)
        for directory in re.findall(r"`src/(\w+)/`", row)
    }


def find_violations(path: Path, layer_indexes: dict[str, int]) -> Iterator[str]:
    directory = path.parts[1]
    if directory not in layer_indexes:
        yield f"{path}: docs/design/architecture.md does not list src/{directory}/"
        return
    for included in sorted(set(re.findall(r'#include "(\w+)/', path.read_text())) - {directory}):
        if layer_indexes.get(included, -1) >= layer_indexes[directory]:
            yield f"{path}: src/{directory}/ must not include src/{included}/"


def main() -> None:
    layer_indexes = read_layer_indexes()
    violations = [
        violation
        for argument in sys.argv[1:]
        if not TEST_PATH_PATTERN.search(argument)
        for violation in find_violations(Path(argument), layer_indexes)
    ]
    sys.exit("\n".join(violations) or None)


if __name__ == "__main__":
    main()
