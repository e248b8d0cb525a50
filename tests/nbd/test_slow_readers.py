"""An expected failure for journal/bug-slow-readers-disconnected.md."""

import socket
import time
from contextlib import suppress
from pathlib import Path

import nbd
import pytest

from harness.cluster import KIB, MIB

MAX_SEND_BUFFER_SIZE = int(Path("/proc/sys/net/ipv4/tcp_wmem").read_text().split()[-1])
OPTIONS = {"nodes": 2, "disks_per_node": 1, "disk_profile": "passthrough", "policy": "always-on"}


class PromiseViolation(Exception):
    """Distinguishes the expected failure from a failure in a test's setup."""


@pytest.mark.skipif(MAX_SEND_BUFFER_SIZE != 4 * MIB, reason="needs the default net.ipv4.tcp_wmem")
@pytest.mark.xfail(strict=True, raises=PromiseViolation, reason="slow-readers-disconnected")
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
        if "it is stalled" in cluster.read_logs()["gateway1"]:
            raise PromiseViolation("the gateway disconnected a client that receives 64 KiB/s")
        time.sleep(1 / 8)
