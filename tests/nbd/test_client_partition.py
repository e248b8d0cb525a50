"""A partition between a client and its gateway."""

import ctypes
import socket
import struct
import time

SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
BPF_RET = 6


def test_idle_connection_survives_a_partition_of_70_seconds(shared_cluster):
    shared_cluster.create_volume("partitioned")
    connection = shared_cluster.connect("partitioned")
    connection.pwrite(b"a" * 512, 0)
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_instruction))
    with socket.socket(fileno=socket.dup(connection.aio_get_fd())) as client:
        client.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        time.sleep(70)
        client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    assert connection.pread(512, 0) == b"a" * 512
