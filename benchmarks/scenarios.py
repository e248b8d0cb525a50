"""The loads of the throughput benchmark, and the data sets that they run on."""

from collections.abc import Sequence
from dataclasses import dataclass

from harness.cluster import KIB, MIB

GIB = 1024 * MIB


@dataclass(frozen=True)
class Load:
    """The fields of LoadPhase in block_load/closed_loop_load.h."""

    write_share: float
    queue_depth: int
    request_size: int = 4 * KIB
    is_sequential: bool = False

    def __str__(self) -> str:
        operation = {0.0: "read", 1.0: "write"}.get(self.write_share, "mixed")
        return f"{format_size(self.request_size)} {operation}, depth {self.queue_depth}"


@dataclass(frozen=True)
class Scenario:
    """Loads that run in turn on a new cluster, after `data_size` bytes have been written."""

    loads: Sequence[Load]
    data_size: int = GIB
    volume_count: int = 1
    # None selects the default `cluster up`, with its own node count, policy and cache.
    cache_size: str | None = "4G"
    is_offloaded: bool = False
    uses_fio: bool = False
    # For the clients and between all processes, as in every cluster of several hosts.
    uses_tls: bool = False
    runs_on_ceph: bool = True


def format_size(size: int) -> str:
    return f"{size // MIB} MiB" if size >= MIB else f"{size / KIB:g} KiB"


RANDOM_LOADS = [Load(write_share, depth) for write_share in (0, 1) for depth in (1, 32)]
SEQUENTIAL_LOADS = [Load(load.write_share, load.queue_depth, MIB, True) for load in RANDOM_LOADS]
ALL_LOADS = [*RANDOM_LOADS, Load(0.6, 32), *SEQUENTIAL_LOADS]
INITIAL_FILL = Load(1, 4, MIB, True)
FINAL_VERIFICATION = Load(0, 4, MIB, True)

SCENARIOS = {
    "cached": Scenario(ALL_LOADS),
    "uncached": Scenario(ALL_LOADS, cache_size="64M", runs_on_ceph=False),
    "tls": Scenario(ALL_LOADS, cache_size="64M", uses_tls=True, runs_on_ceph=False),
    "offloaded": Scenario(RANDOM_LOADS, cache_size="64M", is_offloaded=True, runs_on_ceph=False),
    # Exceeds the logs and the caches, so every byte is reclaimed and every read reaches a disk.
    "stream": Scenario(SEQUENTIAL_LOADS, data_size=5 * GIB),
    "16-volumes": Scenario([Load(share, 8) for share in (0, 1, 0.6)], volume_count=16),
    "fio": Scenario([*RANDOM_LOADS, *SEQUENTIAL_LOADS], cache_size=None, uses_fio=True),
    "fio-uncached": Scenario(RANDOM_LOADS, cache_size="256M", uses_fio=True, runs_on_ceph=False),
}
