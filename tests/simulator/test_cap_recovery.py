"""The recovery of a busy volume whose backlog has reached its bound under a cap."""

import csv
import itertools
import random

import pytest

from harness.commands import run_spindown

TIMEOUT_SECONDS = 60
VOLUME_SIZE = 240 << 30
WRITE_SIZE = 12288


def simulate_cap(directory, start_seconds, end_seconds, *options):
    """Replays trace.csv of `directory` under a cap of two machines, and returns the timeline."""
    (directory / "volumes.csv").write_text(f"0,{VOLUME_SIZE}\n")
    (directory / "events.csv").write_text(
        f"{start_seconds * 10**6},power_cap_percent,60\n{end_seconds * 10**6},power_cap_clear,0\n"
    )
    run_spindown(
        *("simulate", "--nodes", 6, "--trace", directory / "trace.csv", *options),
        *("--volumes", directory / "volumes.csv", "--events", directory / "events.csv"),
        *("--timeline", directory / "timeline.csv"),
    )
    with (directory / "timeline.csv").open() as timeline:
        return list(csv.DictReader(timeline))


def test_no_write_outlasts_its_timeout_after_a_cap(tmp_path):
    generator = random.Random(1)
    with (tmp_path / "trace.csv").open("w") as trace:
        for time_us in range(0, 360_000_000, 1000):
            offset = generator.randrange(0, VOLUME_SIZE - WRITE_SIZE, WRITE_SIZE)
            trace.write(f"0,W,{offset},{WRITE_SIZE},{time_us}\n")
    timeline = simulate_cap(
        *(tmp_path, 10, 180, "--disks-per-node", 1),
        *("--set", "manager.max_map_entry_count=30000"),
        *("--set", f"manager.request_timeout_seconds={TIMEOUT_SECONDS}"),
    )
    max_latency_ms = max(float(row["write_max_ms"]) for row in timeline)
    # Refusals are sent in batches, once a second.
    assert max_latency_ms <= (TIMEOUT_SECONDS + 2) * 1000


def write_office_trace(path, write_rate, read_rate, duration_seconds):
    """Half of the requests are sequential; 90% of the others go to Zipf-distributed hot ranges."""
    generator = random.Random(1)
    range_count = VOLUME_SIZE >> 20
    hot_ranges = generator.sample(range(range_count), range_count // 20)
    weights = list(itertools.accumulate((rank + 1) ** -0.99 for rank in range(len(hot_ranges))))
    next_offsets = {"R": 0, "W": 0}
    time_seconds = 0.0
    with path.open("w") as trace:
        while time_seconds < duration_seconds:
            time_seconds += generator.expovariate(write_rate + read_rate)
            kind = "W" if generator.random() * (write_rate + read_rate) < write_rate else "R"
            length = WRITE_SIZE if kind == "W" else 32768
            offset = next_offsets[kind]
            if generator.random() < 0.5 or offset + length > VOLUME_SIZE:
                if generator.random() < 0.9:
                    range_index = generator.choices(hot_ranges, cum_weights=weights)[0]
                else:
                    range_index = generator.randrange(range_count)
                offset = (range_index << 20) + generator.randrange(248) * 4096
            next_offsets[kind] = offset + length
            trace.write(f"0,{kind},{offset},{length},{int(time_seconds * 1e6)}\n")


@pytest.mark.parametrize("write_rate", [400, 500])
def test_no_write_is_refused_ten_minutes_after_a_cap(tmp_path, write_rate):
    cap_end_seconds = 900
    write_office_trace(tmp_path / "trace.csv", write_rate, 300, 2 * cap_end_seconds)
    timeline = simulate_cap(
        tmp_path, 60, cap_end_seconds, "--set", "manager.max_map_entry_count=100000"
    )
    late_rows = [row for row in timeline if float(row["hours"]) * 3600 > cap_end_seconds + 600]
    assert late_rows
    assert sum(int(row["refused_write_count"]) for row in late_rows) == 0
