"""Thousands of minimal NBD clients on one event loop. Each verifies every read."""

import asyncio
import os
import random
import struct
import time
from dataclasses import dataclass

BLOCK_SIZE = 4096
GREETING_SIZE = 18
CLIENT_FLAGS = 3  # NBD_FLAG_C_FIXED_NEWSTYLE and NBD_FLAG_C_NO_ZEROES
OPTION_EXPORT_NAME = 1
EXPORT_DESCRIPTION_SIZE = 10
REQUEST_MAGIC = 0x25609513
COMMAND_READ = 0
COMMAND_WRITE = 1
REPLY = struct.Struct(">IIQ")
CLIENT_ERRORS = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)


@dataclass
class AttachedClient:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    expected_block: bytes = bytes(BLOCK_SIZE)

    async def send_request(self, command: int, data: bytes = b"") -> None:
        self.writer.write(
            struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 0, 0, BLOCK_SIZE) + data
        )
        _, error, _ = REPLY.unpack(await self.reader.readexactly(REPLY.size))
        if error:
            raise OSError(error, f"NBD command {command} failed")

    async def verify_and_overwrite_block(self) -> None:
        await self.send_request(COMMAND_READ)
        assert await self.reader.readexactly(BLOCK_SIZE) == self.expected_block, "stale read"
        self.expected_block = os.urandom(BLOCK_SIZE)
        await self.send_request(COMMAND_WRITE, self.expected_block)

    async def run_load(self, seconds: float, interval_seconds: float) -> None:
        """Overwrite the block once in each interval_seconds, from a random phase."""
        end_time = time.monotonic() + seconds
        request_time = time.monotonic() + random.uniform(0, interval_seconds)
        while request_time < end_time:
            await asyncio.sleep(request_time - time.monotonic())
            await self.verify_and_overwrite_block()
            request_time += interval_seconds
        await asyncio.sleep(end_time - time.monotonic())


async def attach_client(port: int, export_name: str) -> AttachedClient:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        await reader.readexactly(GREETING_SIZE)
        name = export_name.encode()
        option = struct.pack(">I8sII", CLIENT_FLAGS, b"IHAVEOPT", OPTION_EXPORT_NAME, len(name))
        writer.write(option + name)
        await reader.readexactly(EXPORT_DESCRIPTION_SIZE)
    except BaseException:
        writer.close()
        raise
    return AttachedClient(reader, writer)
