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
    while True:
        for host, exit_code in context.hosts.restart_exited_hosts().items():
            context.recorder.record_observation("no-crash", exit_code >= 0, f"{host}: {exit_code}")
        if status := await context.hosts.get_status():
            context.status = status
            states = {node["name"]: node["power_state"] for node in status["nodes"]}
            off_nodes = {name for name in off_nodes | running_nodes if states.get(name) == "off"}
            if off_nodes & running_nodes and "emergency" not in context.busy_resources:
                needed_nodes = await list_needed_nodes(context, status, off_nodes)
                for node in off_nodes & running_nodes:
                    is_kept, detail = node not in needed_nodes, f"{node} {needed_nodes.get(node)}"
                    context.recorder.record_observation("P3-no-needed-copy-is-off", is_kept, detail)
            running_nodes = {name for name in states if states[name] in ("on", "draining")}
            running_nodes -= context.busy_resources
        await asyncio.sleep(0.5)


async def list_needed_nodes(
    context: Context, status: JsonObject, off_nodes: set[str]
) -> dict[str, str]:
    """Return why a node must be powered. A cap may put any but a latency volume to sleep."""
    is_capped = status["power"]["cap"] is not None or "cap" in context.busy_resources
    homes = await context.hosts.list_readable_homes(status)
    needed_nodes = {
        node["name"]: "has live log records" for node in status["nodes"] if node["live_log_bytes"]
    }
    for volume in status["volumes"]:
        needed_nodes |= {node: f"logs for {volume['name']}" for node in volume["loggers"]}
        if volume["class"] == "latency" or (volume["class"] == "standard" and not is_capped):
            for index, nodes in enumerate(homes.get(volume["id"], [])):
                if nodes <= off_nodes:
                    reason = f"is among the homes {nodes} of run {index} of {volume}, all off"
                    needed_nodes |= dict.fromkeys(nodes, reason)
    return needed_nodes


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
