"""Observers that run for the whole time of a run."""

import asyncio
import calendar
import time

from harness.cluster import JsonObject
from history.context import Context, Snapshot
from history.operations import SCHEDULED_VOLUME
from history.records import Record

SCHEDULE_KEEP_COUNT = 3


async def monitor_status(context: Context) -> None:
    """Keep context.status current, and check each power-off of a running node."""
    running_nodes: set[str] = set()
    off_nodes: set[str] = set()  # Without those that had failed before.
    # For each node, the nodes that have been failed since before its drain started.
    failed_peers: dict[str, set[str]] = {}
    while True:
        for host, exit_code in context.hosts.restart_exited_hosts().items():
            context.recorder.record_observation("no-crash", exit_code >= 0, f"{host}: {exit_code}")
        if status := await context.hosts.get_status():
            context.status = status
            states = {node["name"]: node["power_state"] for node in status["nodes"]}
            failed_nodes = {name for name in states if states[name] == "failed"}
            for name, state in states.items():
                previous = failed_nodes if state == "on" else failed_peers.get(name, set())
                failed_peers[name] = previous & failed_nodes
            off_nodes = {name for name in off_nodes | running_nodes if states.get(name) == "off"}
            if off_nodes & running_nodes and "emergency" not in context.busy_resources:
                unpowered = {
                    node: off_nodes | failed_peers[node] for node in off_nodes & running_nodes
                }
                await check_power_offs(context, status, unpowered)
            running_nodes = {name for name in states if states[name] in ("on", "draining")}
            running_nodes -= context.busy_resources
        else:
            failed_peers = {}  # A node can return and fail again without a sample.
        await asyncio.sleep(0.5)


async def check_power_offs(
    context: Context, status: JsonObject, unpowered_nodes: dict[str, set[str]]
) -> None:
    """unpowered_nodes has, for each node that has powered off, the nodes that were not powered."""
    is_capped = status["power"]["cap"] is not None or "cap" in context.busy_resources
    homes = await context.hosts.list_readable_homes(status)
    for node, unpowered in unpowered_nodes.items():
        reason = find_needed_copy(status, homes, node, unpowered, is_capped)
        if reason or homes:  # Without etcd, the homes were not checked.
            detail = f"{node} {reason}"
            context.recorder.record_observation("P3-no-needed-copy-is-off", not reason, detail)


def find_needed_copy(
    status: JsonObject,
    homes: dict[int, list[set[str]]],
    node: str,
    unpowered_nodes: set[str],
    is_capped: bool,
) -> str | None:
    """Return why node must be powered. A cap may put any but a latency volume to sleep."""
    if any(entry["name"] == node and entry["live_log_bytes"] for entry in status["nodes"]):
        return "has live log records"
    for volume in status["volumes"]:
        if node in volume["loggers"]:
            return f"logs for {volume['name']}"
        if volume["class"] == "latency" or (volume["class"] == "standard" and not is_capped):
            for index, nodes in enumerate(homes.get(volume["id"], [])):
                if node in nodes and nodes <= unpowered_nodes:
                    return f"is among the homes {nodes} of run {index} of {volume}, none powered"
    return None


async def monitor_schedule(context: Context) -> None:
    """Check the retention of a snapshot schedule, and record every second snapshot."""
    (workload,) = [workload for workload in context.workloads if workload.key == SCHEDULED_VOLUME]
    options = ("--every", "8s", "--keep", SCHEDULE_KEEP_COUNT, "--volumes", SCHEDULED_VOLUME)
    await context.repeat_command("schedule", "set", "auto", *options)
    seen_names: set[str] = set()
    deleted_names: set[str] = set()
    while True:
        await asyncio.sleep(2)
        if not (listing := await context.hosts.query_json("snapshot", "list", SCHEDULED_VOLUME)):
            continue
        names = [snapshot["name"] for snapshot in listing["snapshots"] if snapshot["schedule"]]
        is_kept = len(set(names)) == len(names) and not deleted_names.intersection(names)
        context.recorder.record_observation("schedule-takes-slot-once", is_kept, str(names))
        for name in seen_names - deleted_names - set(names):
            is_kept = sum(other > name for other in names) >= SCHEDULE_KEEP_COUNT
            context.recorder.record_observation("schedule-retention", is_kept, f"{name}, {names}")
            deleted_names.add(name)
        new_names = sorted(set(names) - seen_names)
        seen_names.update(new_names)
        if new_names and len(seen_names) % 2:
            snapshot = Snapshot(workload, new_names[-1])
            slot_time = calendar.timegm(time.strptime(snapshot.name, "auto-%Y%m%dT%H%M%SZ"))
            start_time = slot_time - time.time() + time.monotonic()
            key = snapshot.key
            context.recorder.append(
                Record("snapshot", workload.key, start_time, source=key, cut_name=key)
            )
            await snapshot.read_regions(6)
