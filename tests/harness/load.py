"""Checked NBD load that runs concurrently with a test."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from harness.commands import BINARY, COMMAND_TIMEOUT_SECONDS


@contextmanager
def run_checked_load(*uris: str, rate: int = 200) -> Iterator[None]:
    """Overwrite the volumes during the block. Assert a linearizable history without errors."""
    command = [str(BINARY), "stress", *uris, "--overwrite", "--json", f"--rate={rate}"]
    command.append(f"--seconds={COMMAND_TIMEOUT_SECONDS}")
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stderr and any("load started" in line for line in process.stderr)
            yield
            process.terminate()
            output, errors = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        finally:
            process.kill()
    assert process.returncode == 0, output + errors
    report = json.loads(output)
    assert report["read_count"] > 0 and report["write_count"] > 0, report
    assert report["failed_read_count"] == report["failed_write_count"] == 0, report
