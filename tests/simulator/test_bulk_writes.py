"""Imports and databases that offer more than one disk can take."""

import pytest

from harness.commands import BINARY
from harness.sustained_load import Load, simulate_imports, simulate_load

TRANSFER_MIB_PER_SECOND = 160
SMALL_BACKLOG_OPTIONS = ("--nodes", 6, "--disks-per-node", 4, "--set=manager.max_offloaded_size=2G")


# With the small backlog the rate oscillates with a period of about 25 s, so the second half of the
# load must span many periods.
@pytest.mark.parametrize(
    "load",
    [Load(True, 750, 1800), Load(True, 750, 600, options=SMALL_BACKLOG_OPTIONS)],
    ids=["default_backlog", "small_backlog"],
)
def test_overloaded_import_keeps_the_rate_of_its_home_disk(load):
    results = simulate_load(load, BINARY, seed=1)
    assert results["MiB/s in the second half"] > 0.8 * TRANSFER_MIB_PER_SECOND
    assert results["Refused writes"] == results["Failovers"] == 0


def test_import_into_a_new_volume_gets_the_rate_of_several_disks():
    """The logs alone would take the first five minutes."""
    results = simulate_imports(1, 10, (), BINARY, seed=1)
    assert results["MiB/s in the second half"] > 500
    assert results["Failed or lost writes"] == results["Failovers"] == 0
