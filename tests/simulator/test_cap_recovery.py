"""The recovery of a busy volume whose backlog has reached its bound under a cap."""

import csv
import random

from harness.commands import run_spindown

TIMEOUT_SECONDS = 60
VOLUME_SIZE = 240 << 30
WRITE_SIZE = 12288


def test_no_write_outlasts_its_timeout_after_a_cap(tmp_path):
    generator = random.Random(1)
    with (tmp_path / "trace.csv").open("w") as trace:
        for time_us in range(0, 360_000_000, 1000):
            offset = generator.randrange(0, VOLUME_SIZE - WRITE_SIZE, WRITE_SIZE)
            trace.write(f"0,W,{offset},{WRITE_SIZE},{time_us}\n")
    (tmp_path / "volumes.csv").write_text(f"0,{VOLUME_SIZE}\n")
    (tmp_path / "events.csv").write_text(
        "10000000,power_cap_percent,60\n180000000,power_cap_clear,0\n"
    )
    run_spindown(
        *("simulate", "--nodes", 6, "--disks-per-node", 1, "--trace", tmp_path / "trace.csv"),
        *("--volumes", tmp_path / "volumes.csv", "--events", tmp_path / "events.csv"),
        *("--set", "manager.max_map_entry_count=30000"),
        *("--set", f"manager.request_timeout_seconds={TIMEOUT_SECONDS}"),
        *("--timeline", tmp_path / "timeline.csv"),
    )
    with (tmp_path / "timeline.csv").open() as timeline:
        max_latency_ms = max(float(row["write_max_ms"]) for row in csv.DictReader(timeline))
    # Refusals are sent in batches, once a second.
    assert max_latency_ms <= (TIMEOUT_SECONDS + 2) * 1000
