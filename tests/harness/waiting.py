"""Polling for conditions that a cluster reaches asynchronously."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def wait_until(
    condition: Callable[[], T | None],
    description: str,
    timeout_seconds: float = 120,
    poll_interval_seconds: float = 0.2,
) -> T:
    """Return the first true result of condition, or raise TimeoutError with description."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(poll_interval_seconds)
    return result
