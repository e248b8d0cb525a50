"""The events of `spindown simulate --events` that slow, destroy, drain and add hardware."""

import json

import pytest

from harness.commands import run_spindown

VOLUME_SIZE = 8 << 30
ARGUMENTS = ["--nodes=6", "--disks-per-node=2", "--racks=3", "--set=disk.capacity=16G"]


@pytest.fixture
def simulate(tmp_path):
    """Return a function that reads and writes one volume for 200 s, with an event each second."""

    def run_simulation(*events, exit_code=0):
        inputs = {
            "trace": "".join(
                f"0,{'RW'[index % 2]},{index << 22},4096,{index * 100_000}\n"
                for index in range(2000)
            ),
            "volumes": f"0,{VOLUME_SIZE}\n",
            "events": "".join(f"{time}000000,{event}\n" for time, event in enumerate(events, 20)),
        }
        arguments = [*ARGUMENTS, "--policy=always-on", "--json"]
        for name, contents in inputs.items():
            (tmp_path / name).write_text(contents)
            arguments += [f"--{name}", tmp_path / name]
        result = run_spindown("simulate", *arguments, exit_code=exit_code)
        if exit_code != 0:
            return result.stderr
        report = json.loads(result.stdout)
        assert report["lost_write_count"] == report["stale_read_count"] == 0
        assert report["failed_read_count"] == 0
        return report

    return run_simulation


@pytest.mark.parametrize(
    "event, count, min_latency_ms", [("slow_disk", 12, 100), ("slow_node", 6, 20)]
)
def test_slow_parts_delay_reads_and_need_no_repair(simulate, event, count, min_latency_ms):
    report = simulate(*(f"{event},{index}" for index in range(count)))
    assert report["fault_windows"]["read_max_ms"] > min_latency_ms > simulate()["read_max_ms"]
    assert "repair_seconds" not in report


@pytest.mark.parametrize("event", ["fail_disk", "destroy_node", "destroy_rack", "drain_node"])
def test_repair_time_is_that_of_the_copy(simulate, event):
    report = simulate(f"{event},0")
    # The four disks of another rack write less than 800 MiB/s.
    assert VOLUME_SIZE / (800 << 20) < report["repair_seconds"] < 900
    assert report["single_copy_write_count"] == report["single_rack_write_count"] == 0


def test_lost_rack_is_not_repaired_within_its_delay(simulate):
    assert simulate("lose_rack,0")["repair_seconds"] is None


def test_added_rack_is_metered_and_takes_a_repair(simulate):
    assert simulate("add_rack,6")["disk_kwh"] > 1.5 * simulate()["disk_kwh"]
    drains = [f"drain_node,{index}" for index in (0, 1, 4, 5)]
    assert simulate("add_rack,2", *drains)["repair_seconds"] > 0


def test_size_of_an_added_rack_is_bounded(simulate):
    assert "1000" in simulate("add_rack,1001", exit_code=1)
