"""Markdown output."""

import statistics
from collections.abc import Iterable, Sequence


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_spread(values: Sequence[float]) -> str:
    """Return "median (minimum-maximum)"."""
    median = format_number(statistics.median(values))
    if len(values) == 1:
        return median
    return f"{median} ({format_number(min(values))}-{format_number(max(values))})"


def print_row(cells: Iterable[str | float]) -> None:
    texts = (cell if isinstance(cell, str) else format_number(cell) for cell in cells)
    print("|", " | ".join(texts), "|", flush=True)


def print_header(titles: Sequence[str]) -> None:
    print()
    print_row(titles)
    print_row("---" for _ in titles)
