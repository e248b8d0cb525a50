"""libnbd connections on the asyncio loop, and the sector contents that identify a write."""

import asyncio
import errno
import os
import socket
import struct
from contextlib import suppress
from itertools import groupby
from typing import Any

import nbd

from history.hosts import PORT, get_ip_address
from history.records import CORRUPT_VALUE, SECTOR_SIZE, Record

SECTOR_HEADER = struct.Struct("<II")
HEADERS_PER_SECTOR = SECTOR_SIZE // SECTOR_HEADER.size


def encode_sectors(first_sector: int, sector_count: int, write_id: int) -> bytes:
    if write_id == 0:
        return bytes(sector_count * SECTOR_SIZE)
    sectors = range(first_sector, first_sector + sector_count)
    return b"".join([SECTOR_HEADER.pack(write_id, index) * HEADERS_PER_SECTOR for index in sectors])


def decode_sectors(first_sector: int, data: bytes) -> list[tuple[int, int]]:
    """Return Record.runs. A torn or misdirected sector makes its run CORRUPT_VALUE."""
    runs, offset = [], 0
    for write_id, group in groupby(memoryview(data).cast("I")[:: SECTOR_SIZE // 4].tolist()):
        count = len(list(group))
        expected_data = encode_sectors(first_sector + offset, count, write_id)
        is_intact = data.startswith(expected_data, offset * SECTOR_SIZE)
        runs.append((count, write_id if is_intact else CORRUPT_VALUE))
        offset += count
    return runs


class Connection:
    def __init__(self) -> None:
        self.handle: Any = nbd.NBD()
        self.loop = asyncio.get_running_loop()
        self.descriptor: int | None = None
        self.handshake: asyncio.Future[int | None] = self.loop.create_future()
        self.replies: set[asyncio.Future[int | None]] = {self.handshake}
        self.is_open = True

    @staticmethod
    async def open(gateway: str, export_name: str) -> "Connection | None":
        """Return None if the gateway refuses export_name, or does not answer within 5 s."""
        connection = Connection()
        connection.handle.set_export_name(export_name)
        timer = connection.loop.call_later(5, connection.close)
        connection.call_handle("aio_connect_tcp", get_ip_address(gateway), str(PORT))
        error = await connection.handshake
        timer.cancel()
        return connection if error == 0 else None

    def call_handle(self, method_name: str, *arguments: object, **options: object) -> None:
        """Call a method of libnbd, and then wait for the socket events that it needs next."""
        self.unregister_socket()
        with suppress(nbd.Error):
            getattr(self.handle, method_name)(*arguments, **options)
        # A refused connection returns to the state "created".
        if self.handle.aio_is_dead() or self.handle.aio_is_closed() or self.handle.aio_is_created():
            self.close()
            return
        if self.handle.aio_is_ready() and not self.handshake.done():
            self.handshake.set_result(0)
        self.descriptor = descriptor = self.handle.aio_get_fd()
        direction = self.handle.aio_get_direction()
        if direction & nbd.AIO_DIRECTION_READ:
            self.loop.add_reader(descriptor, self.call_handle, "aio_notify_read")
        if direction & nbd.AIO_DIRECTION_WRITE:
            self.loop.add_writer(descriptor, self.call_handle, "aio_notify_write")

    def unregister_socket(self) -> None:
        if self.descriptor is not None:
            self.loop.remove_reader(self.descriptor)
            self.loop.remove_writer(self.descriptor)
            self.descriptor = None

    def send_request(self, request: Record) -> "asyncio.Future[int | None]":
        """Queue request at once. The result is Record.error, and a read also sets request.runs."""
        reply: asyncio.Future[int | None] = self.loop.create_future()
        if not self.is_open:
            reply.set_result(None)
            return reply
        self.replies.add(reply)
        offset, length = request.first_sector * SECTOR_SIZE, request.sector_count * SECTOR_SIZE
        is_read = request.kind in ("read", "read_copy")

        def complete_request(error: Any) -> int:
            self.replies.discard(reply)
            if not reply.done():
                if is_read and error.value == 0:
                    request.runs = decode_sectors(request.first_sector, bytes(data))
                reply.set_result(None if error.value == errno.ENOTCONN else error.value)
            return 1

        if is_read:
            data = bytearray(length)
            self.call_handle("aio_pread", data, offset, completion=complete_request)
        elif request.kind == "write":
            contents = encode_sectors(request.first_sector, request.sector_count, request.write_id)
            self.call_handle("aio_pwrite", contents, offset, completion=complete_request)
        else:
            method_name = "aio_trim" if request.write_id % 2 else "aio_zero"
            self.call_handle(method_name, length, offset, completion=complete_request)
        return reply

    def abandon_requests(self, linger_seconds: float) -> None:
        """Ignore further replies, but deliver the queued requests for linger_seconds."""
        self.is_open = False
        for reply in self.replies:
            if not reply.done():
                reply.set_result(None)
        if linger_seconds:
            self.loop.call_later(linger_seconds, self.close)

    def close(self) -> None:
        self.abandon_requests(0)
        if self.descriptor is not None:
            with socket.socket(fileno=os.dup(self.descriptor)) as duplicate, suppress(OSError):
                duplicate.shutdown(socket.SHUT_RDWR)
        self.unregister_socket()
        self.handle = None
