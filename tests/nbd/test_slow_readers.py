"""Clients that receive slowly while the gateway's buffer is exhausted."""

import socket
import time
from contextlib import suppress

import nbd

from harness.cluster import KIB, MIB

OPTIONS = {"nodes": 2, "disks_per_node": 1, "disk_profile": "passthrough", "policy": "always-on"}


def test_readers_above_the_minimum_rate_stay_connected(start_cluster):
    cluster = start_cluster(**OPTIONS, time_scale=1, settings={"gateway.buffer_size": "64M"})
    cluster.create_volume("data", "32M")
    cluster.connect("data").pwrite(b"a" * 32 * MIB, 0)
    connections = [cluster.connect("data") for _ in range(8)]
    for connection in connections:
        for offset in range(0, 32 * MIB, MIB):
            connection.aio_pread(nbd.Buffer(MIB), offset)
    # Each client receives 64 KiB/s, five times the minimum, for 40 s.
    for _ in range(320):
        for connection in connections:
            with socket.socket(fileno=socket.dup(connection.aio_get_fd())) as client:
                with suppress(BlockingIOError, ConnectionResetError):
                    client.recv(8 * KIB, socket.MSG_DONTWAIT)
        assert "it is stalled" not in cluster.read_logs()["gateway1"]
        time.sleep(1 / 8)
