"""Execution of the spindown binary and of client programs."""

import os
import shlex
import subprocess
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY = REPOSITORY_ROOT / os.environ.get("SPINDOWN_BINARY", "build/release/spindown")
COMMAND_TIMEOUT_SECONDS = 600


def run_program(
    *arguments: object, exit_code: int | None = 0, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
) -> subprocess.CompletedProcess[str]:
    """Run a program, capture its output, and assert exit_code unless it is None."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    assert exit_code in (None, result.returncode), (
        f"{shlex.join(command)} exited with {result.returncode}, expected {exit_code}\n"
        f"{result.stdout}{result.stderr}"
    )
    return result


def run_spindown(*arguments: object, exit_code: int | None = 0) -> subprocess.CompletedProcess[str]:
    """Like run_program, for the binary that SPINDOWN_BINARY selects."""
    return run_program(BINARY, *arguments, exit_code=exit_code)
