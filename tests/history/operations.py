"""Commands of an operator that run beside the faults."""

import asyncio
import shutil
import time

from harness.commands import BINARY
from history.client import Connection
from history.context import (
    MIB_SECTOR_COUNT,
    RECOVERY_SECONDS,
    Context,
    Snapshot,
    Unavailable,
    get_export_name,
)
from history.hosts import run_async, wait_until
from history.records import Record
from history.workload import Workload

# These volumes have snapshots with uncertain creation times, and are never reverted or renamed.
SCHEDULED_VOLUME = "v0"
BACKUP_VOLUME = "v1"
MAX_SNAPSHOT_COUNT = 6
MAX_WORKLOAD_COUNT = 14


async def shed_servers(context: Context) -> None:
    with context.hold_resources("cap"):
        await context.run_command("power", "shed", f"{context.generator.choice([30, 30, 60])}%")
        await asyncio.sleep(context.select_duration() + 4)
        await context.repeat_command("power", "restore")


async def drain_node(context: Context) -> None:
    with context.hold_resources("drain"):
        (node,) = context.select_nodes()
        timeout_seconds = context.select_duration() + 1
        await context.run_command("node", "drain", node, timeout_seconds=timeout_seconds)
        await context.repeat_command(
            "node", "undrain", node, accepted_errors=["no node", "not exist", "removed"]
        )


async def put_volume_to_sleep(context: Context) -> None:
    workload = context.generator.choice(context.workloads)
    workload.set_phase("write_only", 8)
    await context.run_command("volume", "sleep", workload.name, timeout_seconds=8)


async def set_replica_count(context: Context) -> None:
    """Change the count, and often change it back while the homes still follow."""
    volume = context.generator.choice(context.status["volumes"])
    counts = [3, 2] if volume["replicas"] == 2 else [2, 3]
    for count in counts[: context.generator.randint(1, 2)]:
        await context.run_command("volume", "set-replicas", volume["name"], count)
        await asyncio.sleep(context.select_duration() / 3)


async def create_snapshots(context: Context) -> None:
    workloads = context.generator.sample(context.workloads, context.generator.choice([1, 2]))
    with context.hold_resources(*(workload.key for workload in workloads)):
        name, start_time = context.allocate_name("s"), time.monotonic()
        snapshots = [Snapshot(workload, name) for workload in workloads]
        names = [snapshot.export_name for snapshot in snapshots]
        if (await context.run_command("snapshot", "create", *names)).returncode != 0:
            raise Unavailable()
        for snapshot in snapshots:
            key = snapshot.workload.key
            record = Record("snapshot", key, start_time, source=snapshot.key, cut_name=name)
            context.recorder.append(record)
        context.snapshots += snapshots
    if len(context.snapshots) > MAX_SNAPSHOT_COUNT:
        await delete_snapshot(context)


def select_snapshot(context: Context) -> Snapshot:
    if not context.snapshots:
        raise Unavailable()
    return context.generator.choice(context.snapshots)


async def delete_snapshot(context: Context) -> None:
    snapshot = select_snapshot(context)
    with context.hold_resources(snapshot.workload.key):
        await snapshot.read_regions(10)
        context.snapshots.remove(snapshot)
        await context.run_command("snapshot", "delete", snapshot.export_name)


async def clone_snapshot(context: Context) -> None:
    snapshot = select_snapshot(context)
    with context.hold_resources(snapshot.workload.key):
        if len(context.workloads) >= MAX_WORKLOAD_COUNT or not await snapshot.read_regions(10):
            raise Unavailable()
        name = context.allocate_name("clone")
        result = await context.repeat_command(
            "volume", "clone", snapshot.export_name, name, "--idempotency-key", name
        )
        regions = snapshot.workload.regions
        context.add_workload(name, result.stdout, regions, 30, snapshot.key).start()


async def revert_volume(context: Context) -> None:
    snapshot = select_snapshot(context)
    workload = snapshot.workload
    with context.hold_resources(workload.key):
        if workload.key in (SCHEDULED_VOLUME, BACKUP_VOLUME) or not await snapshot.read_regions(10):
            raise Unavailable()
        await workload.stop()
        result = await context.repeat_command("volume", "fence", workload.name)
        workload.export_name = get_export_name(result.stdout)
        await context.repeat_command("snapshot", "revert", snapshot.export_name)
        context.recorder.append(Record("revert", workload.key, source=snapshot.key))
        workload.start()


async def import_volume(context: Context) -> None:
    """Write 256 KiB of each 2 MiB of a new volume in order, 16 requests at a time."""
    if len(context.workloads) >= MAX_WORKLOAD_COUNT:
        raise Unavailable()
    name, size_mib = context.allocate_name("import"), 256
    with context.hold_resources("import", name):
        uri = await context.create_volume(name, size_mib)
        starts = range(0, size_mib * MIB_SECTOR_COUNT, 2 * MIB_SECTOR_COUNT)
        regions = [range(start, start + 512) for start in starts]
        workload = context.add_workload(name, uri, regions, 10)
        remaining_regions = list(regions)

        async def write_remaining_regions() -> bool:
            if connection := await workload.open_connection():
                workload.connection_count += 1
                timer = connection.loop.call_later(30, connection.close)
                while remaining_regions and connection.is_open:
                    errors = await write_regions(workload, connection, remaining_regions[:16])
                    if None not in errors:
                        del remaining_regions[:16]
                    await asyncio.sleep(0.5)
                timer.cancel()
                connection.close()
            return not remaining_regions

        is_complete = await wait_until(write_remaining_regions, 2 * RECOVERY_SECONDS)
        context.recorder.record_observation("import-completes", is_complete, name)
        workload.start()


async def write_regions(
    workload: Workload, connection: Connection, regions: list[range]
) -> list[int | None]:
    requests = [
        Record("write", workload.key, first_sector=region.start, sector_count=len(region))
        for region in regions
    ]
    return await asyncio.gather(*(workload.send_request(connection, item) for item in requests))


async def back_up_volume(context: Context) -> None:
    """Extend the backup chain, and read a restore of it. A damaged copy must not verify."""
    (workload,) = [workload for workload in context.workloads if workload.key == BACKUP_VOLUME]
    directory, name = context.hosts.directory / "backups", context.allocate_name("restored")
    with context.hold_resources("backup"):
        snapshot = Record("snapshot", workload.key, source=name, cut_name=name)
        await context.repeat_command("backup", "create", workload.name, "--to", directory)
        context.recorder.append(snapshot)
        verify_command = (BINARY, "backup", "verify", workload.name, "--from")
        result = await run_async(*verify_command, directory)
        context.recorder.record_observation("backup-verify", result.returncode == 0, str(result))

        damaged_directory = context.hosts.directory / "damaged-backups"
        shutil.copytree(directory, damaged_directory)
        path = context.generator.choice(sorted(damaged_directory.glob("*/*.qcow2")))
        contents = bytearray(path.read_bytes())
        contents[context.generator.randrange(len(contents))] ^= 1
        path.write_bytes(contents)
        result = await run_async(*verify_command, damaged_directory)
        context.recorder.record_observation("backup-verify", result.returncode == 1, str(result))
        shutil.rmtree(damaged_directory)

        restore_command = ("backup", "restore", workload.name, "--from", directory, "--name", name)
        result = await context.run_command(*restore_command, timeout_seconds=60)
        if result.returncode == 0:
            is_read = await workload.read_regions(RECOVERY_SECONDS, name, name)
            context.recorder.record_observation("backup-restores", is_read, name)
        await context.repeat_command(
            "volume", "delete", name, "--force", accepted_errors=["no volume", "not exist"]
        )
