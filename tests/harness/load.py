"""Checked NBD load that runs concurrently with a test."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from harness.cluster import JsonObject
from harness.commands import BINARY, COMMAND_TIMEOUT_SECONDS


@contextmanager
def run_checked_load(
    *uris: str, rate: int = 200, arguments: Sequence[str] = (), allows_errors: bool = False
) -> Iterator[JsonObject]:
    """Overwrite the volumes during the block, and assert a linearizable history.

    arguments go to `spindown stress`. The yielded object receives its report after the block.
    """
    command = [str(BINARY), "stress", *uris, "--overwrite", "--json", f"--rate={rate}", *arguments]
    command.append(f"--seconds={COMMAND_TIMEOUT_SECONDS}")
    report: JsonObject = {}
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stderr and any("load started" in line for line in process.stderr)
            yield report
            process.terminate()
            output, errors = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        finally:
            process.kill()
    assert process.returncode == 0, output + errors
    report.update(json.loads(output))
    assert report["read_count"] > 0 and report["write_count"] > 0, report
    assert allows_errors or report["failed_read_count"] == report["failed_write_count"] == 0, report
