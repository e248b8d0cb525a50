"""Access to the examples in docs/, so that tests run the published text."""

import re

from harness.commands import REPOSITORY_ROOT


def read_code_blocks(page_name: str, heading: str) -> list[str]:
    """Return the fenced code blocks from heading to the next second-level heading."""
    text = (REPOSITORY_ROOT / "docs" / page_name).read_text()
    section = text.split(f"# {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"^```\w+\n(.*?)^```$", section, re.DOTALL | re.MULTILINE)
