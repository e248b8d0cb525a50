"""Rejects a broken link or reference to the manual, and a page that its index does not link."""

import os
import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

# Each index must link every page that matches its pattern.
INDEXED_PAGE_PATTERNS = {
    Path("docs/README.md"): "docs/**/*.md",
    Path("docs/reference/known-issues.md"): "journal/bugs/open/*.md",
    Path("journal/README.md"): "journal/*.md",
}
CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```$", re.DOTALL | re.MULTILINE)
LINK_PATTERN = re.compile(r"\]\((?!https?:)([^)#\s]*)(?:#([^)\s]+))?\)")
# Matches a path in a source file, with an optional heading before it: "HEADING" in PATH.
REFERENCE_PATTERN = re.compile(
    r'(?:"([^"]{1,60})"[\s/#]+in[\s/#]+)?(?<![\w-])((?:docs|journal)/[a-z\d/.-]+\.(?:md|yaml))'
)


def format_anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def read_prose(page: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", page.read_text())


@cache
def read_anchors(page: Path) -> set[str]:
    return set(map(format_anchor, re.findall(r"^#+ (.*)$", read_prose(page), re.MULTILINE)))


def list_links(page: Path) -> Iterator[tuple[Path, str]]:
    """Yield the target and the anchor, which may be empty, of each relative link."""
    for target, anchor in LINK_PATTERN.findall(read_prose(page)):
        yield Path(os.path.normpath(page.parent / target)) if target else page, anchor


def list_references(source: Path) -> Iterator[tuple[Path, str]]:
    """Like list_links, for the paths from the repository's root in a source file."""
    for heading, target in REFERENCE_PATTERN.findall(source.read_text()):
        # A heading can continue on the next line of a comment.
        yield Path(target), format_anchor(re.sub(r"\n[\s/#]*", " ", heading))


def find_broken_targets(path: Path) -> Iterator[str]:
    for target, anchor in list_links(path) if path.suffix == ".md" else list_references(path):
        if not target.exists():
            yield f"{path}: {target} does not exist"
        elif anchor and target.suffix == ".md" and anchor not in read_anchors(target):
            yield f"{path}: {target} has no heading #{anchor}"


def find_unlinked_pages() -> Iterator[str]:
    for index, pattern in INDEXED_PAGE_PATTERNS.items():
        linked_pages = {target for target, _ in list_links(index)} | {index}
        for page in sorted(set(Path().glob(pattern)) - linked_pages):
            yield f"{index} does not link {page}"


def main() -> None:
    violations = [
        violation for argument in sys.argv[1:] for violation in find_broken_targets(Path(argument))
    ]
    violations.extend(find_unlinked_pages())
    if violations:
        sys.exit("\n".join(violations))


if __name__ == "__main__":
    main()
