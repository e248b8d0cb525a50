"""Tens of thousands of minimal NBD clients in worker processes. Each verifies every read."""

import asyncio
import os
import random
import resource
import struct
import time
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache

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
    offset: int
    expected_block: bytes = bytes(BLOCK_SIZE)

    async def send_request(self, command: int, data: bytes = b"") -> None:
        self.writer.write(
            struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 0, self.offset, BLOCK_SIZE) + data
        )
        _, error, _ = REPLY.unpack(await self.reader.readexactly(REPLY.size))
        if error:
            raise OSError(error, f"NBD command {command} failed")

    async def verify_and_overwrite_block(self) -> None:
        await self.send_request(COMMAND_READ)
        assert await self.reader.readexactly(BLOCK_SIZE) == self.expected_block, "stale read"
        self.expected_block = os.urandom(BLOCK_SIZE)
        await self.send_request(COMMAND_WRITE, self.expected_block)

    async def run_load(self, seconds: float, interval_range: tuple[float, float]) -> None:
        """Overwrite the block at a random interval in seconds, from a random phase."""
        interval_seconds = random.uniform(*interval_range)
        end_time = time.monotonic() + seconds
        request_time = time.monotonic() + random.uniform(0, interval_seconds)
        while request_time < end_time:
            await asyncio.sleep(request_time - time.monotonic())
            await self.verify_and_overwrite_block()
            request_time += interval_seconds
        await asyncio.sleep(end_time - time.monotonic())


async def attach_client(port: int, export_name: str, offset: int) -> AttachedClient:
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
    return AttachedClient(reader, writer, offset)


# The clients of this worker process, by volume index.
clients: dict[int, AttachedClient] = {}
# Takes a volume index. It must be picklable.
ClientOperation = Callable[[int], Awaitable[None]]


@dataclass(frozen=True)
class OperationResult:
    index: int
    end_time: float  # time.monotonic()
    has_failed: bool = False


async def attach_and_write(base_port: int, gateway_count: int, offset: int, index: int) -> None:
    clients[index] = await attach_client(base_port + index % gateway_count, f"v{index}", offset)
    await overwrite_block(index)


async def overwrite_block(index: int) -> None:
    await clients[index].verify_and_overwrite_block()


async def run_load(seconds: float, interval_range: tuple[float, float], index: int) -> None:
    await clients[index].run_load(seconds, interval_range)


async def detach_client(index: int) -> None:
    if client := clients.pop(index, None):
        client.writer.close()


async def measure_operation(
    operation: ClientOperation, index: int, timeout_seconds: float | None
) -> OperationResult:
    """Run operation. A failure detaches the client."""
    try:
        await asyncio.wait_for(operation(index), timeout_seconds)
    except CLIENT_ERRORS:
        await detach_client(index)
        return OperationResult(index, time.monotonic(), has_failed=True)
    return OperationResult(index, time.monotonic())


@cache
def get_worker_loop() -> asyncio.AbstractEventLoop:
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    return asyncio.new_event_loop()


def run_operations(
    operation: ClientOperation, indexes: list[int], timeout_seconds: float | None
) -> list[OperationResult]:
    async def run_all() -> list[OperationResult]:
        return await asyncio.gather(
            *(measure_operation(operation, index, timeout_seconds) for index in indexes)
        )

    return get_worker_loop().run_until_complete(run_all())


class ClientPool:
    """Distributes the clients over processes, because each has a limit of file descriptors."""

    MAX_WORKER_CLIENT_COUNT = 10_000

    def __init__(self, client_count: int) -> None:
        worker_count = -(-client_count // self.MAX_WORKER_CLIENT_COUNT)
        self.workers = [ProcessPoolExecutor(1) for _ in range(worker_count)]

    def run_operation(
        self, operation: ClientOperation, indexes: Iterable[int], timeout_seconds: float
    ) -> list[OperationResult]:
        """Run operation for all indexes at once."""
        shares: list[list[int]] = [[] for _ in self.workers]
        for index in indexes:
            shares[index % len(shares)].append(index)
        futures = [
            worker.submit(run_operations, operation, share, timeout_seconds)
            for worker, share in zip(self.workers, shares)
        ]
        return [result for future in futures for result in future.result()]

    def close(self) -> None:
        for worker in self.workers:
            worker.shutdown()
