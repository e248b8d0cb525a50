"""Expected failures of journal/bug-lost-home-pins-logs.md."""

import signal

import nbd
import pytest

from harness.cluster import MIB
from harness.waiting import wait_until

SETTINGS = {
    "disk.capacity": "64G",
    "disk.log_capacity": "8M",
    # The copy of the volume then takes much longer than the writes.
    "disk.transfer_mib_per_second": 5,
    "manager.request_timeout_seconds": 300,
    "controller.reset_delay_seconds": 100000,
}
VOLUME_SIZE = 16384 * MIB


class WriteRefusedError(Exception):
    """Distinguishes the expected failure from one in a test's setup."""


def write_more_than_the_logs_hold(connection):
    for offset in range(0, VOLUME_SIZE, VOLUME_SIZE // 48 // MIB * MIB)[:48]:
        connection.pwrite(b"x" * MIB, offset)


@pytest.mark.xfail(strict=True, raises=WriteRefusedError, reason="lost-home-pins-logs")
@pytest.mark.parametrize("cause", ["snapshot", "failed_replacement"])
def test_writes_continue_during_a_long_repair(start_cluster, cause):
    cluster = start_cluster(
        nodes=5, disks_per_node=1, policy="offload", time_scale=10, settings=SETTINGS
    )
    wait_until(lambda: cluster.get_status()["feature_level"] >= 3, "replacements are enabled")
    cluster.create_volume("share", VOLUME_SIZE, "--preallocate")
    connection = cluster.connect("share")
    if cause == "snapshot":
        cluster.run("snapshot", "create", "share@first")
    volume = cluster.get_volume("share")
    cluster.send_signal(volume["homes"][1], signal.SIGKILL)
    if cause == "failed_replacement":
        write_more_than_the_logs_hold(connection)
        replacement = min(set(cluster.get_volume("share")["homes"]) - set(volume["homes"]))
        cluster.send_signal(replacement, signal.SIGKILL)
    try:
        write_more_than_the_logs_hold(connection)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        raise WriteRefusedError from error
