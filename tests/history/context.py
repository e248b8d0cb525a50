"""The state that the faults, operations and monitors of one run share."""

import asyncio
import random
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from harness.cluster import MIB, JsonObject
from history.hosts import CommandResult, Hosts, wait_until
from history.records import SECTOR_SIZE, Record, Recorder
from history.workload import Workload

# The timeout of each liveness check, after the faults have ended.
RECOVERY_SECONDS = 120
MIB_SECTOR_COUNT = MIB // SECTOR_SIZE


class Unavailable(Exception):
    """The precondition of a fault or an operation does not hold now, so it is skipped."""


@dataclass
class Snapshot:
    workload: Workload
    name: str
    is_cloned: bool = False

    @property
    def key(self) -> str:
        return f"{self.workload.key}@{self.name}"

    @property
    def export_name(self) -> str:
        return f"{self.workload.name}@{self.name}"

    async def read_regions(self, timeout_seconds: float) -> bool:
        return await self.workload.read_regions(timeout_seconds, self.key, self.export_name)


def get_export_name(uri: str) -> str:
    return uri.strip().rsplit("/", 1)[1]


class Context:
    def __init__(self, hosts: Hosts, recorder: Recorder, seed: int) -> None:
        self.hosts = hosts
        self.recorder = recorder
        self.generator = random.Random(seed)
        self.workloads: list[Workload] = []
        self.snapshots: list[Snapshot] = []
        self.busy_resources: set[str] = set()
        self.status: JsonObject = {}  # The last one that a leader has returned.
        self.name_count = 0
        self.is_overcommitted = self.has_small_logs = False  # As in the Profile.
        # The boot ID of each damaged node that has not rejoined.
        self.damaged_nodes: dict[str, int] = {}

    def allocate_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    @contextmanager
    def hold_resources(self, *resources: str) -> Iterator[None]:
        if self.busy_resources.intersection(resources):
            raise Unavailable()
        self.busy_resources.update(resources)
        try:
            yield
        finally:
            self.busy_resources.difference_update(resources)

    def select_duration(self) -> float:
        return self.generator.choice([0.1, 0.5, 1.5, 2.5, 4, 7, 12]) * self.generator.uniform(
            0.7, 1
        )

    def select_nodes(self, count: int = 1) -> list[str]:
        """Prefer the manager, homes and loggers of one volume."""
        volume = self.generator.choice(self.status["volumes"])
        nodes = {volume["manager"], *volume["homes"], *volume["loggers"]}
        if self.generator.random() < 0.2:
            nodes = set(self.hosts.racks)
        candidates = sorted(nodes.intersection(self.hosts.racks) - self.busy_resources)
        if len(candidates) < count:
            raise Unavailable()
        return self.generator.sample(candidates, count)

    async def run_command(self, *arguments: object, timeout_seconds: float = 20) -> CommandResult:
        result = await self.hosts.run_command(*arguments, timeout_seconds=timeout_seconds)
        output = " ".join((result.stdout + result.stderr).split())[-240:]
        command = " ".join(map(str, arguments))
        self.recorder.record_fault(f"command `{command}` exits with {result.returncode}: {output}")
        return result

    async def repeat_command(
        self, *arguments: object, accepted_errors: Sequence[str] = ()
    ) -> CommandResult:
        """Repeat a command until it succeeds, or prints one of accepted_errors."""

        async def run_once() -> CommandResult | None:
            result = await self.run_command(*arguments)
            if result.returncode == 0 or any(text in result.stderr for text in accepted_errors):
                return result
            await asyncio.sleep(1)
            return None

        result = await wait_until(run_once, 2 * RECOVERY_SECONDS)
        self.recorder.record_observation("commands-complete", result, f"command {arguments}")
        if not result:
            raise Unavailable()
        return result

    async def get_redundant_status(self, copy_count: int = 3) -> JsonObject | None:
        """Return a new status if each volume has copy_count copies, or all of its replicas."""
        if not (status := await self.hosts.get_status()):
            return None
        for node in status["nodes"]:
            name, state = node["name"], node["power_state"]
            if name in self.damaged_nodes and node["boot_id"] > self.damaged_nodes[name]:
                # The policy may power a node off soon after it has rejoined.
                if state == "off" or (
                    state == "on" and node["pid"] in self.hosts.list_process_ids(name, "node")
                ):
                    del self.damaged_nodes[name]
        is_redundant = all(
            volume["redundancy"] >= min(copy_count, volume["replicas"])
            for volume in status["volumes"]
        )
        return status if is_redundant and not self.damaged_nodes else None

    def select_regions(self, size_mib: int) -> list[range]:
        """Return 16 regions of 1 MiB around boundaries of extents, and so of runs."""
        offsets = self.generator.sample(range(4, size_mib, 4), 16)
        centers = [offset * MIB_SECTOR_COUNT for offset in offsets]
        return [range(center - 1024, center + 1024) for center in centers]

    def add_workload(
        self, name: str, uri: str, regions: list[range], rate: float, source: str = ""
    ) -> Workload:
        """Record the creation of a volume. The caller starts the returned workload."""
        key = name if all(other.key != name for other in self.workloads) else f"{name}-recreated"
        workload = Workload(key, regions, rate, self.recorder, self.generator.random())
        workload.name, workload.export_name = name, get_export_name(uri)
        sector_count = max(region.stop for region in regions)
        creation = Record("create", key, sector_count=sector_count, source=source)
        creation.is_thin = self.is_overcommitted
        creation.allows_enospc = self.is_overcommitted or self.has_small_logs
        self.recorder.append(creation)
        self.workloads.append(workload)
        return workload

    async def create_volume(self, name: str, size_mib: int, *options: object) -> str:
        """Return the URI. The size of an idempotent creation must fit."""
        command = ("volume", "create", name, "--size", f"{size_mib}M", "--idempotency-key", name)
        return (await self.repeat_command(*command, *options)).stdout
