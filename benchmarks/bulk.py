"""Measures sustained writes: imports, a database and an overload."""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.neighbours import Results, run_fio
from benchmarks.systems import run_cluster
from benchmarks.tables import format_spread, print_header, print_row
from harness.commands import BINARY, run_program
from harness.ports import reserve_ports
from harness.sustained_load import GIB, MIB, Load, simulate_imports, simulate_load

IMPORT_OPTIONS: dict[str, Any] = {"rw": "write", "bs": "1M", "iodepth": 16}


def measure_device_rate(directory: Path) -> float:
    """Return the MiB/s of six sequential writers whose writes are direct and synced."""
    options = {"ioengine": "io_uring", "directory": directory, "direct": 1, "sync": "dsync"}
    options |= {"numjobs": 6, "size": "160M", "group_reporting": 1, "unlink": 1, "overwrite": 1}
    return float(run_fio(None, 16, **IMPORT_OPTIONS, **options)["bw_bytes"]) / MIB


def measure_real_imports(binary: Path, _seed: int) -> Results:
    """Six clients overwrite 2 GiB each, which exceeds their scaled backlog bound.

    The volumes have the size of a disk, so that their first homes lie on different disks.
    """
    settings = {"manager.max_offloaded_size": "1G"}
    results = {}
    with (
        reserve_ports() as port,
        run_cluster(port, settings, binary, nodes=10, disks_per_node=4) as cluster,
        ThreadPoolExecutor(6) as pool,
    ):
        results["MiB/s of the host's device"] = measure_device_rate(cluster.directory)
        uris = [cluster.create_volume(f"volume{index}", "800G") for index in range(6)]
        for interval in ("first", "next"):
            jobs = list(pool.map(partial(run_fio, size="2G", **IMPORT_OPTIONS), uris))
            seconds = max(job["runtime"] for job in jobs) / 1000
            size = sum(job["io_bytes"] for job in jobs)
            results[f"MiB/s in the {interval} 30 s"] = size / MIB / seconds
        results["Longest write of the latter, s"] = max(job["clat_ns"]["max"] for job in jobs) / 1e9
    return results


def measure_empty_image(binary: Path, _seed: int) -> Results:
    with reserve_ports() as port, run_cluster(port, {}, binary, nodes=6) as cluster:
        image_path = cluster.directory / "image.raw"
        with image_path.open("wb") as image:
            image.truncate(256 * GIB)
        uri = cluster.create_volume("imported", 256 * GIB)
        start_time = time.monotonic()
        run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, uri)
        return {"Seconds": time.monotonic() - start_time}


# A tenth of the default, so that the database reaches its bound within minutes.
SCALED_BOUND = ("--set", "manager.max_map_entry_count=800000")
DATABASE_DEPTH = ("--queue-depth", 64)
LOADS = {
    "overwrite": Load(True, 750, 3600),
    "database": Load(False, 4000, 2700, options=DATABASE_DEPTH, volume_size=200 * GIB),
    "database-in-large-volume": Load(False, 4000, 2700, options=DATABASE_DEPTH),
    "database-overload": Load(False, 1500, 3000, options=SCALED_BOUND),
}
SITUATIONS: dict[str, Callable[[Path, int], Results]] = {
    "import": partial(simulate_imports, 1, 24, ()),
    "many-imports": partial(simulate_imports, 36, 30, ()),
    "many-imports-on-120-servers": partial(simulate_imports, 180, 30, ("--nodes", 120)),
    **{name: partial(simulate_load, load) for name, load in LOADS.items()},
    "real-imports": measure_real_imports,
    "empty-image": measure_empty_image,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--situations", nargs="+", choices=SITUATIONS, default=list(SITUATIONS))
    parser.add_argument(
        "--binaries", nargs="+", type=Path, default=[BINARY], help="measured alternately"
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one for each run")
    arguments = parser.parse_args()
    print_header(["Situation", "Measure", *(binary.name for binary in arguments.binaries)])
    for name in arguments.situations:
        rounds = [
            [SITUATIONS[name](binary, seed) for binary in arguments.binaries]
            for seed in arguments.seeds
        ]
        for measure in rounds[0][0]:
            cells = [format_spread([run[measure] for run in runs]) for runs in zip(*rounds)]
            print_row([name, measure, *cells])


if __name__ == "__main__":
    main()
