"""Uneven traffic to one volume, through a writing and a reading connection."""

import asyncio
import random
import time

from history.client import Connection
from history.hosts import GATEWAY_HOSTS, wait_until
from history.records import Record, Recorder

TICK_SECONDS = 0.04
MAX_PENDING_COUNT = 32
MAX_READ_SECTOR_COUNT = 4096
PHASES = ["idle", "write_only", "write_only", "mixed", "mixed", "overlap", "overlap", "trim"]


class Workload:
    """key identifies the volume in the history, and name is its current name in the cluster.

    Requests stay within regions, which are ranges of sectors. The first ones are the busiest.
    """

    def __init__(
        self, key: str, regions: list[range], rate: float, recorder: Recorder, seed: float
    ) -> None:
        self.key = self.name = self.export_name = key
        self.regions = regions
        self.rate = rate
        self.recorder = recorder
        self.generator = random.Random(seed)
        self.connection_count = 0
        self.tasks: list[asyncio.Task[None]] = []
        self.is_running = False
        self.success_times = {"read": 0.0, "write": 0.0}
        self.phases = PHASES
        self.phase, self.phase_end_time = "mixed", 0.0
        self.last_write_sector, self.last_write_region = regions[0].start, regions[0]

    def start(self) -> None:
        self.is_running = True
        self.tasks = [asyncio.create_task(self.run_client(role)) for role in ("writer", "reader")]

    async def stop(self) -> None:
        self.is_running = False
        await asyncio.gather(*self.tasks)

    def set_phase(self, phase: str, duration_seconds: float) -> None:
        self.phase, self.phase_end_time = phase, time.monotonic() + duration_seconds

    def create_request(self, role: str) -> Record | None:
        generator = self.generator
        if self.phase == "idle" or (self.phase == "write_only" and role == "reader"):
            return None
        is_write = role == "writer" and (self.phase == "write_only" or generator.random() < 0.8)
        is_zero = generator.random() < (0.4 if self.phase == "trim" else 0.05)
        kind = "read" if not is_write else "zero" if is_zero else "write"
        count = generator.choice([1, 3, 8, 8, 8, 16, 128, generator.randint(1, 200)])
        region = self.regions[int(generator.random() ** 2.5 * len(self.regions))]
        first_sector = generator.choice(region)
        if generator.random() < (0.9 if self.phase == "overlap" else 0.15 if is_write else 0.5):
            region = self.last_write_region
            first_sector = self.last_write_sector + generator.randint(-8, 8)
        elif generator.random() < (0.2 if kind == "zero" else 0.003):
            count = generator.choice([2048, 2049, len(region)][: 3 if kind == "zero" else 2])
        count = min(count, len(region))
        first_sector = max(region.start, min(first_sector, region.stop - count))
        if is_write:
            self.last_write_sector, self.last_write_region = first_sector, region
        return Record(kind, self.key, first_sector=first_sector, sector_count=count)

    def send_request(self, connection: Connection, request: Record) -> "asyncio.Future[int | None]":
        def record_reply(reply: "asyncio.Future[int | None]") -> None:
            request.error = reply.result()
            self.recorder.append(request)
            if request.error == 0:
                self.success_times[request.kind] = request.start_time

        if request.kind in ("write", "zero"):
            request.write_id = self.recorder.allocate_write_id()
            request.connection_number = self.connection_count
        request.start_time = time.monotonic()
        reply = connection.send_request(request)
        reply.add_done_callback(record_reply)
        return reply

    async def open_connection(self, export_name: str | None = None) -> Connection | None:
        gateway = self.generator.choice(GATEWAY_HOSTS)
        return await Connection.open(gateway, export_name or self.export_name)

    async def run_client(self, role: str) -> None:
        while self.is_running:
            if connection := await self.open_connection():
                self.connection_count += role == "writer"
                await self.use_connection(connection, role)
            await asyncio.sleep(TICK_SECONDS if connection else 0.3)

    async def use_connection(self, connection: Connection, role: str) -> None:
        """Send requests until a timeout or a random time, and then abandon the pending ones."""
        generator = self.generator
        timeout_seconds = generator.choice([1.5, 4, 10, 40])
        end_time = time.monotonic() + generator.choice([3, 15, 60, 60])
        pending: dict[asyncio.Future[int | None], float] = {}
        while self.is_running and connection.is_open and (now := time.monotonic()) < end_time:
            if now - min(pending.values(), default=now) > timeout_seconds:
                break
            if now > self.phase_end_time:
                self.set_phase(generator.choice(self.phases), generator.uniform(2, 12))
            mean_count = self.rate * TICK_SECONDS * (1 if role == "writer" else 0.4)
            count = int(mean_count * generator.uniform(0, 2) + generator.random())
            if self.phase == "overlap" and role == "writer" and generator.random() < 0.05:
                count += generator.randint(2, 16)
            for _ in range(min(count, MAX_PENDING_COUNT - len(pending))):
                if request := self.create_request(role):
                    reply = self.send_request(connection, request)
                    pending[reply] = now
                    reply.add_done_callback(pending.pop)
            await asyncio.sleep(TICK_SECONDS)
        if self.is_running and generator.random() < 0.4:
            connection.abandon_requests(linger_seconds=8)
        else:
            connection.close()
        await asyncio.gather(*pending)

    async def read_regions(
        self, timeout_seconds: float, source: str = "", export_name: str | None = None
    ) -> bool:
        """Read every region of the volume, or of the snapshot source. Return False on a timeout."""
        ranges = [
            range(start, min(start + MAX_READ_SECTOR_COUNT, region.stop))
            for region in self.regions
            for start in region[::MAX_READ_SECTOR_COUNT]
        ]
        deadline = time.monotonic() + timeout_seconds

        async def read_remaining_ranges() -> bool:
            if not (connection := await self.open_connection(export_name)):
                return False
            timer = connection.loop.call_later(deadline - time.monotonic(), connection.close)
            while ranges and connection.is_open:
                request = Record("read_copy" if source else "read", self.key, source=source)
                request.first_sector, request.sector_count = ranges[-1].start, len(ranges[-1])
                if await self.send_request(connection, request) is not None:
                    ranges.pop()
            timer.cancel()
            connection.close()
            return not ranges

        return bool(await wait_until(read_remaining_ranges, timeout_seconds))
