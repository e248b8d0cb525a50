"""A short run of tests/history, and proof that its checker rejects wrong histories."""

import errno
import os
import sys
from dataclasses import replace

import pytest

from harness.commands import REPOSITORY_ROOT, run_program
from history.checker import check_history
from history.client import decode_sectors, encode_sectors
from history.monitors import find_needed_copy
from history.records import CORRUPT_VALUE, Record, load_history

P2 = "P2-read-is-linearizable"


def make_write(write_id, start_time, end_time, sector=0, kind="write", **fields):
    return Record(kind, "v", start_time, end_time, sector, 1, write_id, **fields)


def make_read(values, start_time, kind="read", **fields):
    runs = [(1, value) for value in values]
    return Record(kind, "v", start_time, start_time + 0.5, 0, len(values), runs=runs, **fields)


def make_snapshot(start_time, end_time):
    return Record("snapshot", "v", start_time, end_time, source="v@s", cut_name="s")


def make_snapshot_read(values, start_time):
    return make_read(values, start_time, "read_copy", source="v@s")


def list_violated_promises(records):
    creation = Record("create", "v", 0, 0.1, sector_count=2, allows_enospc=True, is_thin=True)
    return list(check_history([creation, *records]).violations)


FIRST_WRITE = make_write(1, 1, 2)
UNANSWERED_WRITE = make_write(2, 3, 4, error=None)
# Each case has a valid prefix, a valid last record, a wrong last record and the broken promise.
CASES = {
    "lost-write": ([FIRST_WRITE], make_read([1], 3), make_read([0], 3), P2),
    "future-write": ([make_write(1, 5, 6)], make_read([0], 3), make_read([1], 3), P2),
    "other-sector": ([FIRST_WRITE], make_read([1, 0], 3), make_read([1, 1], 3), P2),
    "lost-trim": (
        [FIRST_WRITE, make_write(2, 3, 4, kind="zero")],
        make_read([0], 5),
        make_read([1], 5),
        P2,
    ),
    "reordered-overlapping-writes": (
        [make_write(1, 1, 4), make_write(2, 2, 3)],
        make_read([2], 5),
        make_read([1], 5),
        P2,
    ),
    "observed-write-disappears": (
        [FIRST_WRITE, UNANSWERED_WRITE, make_read([2], 5)],
        make_read([2], 6),
        make_read([1], 6),
        P2,
    ),
    "write-of-fenced-connection-appears": (
        [FIRST_WRITE, UNANSWERED_WRITE, make_write(3, 5, 6, 1, connection_number=1)]
        + [make_read([1], 7)],
        make_read([1], 8),
        make_read([2], 8),
        P2,
    ),
    "failed-read": (
        [],
        make_read([], 1, error=None),
        make_read([], 1, error=errno.EIO),
        "P4-no-request-fails",
    ),
    "refused-write-appears": (
        [make_write(1, 1, 2, error=errno.ENOSPC)],
        make_read([0], 3),
        make_read([1], 3),
        "thin-refusal-has-no-effect",
    ),
    "snapshot-lacks-earlier-write": (
        [make_snapshot(0.5, 9), FIRST_WRITE, make_write(2, 3, 4, 1)],
        make_snapshot_read([1, 0], 10),
        make_snapshot_read([0, 2], 10),
        "snapshot-is-one-instant",
    ),
    "snapshot-changes": (
        [make_snapshot(0.5, 9), FIRST_WRITE, make_snapshot_read([1], 10)],
        make_snapshot_read([1], 11),
        make_snapshot_read([0], 11),
        "snapshot-is-constant",
    ),
    "revert-keeps-write": (
        [make_snapshot(0.2, 0.3), FIRST_WRITE, make_snapshot_read([0], 3)]
        + [Record("revert", "v", 4, 5, source="v@s")],
        make_read([0], 6),
        make_read([1], 6),
        P2,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_checker_rejects_only_the_wrong_history(case):
    prefix, valid_record, wrong_record, promise = CASES[case]
    assert list_violated_promises([*prefix, valid_record]) == []
    assert list_violated_promises([*prefix, wrong_record]) == [promise]


def test_torn_and_misdirected_sectors_are_corrupt():
    data = encode_sectors(8, 2, 5) + encode_sectors(10, 1, 0)
    assert decode_sectors(8, data) == [(2, 5), (1, 0)]
    assert decode_sectors(9, data) == [(2, CORRUPT_VALUE), (1, 0)]
    assert decode_sectors(8, data[:-1] + b"\1") == [(2, 5), (1, CORRUPT_VALUE)]


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and nftables need root")
def test_history_of_sixteen_nodes_keeps_the_promises(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_ROOT / "tests"))
    command = ("-m", "history", "run", tmp_path, "--profile", "thin-flash", "--seconds", 20)
    run_program(sys.executable, *command)

    history = load_history(tmp_path / "history.jsonl")
    read = next(
        record
        for record in reversed(history)
        if record.kind == "read" and record.volume == "v0" and len(record.runs) > 1
    )
    history[history.index(read)] = replace(read, runs=[(read.sector_count, 1)])
    assert P2 in check_history(history).violations


@pytest.mark.parametrize(
    "volume_fields, live_log_bytes, unpowered_nodes, is_capped, is_needed",
    [
        ({}, 0, {"n01", "n03"}, False, False),
        ({}, 0, {"n01", "n02"}, False, True),
        ({}, 0, {"n01", "n02"}, True, False),
        ({"class": "latency"}, 0, {"n01", "n02"}, True, True),
        ({"class": "archive"}, 0, {"n01", "n02"}, False, False),
        ({"loggers": ["n01"]}, 0, {"n01"}, True, True),
        ({}, 512, {"n01"}, True, True),
    ],
)
def test_power_off_with_a_needed_copy_is_rejected(
    volume_fields, live_log_bytes, unpowered_nodes, is_capped, is_needed
):
    status = {
        "nodes": [{"name": "n01", "live_log_bytes": live_log_bytes}],
        "volumes": [{"id": 1, "name": "v", "class": "standard", "loggers": []} | volume_fields],
    }
    homes = {1: [{"n03", "n04"}, {"n01", "n02"}]}
    assert bool(find_needed_copy(status, homes, "n01", unpowered_nodes, is_capped)) == is_needed
