"""Checks that need a cluster without other faults. They run between the rounds."""

import asyncio
import time
from collections import defaultdict

from harness.cluster import JsonObject
from history.client import Connection
from history.context import RECOVERY_SECONDS, Context, Snapshot, get_export_name
from history.faults import destroy_nodes, stop_hosts
from history.hosts import CONTROLLER_HOSTS, GATEWAY_HOSTS, wait_until
from history.records import Record

EMERGENCY_HOLD_SECONDS = 3


async def require_all_copies(context: Context) -> JsonObject:
    status = await wait_until(context.get_redundant_status, RECOVERY_SECONDS)
    context.recorder.record_observation("all-copies-return", status, str(context.damaged_nodes))
    if not status:
        raise TimeoutError(f"status lacks copies after {RECOVERY_SECONDS} s")
    return status


async def check_recovery(context: Context) -> None:
    """Require that every volume serves and regains its copies, and then read everything."""
    start_time, recorder = time.monotonic(), context.recorder

    def list_stalled_volumes() -> list[str]:
        kinds = ["read"] if context.is_overcommitted else ["read", "write"]
        workloads = [
            workload
            for workload in context.workloads
            if any(workload.success_times[kind] < start_time for kind in kinds)
        ]
        for workload in workloads:
            workload.set_phase("mixed", 1)
        return [workload.key for workload in workloads]

    async def is_serving() -> bool:
        return not list_stalled_volumes()

    is_kept = await wait_until(is_serving, RECOVERY_SECONDS)
    recorder.record_observation("volumes-serve-again", is_kept, str(list_stalled_volumes()))
    await check_placement(context, await require_all_copies(context))
    results = await asyncio.gather(
        *(workload.read_regions(RECOVERY_SECONDS) for workload in context.workloads),
        *(snapshot.read_regions(RECOVERY_SECONDS) for snapshot in context.snapshots),
    )
    recorder.record_observation("P1-everything-reads-back", all(results), str(results))
    crash_lines = context.hosts.list_crash_lines()
    recorder.record_observation("no-crash", not crash_lines, str(crash_lines[:3]))
    recorder.record_fault(f"recovery and verification took {time.monotonic() - start_time:.1f} s")


async def check_placement(context: Context, status: JsonObject) -> None:
    """Each run must be readable in two racks, unless status reports the exception."""
    racks = {node["name"]: node["rack"] for node in status["nodes"]}
    homes = await context.hosts.list_readable_homes(status)
    partners: defaultdict[str, set[str]] = defaultdict(set)
    for volume in status["volumes"]:
        for nodes in homes.get(volume["id"], []):
            is_kept = len({racks.get(node) for node in nodes}) > 1
            is_kept |= volume["single_rack_home_bytes"] > 0
            detail = f"{nodes} {volume['name'] if is_kept else volume}"
            context.recorder.record_observation("P1-runs-span-racks", is_kept, detail)
            for node in nodes:
                partners[node] |= nodes - {node}
    partner_count = max(map(len, partners.values()), default=0)
    context.recorder.record_fault(f"a server shares runs with up to {partner_count} others")


async def check_rename(context: Context) -> None:
    """Rename a volume, and create another one with its previous name."""
    workload = context.workloads[2]
    old_name, new_name = workload.name, context.allocate_name("renamed")
    volume = await wait_until(lambda: context.hosts.query_json("volume", "show", old_name), 30)
    connection = await wait_until(workload.open_connection, RECOVERY_SECONDS)
    assert volume and connection
    old_exports = {old_name, workload.export_name, get_export_name(volume["unique_nbd_uri"])}
    result = await context.run_command("volume", "rename", old_name, new_name)
    context.recorder.record_observation("rename", result.returncode == 1, "a client is connected")
    connection.close()
    await workload.stop()
    result = await context.repeat_command("volume", "fence", old_name)
    old_exports.add(get_export_name(result.stdout))
    result = await context.repeat_command("volume", "rename", old_name, new_name)
    workload.name, workload.export_name = new_name, get_export_name(result.stdout)
    workload.start()
    uri = await context.repeat_command("volume", "create", old_name, "--size", "128M")
    context.add_workload(old_name, uri.stdout, context.select_regions(128), 5).start()
    for export_name in sorted(old_exports):
        for gateway in GATEWAY_HOSTS:
            connection = await Connection.open(gateway, export_name)
            context.recorder.record_observation("rename", not connection, f"{export_name} opens")


async def check_emergency(context: Context) -> None:
    """No server may boot during a renewed emergency, also after a restart of the controllers."""
    hosts = context.hosts
    with context.hold_resources("emergency"):
        result = await context.run_command("power", "emergency", "--deadline", 8)
        context.recorder.record_observation("emergency-holds", result.returncode == 0, str(result))
        await stop_hosts(context, CONTROLLER_HOSTS, 1)
        running_nodes: set[str] = set()
        for _ in range(8 + 3 * EMERGENCY_HOLD_SECONDS):
            await asyncio.sleep(1)
            running_nodes.update(
                node for node in hosts.racks if hosts.list_process_ids(node, "node")
            )
        context.recorder.record_observation(
            "emergency-holds", not running_nodes, str(running_nodes)
        )
        await context.repeat_command("power", "restore")
        await check_recovery(context)


async def fill_cluster(context: Context) -> None:
    """Create volumes until one is refused, and then destroy the fullest node without a spare."""
    size_mib = 1024
    while size_mib >= 128:
        name = context.allocate_name("fill")
        result = await context.run_command("volume", "create", name, "--size", f"{size_mib}M")
        if result.returncode == 0:
            context.add_workload(name, result.stdout, context.select_regions(size_mib), 10).start()
        else:
            size_mib //= 2
    await asyncio.sleep(5)
    capacity = (await require_all_copies(context))["capacity"]
    free_bytes = capacity["total_bytes"] - capacity["placed_bytes"]
    is_kept = 0 < capacity["repair_reserve_bytes"] <= free_bytes
    is_kept &= not capacity["unrepairable_nodes"]
    context.recorder.record_observation("repair-reserve", is_kept, str(capacity))
    placed_bytes = await get_placed_bytes(context)
    await destroy_nodes(context, [max(placed_bytes, key=placed_bytes.__getitem__)], False)
    status = await require_all_copies(context)
    is_kept = status["repair"]["unplaced_bytes"] == 0
    context.recorder.record_observation("repair-reserve", is_kept, str(status["repair"]))
    for _ in range(6):
        context.hosts.add_node("added")


async def get_placed_bytes(context: Context) -> dict[str, int]:
    listing = await wait_until(lambda: context.hosts.query_json("disk", "list"), RECOVERY_SECONDS)
    assert listing
    placed_bytes: dict[str, int] = defaultdict(int)
    for disk in listing["disks"]:
        placed_bytes[disk["node"]] += disk["placed_bytes"]
    return placed_bytes


async def check_rebalancing(context: Context) -> None:
    """The rack that fill_cluster has added must become usable for volumes of two replicas."""

    async def is_rebalanced() -> bool:
        free_bytes: dict[bool, int] = defaultdict(int)
        capacity_bytes: dict[str, int] = defaultdict(int)
        listing = await context.hosts.query_json("disk", "list") or {"disks": []}
        for disk in listing["disks"]:
            is_added = context.hosts.racks.get(disk["node"]) == "added"
            free_bytes[is_added] += disk["capacity_bytes"] - disk["placed_bytes"]
            capacity_bytes[disk["node"]] += disk["capacity_bytes"]
        server_bytes = max(capacity_bytes.values(), default=0)
        return bool(free_bytes and free_bytes[True] <= free_bytes[False] + server_bytes)

    is_kept = await wait_until(is_rebalanced, RECOVERY_SECONDS)
    context.recorder.record_observation("rebalancing", is_kept, str(context.status["capacity"]))
    await check_recovery(context)


async def check_accepted_loss(context: Context) -> None:
    """Erase every log. This exceeds the fault model, so it is the last step of a run."""
    hosts, recorder = context.hosts, context.recorder
    for workload in context.workloads:
        workload.set_phase("write_only", 60)
    await asyncio.sleep(2)
    await asyncio.gather(*(workload.stop() for workload in context.workloads))
    await asyncio.sleep(8)  # Longer than the interval of the managers' reports.
    recorder.record_fault("erasure of every log")
    for workload in context.workloads:
        recorder.append(Record("lose_logs", workload.key))
    for node in hosts.racks:
        hosts.kill_host(node)
    for node in hosts.racks:
        for path in hosts.list_disk_paths(node):
            if path.suffix == ".log":
                path.unlink()
        hosts.start_host(node)
    # Each read must fail or be current.
    await asyncio.gather(*(workload.read_regions(30) for workload in context.workloads))
    status = await wait_until(hosts.get_status, RECOVERY_SECONDS)
    assert status
    lost_volumes = {volume["name"] for volume in status["volumes"] if volume["has_lost_records"]}
    for workload in context.workloads:
        if workload.name in lost_volumes:
            options = ("--allow-stale-reads", "--discard-snapshots")
            await context.repeat_command("volume", "accept-loss", workload.name, *options)
            recorder.append(Record("accept_loss", workload.key))
            recorder.record_observation("accept-loss", True, workload.key)
        workload.start()
    listing = await wait_until(lambda: hosts.query_json("snapshot", "list"), RECOVERY_SECONDS)
    assert listing
    lost_snapshots = {
        (item["volume"], item["name"]) for item in listing["snapshots"] if item["is_lost"]
    }

    def is_lost(snapshot: Snapshot) -> bool:
        return (snapshot.workload.name, snapshot.name) in lost_snapshots

    context.snapshots = [snapshot for snapshot in context.snapshots if not is_lost(snapshot)]
    recorder.record_fault(f"{len(context.snapshots)} snapshots remain; lost: {lost_snapshots}")
    await check_recovery(context)
