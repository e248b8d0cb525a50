"""Run random faults under load, and check the clients' history. Requires root.

    PYTHONPATH=tests python3 -m history run DIRECTORY --profile partners --seed 1
    PYTHONPATH=tests python3 -m history check DIRECTORY...

Both print a verdict for each promise, and exit with 1 after a violation.
"""

import argparse
import asyncio
import json
import os
import random
import shutil
import sys
import time
import traceback
from collections import Counter
from pathlib import Path

from history.checker import Verdict, check_history
from history.context import MIB_SECTOR_COUNT, Context, Unavailable
from history.faults import stop_all_hosts
from history.hosts import GATEWAY_HOSTS, Hosts, wait_until
from history.monitors import monitor_schedule, monitor_status
from history.profiles import DAMAGES, PROFILES, Action, Profile
from history.records import Record, Recorder, load_history
from history.scenarios import EMERGENCY_HOLD_SECONDS, check_recovery

HISTORY_FILE_NAME = "history.jsonl"
NAMESPACE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]


def select_settings(generator: random.Random) -> dict[str, object]:
    return {
        "cluster.time_scale": generator.choice([10, 20, 40]),
        "disk.capacity": "1G",
        "disk.log_capacity": generator.choice(["32M", "64M"]),
        "disk.failure_timeout_seconds": 600,
        "node.disk_count": 2,
        "node.cache_size": generator.choice(["0", "8M"]),
        "gateway.buffer_size": "128M",
        "manager.request_timeout_seconds": 86400,
        "manager.max_offloaded_size": generator.choice(["256G", "64M"]),
        "manager.commit_interval_seconds": generator.choice([20, 2]),
        "controller.repair_delay_seconds": generator.choice([0, 20, 60]),
        "controller.rack_repair_delay_seconds": generator.choice([60, 14400]),
        "controller.reset_delay_seconds": 3,
        "controller.emergency_hold_seconds": EMERGENCY_HOLD_SECONDS,
    }


async def start_cluster(context: Context, profile: Profile) -> None:
    hosts, generator = context.hosts, context.generator
    hosts.start_control_hosts()
    for index in range(profile.node_count):
        hosts.add_node(f"r{index % profile.rack_count + 1}")

    async def has_all_hosts() -> bool:
        hosts.restart_exited_hosts()
        context.status = await hosts.get_status() or {"nodes": [], "gateways": []}
        host_counts = len(context.status["nodes"]), len(context.status["gateways"])
        return host_counts == (profile.node_count, len(GATEWAY_HOSTS))

    assert await wait_until(has_all_hosts, 120), "status lacks a node or a gateway after 120 s"
    context.is_overcommitted = profile.is_overcommitted
    context.has_small_logs = profile.has_small_logs
    for index, size_mib in enumerate(profile.volume_sizes_mib):
        volume_class = generator.choice(["standard", "standard", "archive", "latency"])
        uri = await context.create_volume(f"v{index}", size_mib, "--class", volume_class)
        regions = context.select_regions(size_mib)
        if profile.is_overcommitted:
            starts = range(0, size_mib * MIB_SECTOR_COUNT, 4 * MIB_SECTOR_COUNT)
            regions = [range(start, start + 4 * MIB_SECTOR_COUNT) for start in starts]
        context.add_workload(f"v{index}", uri, regions, profile.rate / (index + 1))
    for workload in context.workloads:
        workload.phases = profile.phases
        workload.start()
    context.status = await hosts.get_status() or context.status


async def run_action(context: Context, action: Action) -> None:
    try:
        await action(context)
        context.recorder.append(Record("action", detail=action.__name__))
    except Unavailable:
        pass


async def run_round(context: Context, profile: Profile, duration_seconds: float) -> None:
    """Start overlapping actions for duration_seconds, let them end, and check the recovery."""
    generator = context.generator
    # Later in the round, the other faults rarely leave two copies of every volume.
    first_action = generator.choice([action for action in DAMAGES if action in profile.actions])
    tasks = [asyncio.create_task(run_action(context, first_action))]
    end_time = time.monotonic() + duration_seconds
    mean_interval_seconds = generator.choice([0.6, 1, 1.6])
    while time.monotonic() < end_time:
        await asyncio.sleep(generator.expovariate(1 / mean_interval_seconds))
        (action,) = generator.choices(list(profile.actions), list(profile.actions.values()))
        tasks.append(asyncio.create_task(run_action(context, action)))
    await asyncio.gather(*tasks)
    if generator.random() < 0.4:  # Repairs and migrations are often still in progress.
        await run_action(context, stop_all_hosts)
    await check_recovery(context)


async def run_profile(context: Context, profile: Profile, duration_seconds: float) -> None:
    await start_cluster(context, profile)
    monitors = [monitor_status, monitor_schedule] if profile.has_schedule else [monitor_status]
    tasks = [asyncio.create_task(monitor(context)) for monitor in monitors]
    for scenario in profile.first_scenarios:
        await scenario(context)
    end_time = time.monotonic() + duration_seconds
    while (remaining_seconds := end_time - time.monotonic()) > 0:
        await run_round(context, profile, min(max(remaining_seconds, 10), 30))
    for scenario in profile.last_scenarios:
        await scenario(context)
    for task in tasks:
        if task.done():
            task.result()


async def record_history(options: argparse.Namespace) -> None:
    profile = PROFILES[options.profile]
    settings = select_settings(random.Random(options.seed)) | profile.settings
    settings.update(setting.split("=") for setting in options.set)
    cluster_directory = options.directory / "cluster"
    cluster_directory.mkdir(parents=True)
    hosts = Hosts(cluster_directory.resolve(), settings)
    recorder = Recorder(options.directory / HISTORY_FILE_NAME)
    context = Context(hosts, recorder, options.seed)
    recorder.record_fault(f"profile {options.profile}, seed {options.seed}, {json.dumps(settings)}")
    try:
        await run_profile(context, profile, options.seconds)
        recorder.record_observation("run-completes", True, "")
    except Exception:
        recorder.record_observation("run-completes", False, traceback.format_exc()[-500:])
    await asyncio.gather(*(workload.stop() for workload in context.workloads))
    for command in (["status", "--json"], ["disk", "list"], ["events", "--limit", "8000"]):
        output = (await hosts.run_command(*command)).stdout
        (options.directory / f"{command[0]}.txt").write_text(output)
    for host in list(hosts.processes):
        hosts.kill_host(host)
    recorder.file.flush()


def print_verdict(directories: list[Path]) -> bool:
    """Return whether every promise was kept."""
    total = Verdict()
    action_counts: Counter[str] = Counter()
    for directory in directories:
        history = load_history(directory / HISTORY_FILE_NAME)
        action_counts.update(record.detail for record in history if record.kind == "action")
        verdict = check_history(history)
        total.check_counts.update(verdict.check_counts)
        for promise, details in verdict.violations.items():
            total.violations[promise] += [f"{directory}: {detail}" for detail in details]
    print(f"Faults and operations: {dict(action_counts.most_common())}")
    for promise, count in sorted(total.check_counts.items()):
        details = total.violations.get(promise, [])
        result = "VIOLATED" if details else "kept" if count else "unchecked"
        print(f"{result:9} {promise:28} {count:7} checks, {len(details)} violations")
        for detail in details[:3]:
            print(f"    {detail}")
    return not total.violations


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history, and check it")
    run.add_argument("directory", type=Path, help="keeps the cluster's files after a violation")
    run.add_argument("--profile", choices=PROFILES, required=True)
    run.add_argument("--seed", type=int, default=1, help="of the settings, faults and requests")
    run.add_argument("--seconds", type=float, default=120, help="time in which rounds start")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    check = commands.add_parser("check", help="check recorded histories")
    check.add_argument("directories", type=Path, nargs="+")
    return parser.parse_args()


def main() -> int:
    options = parse_arguments()
    if options.command == "check":
        return 0 if print_verdict(options.directories) else 1
    if os.getpid() != 1:
        command = [*NAMESPACE_COMMAND, sys.executable, "-m", "history", *sys.argv[1:]]
        os.execvp(command[0], command)
    asyncio.run(record_history(options))
    if not print_verdict([options.directory]):
        return 1
    shutil.rmtree(options.directory / "cluster")
    return 0


if __name__ == "__main__":
    sys.exit(main())
