"""Compares the resident memory of real nodes with what they account, and with their budget."""

import argparse
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait

from benchmarks.clients import run_fio
from benchmarks.processes import get_resident_mib
from benchmarks.scenarios import Load
from benchmarks.systems import own_cluster
from benchmarks.tables import print_header, print_row
from harness.cluster import KIB, MIB, Cluster
from harness.commands import BINARY
from harness.ports import reserve_ports

SAMPLE_INTERVAL_SECONDS = 0.5
# Each load, and whether the volume's homes sleep during it.
PHASES = [
    (Load(1, 8, MIB, is_sequential=True), False),
    (Load(0, 32, 64 * KIB), False),
    (Load(0.6, 64, 12 * KIB), False),
    (Load(1, 256, 512), True),
    (Load(0.5, 32, 64 * KIB), False),
]


def measure_phase(
    cluster: Cluster, uri: str, size: int, load: Load, seconds: float
) -> tuple[float, float]:
    """Return the highest resident and accounted MiB of the node with the most resident memory."""
    peaks: dict[str, tuple[float, float]] = defaultdict(lambda: (0, 0))
    with ThreadPoolExecutor(1) as pool:
        client = pool.submit(run_fio, uri, size, load, seconds)
        while wait([client], SAMPLE_INTERVAL_SECONDS).not_done:
            for name, node in cluster.get_nodes().items():
                resident_mib, accounted_mib = peaks[name]
                peaks[name] = (
                    max(resident_mib, get_resident_mib([node["pid"]])),
                    max(accounted_mib, node["memory_bytes"] / MIB),
                )
        client.result()
    return max(peaks.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-mib", type=int, default=4096, help="node.memory_size")
    parser.add_argument("--disk-profile", default="sas-10k")
    parser.add_argument("--seconds", type=float, default=60, help="duration of each load")
    options = parser.parse_args()
    memory_size = options.memory_mib * MIB
    volume_size = memory_size * 5 // 4
    # The checksums of a large disk are reserved, but would not be resident for this little data.
    settings = {
        "node.memory_size": memory_size,
        "node.cache_size": memory_size,
        "disk.capacity": 4 * memory_size,
        "disk.log_capacity": memory_size,
    }
    peak_mib = 0.0
    with reserve_ports() as port, own_cluster(port, BINARY) as cluster:
        cluster.create(
            settings,
            nodes=4,
            disks_per_node=2,
            disk_profile=options.disk_profile,
            policy="offload",
            time_scale=1 if options.disk_profile == "passthrough" else 20,
        )
        uri = cluster.create_volume("data", volume_size)
        print_header(["Load", "Resident MiB", "Accounted MiB"])
        for load, is_sleeping in PHASES:
            cluster.run("volume", "sleep" if is_sleeping else "wake", "data")
            figures = measure_phase(cluster, uri, volume_size, load, options.seconds)
            print_row([str(load), *figures])
            peak_mib = max(peak_mib, figures[0])
    return 0 if peak_mib <= options.memory_mib else 1


if __name__ == "__main__":
    sys.exit(main())
