"""Writes continue while a failed disk is repaired, although the repair outlasts the logs."""

import json
import random

import pytest

from harness.commands import run_spindown

WRITE_SIZE = 16384


@pytest.mark.parametrize(
    "size_gib, backup",
    [
        (100, "none"),
        (100, "incremental"),
        # This copy outlasts manager.request_timeout_seconds by far.
        (300, "none"),
        (300, "incremental"),
    ],
)
def test_no_write_is_refused_during_a_repair(tmp_path, size_gib, backup):
    volume_size = size_gib << 30
    generator = random.Random(1)
    trace = "".join(
        f"0,W,{generator.randrange(0, volume_size, WRITE_SIZE)},{WRITE_SIZE},{time_us}\n"
        for time_us in range(0, 1_500_000_000, 50_000)
    )
    inputs = {"trace": trace, "volumes": f"0,{volume_size}\n", "events": "300000000,fail_disk,0\n"}
    arguments = ["--nodes=4", "--disks-per-node=1", "--set=disk.log_capacity=64M"]
    for name, contents in inputs.items():
        (tmp_path / name).write_text(contents)
        arguments += [f"--{name}", tmp_path / name]
    result = run_spindown(
        "simulate", *arguments, f"--backup={backup}", "--start-hour=21.97", "--json"
    )
    assert json.loads(result.stdout)["refused_write_count"] == 0
