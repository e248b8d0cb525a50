"""An import that offers more than its homes can take."""

from harness.commands import BINARY
from harness.sustained_load import Load, simulate_load

TRANSFER_MIB_PER_SECOND = 160


def test_overloaded_import_keeps_the_rate_of_its_home_disk():
    results = simulate_load(Load(True, 750, 1800), BINARY, seed=1)
    assert results["MiB/s in the second half"] > 0.8 * TRANSFER_MIB_PER_SECOND
    assert results["Refused writes"] == results["Failovers"] == 0
