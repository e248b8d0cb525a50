"""A new home that fails loses its pinned ranges like the home that it replaces."""

import signal

from harness.cluster import KIB, MIB

SETTINGS = {
    "disk.capacity": "64G",
    "disk.log_capacity": "8M",
    # The copy of the volume then takes much longer than the writes.
    "disk.transfer_mib_per_second": 5,
    "manager.request_timeout_seconds": 120,
    "controller.reset_delay_seconds": 100000,
}
VOLUME_SIZE = 16384 * MIB


def write_more_than_the_logs_hold(connection):
    # A longer write could exceed the reserve of a log, and would then wait instead of failing.
    for offset in range(0, VOLUME_SIZE, VOLUME_SIZE // 512):
        connection.pwrite(b"x" * (64 * KIB), offset)


def test_writes_continue_after_the_failure_of_a_replacement(start_cluster):
    cluster = start_cluster(
        nodes=5, disks_per_node=1, policy="offload", time_scale=10, settings=SETTINGS
    )
    cluster.create_volume("share", VOLUME_SIZE, "--preallocate")
    connection = cluster.connect("share")
    volume = cluster.get_volume("share")
    cluster.send_signal(volume["homes"][1], signal.SIGKILL)
    write_more_than_the_logs_hold(connection)
    replacement = min(set(cluster.get_volume("share")["homes"]) - set(volume["homes"]))
    cluster.send_signal(replacement, signal.SIGKILL)
    write_more_than_the_logs_hold(connection)
