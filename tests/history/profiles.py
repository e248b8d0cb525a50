"""The clusters of the runs, with their faults and scenarios."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from history import faults, operations, scenarios
from history.context import Context
from history.workload import PHASES

Action = Callable[[Context], Awaitable[None]]

# The values are relative frequencies.
FAULTS: dict[Action, float] = {
    faults.interrupt_nodes: 8,
    faults.interrupt_node_until_repair: 2,
    faults.interrupt_rack: 1,
    faults.interrupt_control_host: 4,
    faults.partition_network: 6,
    faults.erase_disks: 3,
    faults.roll_back_disks: 3,
    operations.shed_servers: 2,
    operations.put_volume_to_sleep: 2,
}
# These need free space.
OPERATIONS: dict[Action, float] = {
    faults.destroy_node: 1.5,
    faults.destroy_rack: 0.7,
    operations.drain_node: 2,
    operations.set_replica_count: 6,
    operations.create_snapshots: 4,
    operations.clone_snapshot: 1.5,
    operations.revert_volume: 1,
    operations.import_volume: 1,
    operations.back_up_volume: 1,
}
DAMAGES = [faults.erase_disks, faults.roll_back_disks, faults.destroy_node, faults.destroy_rack]


@dataclass
class Profile:
    node_count: int
    rack_count: int
    volume_sizes_mib: list[int]
    actions: dict[Action, float]
    settings: dict[str, object] = field(default_factory=dict)
    has_schedule: bool = False
    # The requests cover the whole volumes, and may fail with ENOSPC.
    is_overcommitted: bool = False
    # Writes may wait for log space beyond their timeout, and fail with ENOSPC.
    has_small_logs: bool = False
    rate: float = 150  # Requests per second to the busiest volume.
    phases: list[str] = field(default_factory=PHASES.copy)
    first_scenarios: list[Action] = field(default_factory=list)
    last_scenarios: list[Action] = field(default_factory=list)


PROFILES = {
    "partners": Profile(
        node_count=32,
        rack_count=4,
        volume_sizes_mib=[512, 256, 768, 1024, 1024, 1024, 1024, 768],
        actions=FAULTS | OPERATIONS,
        has_schedule=True,
        last_scenarios=[scenarios.check_rename, scenarios.check_emergency],
    ),
    "thin-flash": Profile(
        node_count=16,
        rack_count=4,
        volume_sizes_mib=[256, 128, 512, 512, 768, 384],
        actions=FAULTS | OPERATIONS,
        settings={"node.flash_log": "true", "policy.overcommit_ratio": 2},
        has_schedule=True,
        last_scenarios=[scenarios.check_rename],
    ),
    "sheds": Profile(
        node_count=24,
        rack_count=3,
        volume_sizes_mib=[256, 128, 512, 1024, 1024, 768, 768, 512],
        actions=FAULTS | OPERATIONS | {operations.shed_servers: 30, operations.drain_node: 6},
    ),
    "overlaps": Profile(
        node_count=6,
        rack_count=3,
        volume_sizes_mib=[128, 128],
        actions={
            faults.interrupt_manager: 20,
            faults.partition_network: 4,
            faults.interrupt_control_host: 2,
            faults.erase_disks: 1,
            operations.create_snapshots: 3,
        },
        settings={"cluster.time_scale": 4, "node.boot_seconds": 2},
        rate=600,
        phases=["overlap"],
    ),
    "small-logs": Profile(
        node_count=8,
        rack_count=4,
        volume_sizes_mib=[128, 256, 256, 128],
        actions=FAULTS | {operations.shed_servers: 20},
        settings={"disk.log_capacity": "4M", "manager.request_timeout_seconds": 20},
        has_small_logs=True,
        phases=["write_only", "mixed", "overlap"],
    ),
    "lost-logs": Profile(
        node_count=16,
        rack_count=3,
        volume_sizes_mib=[256, 128, 512, 512],
        actions=FAULTS | {operations.set_replica_count: 6, operations.create_snapshots: 6},
        last_scenarios=[scenarios.check_accepted_loss],
    ),
    "full": Profile(
        node_count=18,
        rack_count=3,
        volume_sizes_mib=[256, 256],
        actions=FAULTS,
        settings={"disk.capacity": "512M"},
        first_scenarios=[scenarios.fill_cluster],
        last_scenarios=[scenarios.check_rebalancing],
    ),
    "overcommitted": Profile(
        node_count=9,
        rack_count=3,
        volume_sizes_mib=[256] * 4,
        actions=FAULTS,
        settings={
            "node.disk_count": 1,
            "disk.capacity": "160M",
            "disk.log_capacity": "32M",
            "disk.extent_size": "1M",
            "policy.overcommit_ratio": 4,
        },
        is_overcommitted=True,
    ),
}
