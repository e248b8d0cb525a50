"""An import that offers more than its homes can take."""

import pytest

from harness.commands import BINARY
from harness.sustained_load import Load, simulate_load

TRANSFER_MIB_PER_SECOND = 160


class LowWriteRate(Exception):
    """The import stayed below 80% of the transfer rate of its home disk."""


def test_overloaded_import_keeps_the_rate_of_its_home_disk():
    results = simulate_load(Load(True, 750, 1800), BINARY, seed=1)
    assert results["MiB/s in the second half"] > 0.8 * TRANSFER_MIB_PER_SECOND
    assert results["Refused writes"] == results["Failovers"] == 0


@pytest.mark.xfail(strict=True, raises=LowWriteRate, reason="small-backlog-slows-imports")
def test_overloaded_import_keeps_that_rate_with_a_small_backlog_bound():
    options = ("--nodes", 6, "--disks-per-node", 4, "--set", "manager.max_offloaded_size=2G")
    rates = []
    for seed in (1, 2, 3):
        results = simulate_load(Load(True, 750, 120, options=options), BINARY, seed)
        assert results["Refused writes"] == results["Failovers"] == 0
        rates.append(results["MiB/s in the second half"])
    if min(rates) <= 0.8 * TRANSFER_MIB_PER_SECOND:
        raise LowWriteRate(f"rates={rates} MiB/s")
