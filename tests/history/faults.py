"""Faults within the fault model of docs/concepts.md. Each function ends its own fault."""

import asyncio
import shutil
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import product

from harness.cluster import JsonObject
from history.context import Context, Unavailable
from history.hosts import (
    CONTROL_HOSTS,
    CONTROLLER_HOSTS,
    ETCD_HOSTS,
    GATEWAY_HOSTS,
    get_address,
    run_async,
    wait_until,
)


async def stop_hosts(context: Context, names: list[str], duration_seconds: float) -> None:
    """Kill the hosts, or cut their power, which tears the unsynced writes of a node."""
    is_power_cut = context.generator.random() < 0.6
    fault = "power cut" if is_power_cut else "kill"
    context.recorder.record_fault(f"{fault} of {names} for {duration_seconds:.1f} s")
    if is_power_cut:
        for name in names:
            context.hosts.signal_host(name, signal.SIGPWR, "node")
        await asyncio.sleep(0.1)
    for name in names:
        context.hosts.kill_host(name)
    await asyncio.sleep(duration_seconds)
    for name in names:
        context.hosts.start_host(name)


async def interrupt_hosts(context: Context, names: list[str], duration_seconds: float) -> None:
    """Pause or stop the hosts."""
    with context.hold_resources(*names):
        if context.generator.random() < 0.6:
            return await stop_hosts(context, names, duration_seconds)
        context.recorder.record_fault(f"pause of {names} for {duration_seconds:.1f} s")
        for name in names:
            context.hosts.signal_host(name, signal.SIGSTOP)
        await asyncio.sleep(duration_seconds)
        for name in names:
            context.hosts.signal_host(name, signal.SIGCONT)


def select_rack(context: Context) -> list[str]:
    racks = context.hosts.racks
    (node,) = context.select_nodes()
    return [name for name in racks if racks[name] == racks[node]]


async def interrupt_nodes(context: Context) -> None:
    nodes = context.select_nodes(context.generator.choice([1, 1, 1, 2, 3]))
    await interrupt_hosts(context, nodes, context.select_duration())


async def interrupt_manager(context: Context) -> None:
    node = context.generator.choice(context.status["volumes"])["manager"]
    if node not in context.hosts.racks:
        raise Unavailable()
    await interrupt_hosts(context, [node], context.generator.choice([0.1, 1, 3]))


async def interrupt_node_until_repair(context: Context) -> None:
    await interrupt_hosts(context, context.select_nodes(), context.generator.uniform(8, 20))


async def interrupt_rack(context: Context) -> None:
    await interrupt_hosts(context, select_rack(context), context.select_duration())


async def interrupt_control_host(context: Context) -> None:
    leaders = [
        host for host in CONTROLLER_HOSTS if get_address(host, 1) in context.status["leader_url"]
    ]
    host = context.generator.choice(CONTROL_HOSTS + leaders * 3)
    await interrupt_hosts(context, [host], context.select_duration())


async def stop_all_hosts(context: Context) -> None:
    with context.hold_resources(*context.hosts.list_hosts(), "damage"):
        await stop_hosts(context, context.hosts.list_hosts(), 1)


async def partition_network(context: Context) -> None:
    generator, hosts = context.generator, context.hosts
    everyone, nodes = hosts.list_hosts(), list(hosts.racks)
    node, gateway = context.select_nodes(), [generator.choice(GATEWAY_HOSTS)]
    first_side, second_side = generator.choice(
        [
            (node, everyone),
            (node, nodes),
            (node, context.select_nodes()),
            (node, ETCD_HOSTS + CONTROLLER_HOSTS),
            (node, GATEWAY_HOSTS),
            (node + gateway, everyone),
            (select_rack(context) + gateway + [generator.choice(ETCD_HOSTS)], everyone),
            (["client"], gateway),
            (gateway, nodes),
            ([generator.choice(CONTROLLER_HOSTS)], generator.choice([ETCD_HOSTS, nodes])),
        ]
    )
    second_side = [host for host in second_side if host not in first_side]
    direction = generator.choice(["<->", "<->", "->", "<-"])
    links = list(product(first_side, second_side)) if ">" in direction else []
    links += product(second_side, first_side) if "<" in direction else []
    duration_seconds = context.select_duration() + 1
    context.recorder.record_fault(
        f"partition {first_side} {direction} {second_side} for {duration_seconds:.1f} s"
    )
    hosts.update_links(links, 1)
    await asyncio.sleep(duration_seconds)
    hosts.update_links(links, -1)


@asynccontextmanager
async def permit_damage(context: Context) -> AsyncIterator[JsonObject]:
    """Enter the block directly after a status that shows two copies of every volume."""
    with context.hold_resources("damage"):
        if not (status := await wait_until(lambda: context.get_redundant_status(2), 20)):
            raise Unavailable()
        yield status
        context.recorder.record_observation("P1-damage-after-two-copies", True, "")


def kill_damaged_node(context: Context, status: JsonObject, name: str) -> None:
    context.hosts.kill_host(name)
    boot_ids = [node["boot_id"] for node in status["nodes"] if node["name"] == name]
    context.damaged_nodes[name] = max(boot_ids, default=0)


async def erase_disks(context: Context) -> None:
    async with permit_damage(context) as status:
        (node,) = context.select_nodes()
        with context.hold_resources(node):
            kill_damaged_node(context, status, node)
            paths = context.hosts.list_disk_paths(node)
            if paths and context.generator.random() < 0.3:
                paths = context.generator.sample(paths, context.generator.randint(1, len(paths)))
            context.recorder.record_fault(f"erasure on {node} of {[path.name for path in paths]}")
            for path in paths:
                path.unlink()
            await asyncio.sleep(context.select_duration())
            context.hosts.start_host(node)


async def roll_back_disks(context: Context) -> None:
    (node,), hosts = context.select_nodes(), context.hosts
    with context.hold_resources(node):
        copy_directory = hosts.directory / f"copy-{node}"
        copy_directory.mkdir()
        try:
            hosts.signal_host(node, signal.SIGSTOP)
            await run_async("cp", "--sparse=always", *hosts.list_disk_paths(node), copy_directory)
            hosts.signal_host(node, signal.SIGCONT)
            await asyncio.sleep(context.select_duration() + 1)
            async with permit_damage(context) as status:
                kill_damaged_node(context, status, node)
                context.recorder.record_fault(f"rollback of {node}")
                for path in copy_directory.iterdir():
                    path.rename(hosts.directory / node / path.name)
                await asyncio.sleep(context.select_duration())
                hosts.start_host(node)
        finally:
            shutil.rmtree(copy_directory)


async def destroy_nodes(context: Context, nodes: list[str], should_replace: bool = True) -> None:
    """The caller holds the permission for damage. The repair must fit."""
    hosts = context.hosts
    with context.hold_resources(*nodes):
        context.recorder.record_fault(f"destruction of {nodes}")
        for node in nodes:
            hosts.kill_host(node)
        for node in nodes:
            shutil.rmtree(hosts.directory / node, ignore_errors=True)
            rack = hosts.racks.pop(node)
            if should_replace:
                hosts.add_node(rack)
        await asyncio.sleep(context.select_duration() + 2)
        for node in nodes:
            await context.repeat_command(
                "node", "remove", node, "--destroyed", accepted_errors=["no node", "not exist"]
            )


async def destroy_node(context: Context) -> None:
    async with permit_damage(context):
        await destroy_nodes(context, context.select_nodes())


async def destroy_rack(context: Context) -> None:
    async with permit_damage(context) as status:
        if status["single_rack"]["volume_count"]:
            raise Unavailable()
        await destroy_nodes(context, select_rack(context))
