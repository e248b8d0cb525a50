"""Measures a quiet volume beside one that saturates a disk, the logs, reclaim or a gateway."""

import argparse
import json
import random
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.systems import run_cluster
from benchmarks.tables import format_spread, print_header, print_row
from harness.cluster import Cluster, JsonObject
from harness.commands import BINARY, run_program
from harness.ports import reserve_ports
from harness.waiting import wait_until

KIB, GIB = 1 << 10, 1 << 30
SECONDS = 30
Results = dict[str, float]
# The volume, the offset, the length and the time in microseconds.
Write = tuple[int, int, int, int]


def run_fio(uri: str | None, seconds: int = SECONDS, **options: object) -> JsonObject:
    """Return the statistics of one job. Sizes default to 4 KiB and the depth to 1."""
    engine_options = {"ioengine": "nbd", "uri": uri} if uri else {}
    options = {**engine_options, "runtime": seconds, "time_based": 1, **options}
    options |= {"randrepeat": 0, "norandommap": 1, "unified_rw_reporting": 1}
    arguments = (f"--{name}={value}" for name, value in options.items())
    output = run_program("fio", "--output-format=json", "--name=job", *arguments).stdout
    job: JsonObject = json.loads(output[output.index("{") :])["jobs"][0]["mixed"]
    return job


def get_p99_ms(job: JsonObject) -> float:
    return float(job["clat_ns"]["percentile"]["99.000000"]) / 1e6


@contextmanager
def start_cluster(binary: Path, **options: object) -> Iterator[Cluster]:
    with reserve_ports() as port:
        with run_cluster(port, {"node.cache_size": "256M"}, binary, **options) as cluster:
            yield cluster


def measure_shared_disk(binary: Path) -> Results:
    results = {}
    # With two disks in all, every volume has both homes on them.
    with start_cluster(binary, nodes=2, disks_per_node=1) as cluster:
        noisy_uri = cluster.create_volume("noisy", "100G", "--preallocate")
        for name in ("standard", "latency"):
            uri = cluster.create_volume(name, "100G", "--preallocate", "--class", name)
            run_fio(uri, seconds=1, rw="randread", rate_iops=10)
            with ThreadPoolExecutor() as pool:
                noisy = pool.submit(run_fio, noisy_uri, rw="randread", iodepth=64)
                quiet = run_fio(uri, rw="randread", rate_iops=20)
            results[f"Read p99 of a `{name}` volume, ms"] = get_p99_ms(quiet)
            results[f"Reads/s of the reader beside the `{name}` volume"] = noisy.result()["iops"]
    return results


def measure_import(binary: Path) -> Results:
    with start_cluster(binary, nodes=6) as cluster:
        noisy_uri = cluster.create_volume("noisy", "100G")
        uri = cluster.create_volume("quiet", "100G")
        with ThreadPoolExecutor() as pool:
            # The requests of nbdcopy.
            noisy = pool.submit(run_fio, noisy_uri, rw="write", bs="256k", iodepth=64)
            quiet = run_fio(uri, rw="randwrite", rate_iops=20)
    return {
        "Write p99 of the quiet volume, ms": get_p99_ms(quiet),
        "Rate of the import, MiB/s": noisy.result()["bw_bytes"] / KIB**2,
    }


def measure_archive_boot(binary: Path) -> Results:
    with start_cluster(binary, nodes=8, disks_per_node=1) as cluster:
        uri = cluster.create_volume("quiet", "1G", "--class", "latency", "--preallocate")
        cluster.create_volume("filler", "2160G")
        archive_uri = cluster.create_volume("archive", "1G", "--class", "archive", "--preallocate")
        cluster.run("volume", "sleep", "archive")
        cluster.run("power", "shed", "50%")
        homes = cluster.get_volume("archive")["homes"]
        wait_until(
            lambda: all(cluster.get_nodes()[name]["power_state"] == "off" for name in homes),
            "the servers of the archive are off",
        )
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(
                run_fio, archive_uri, 1, rw="read", bs="1M", iodepth=80, numjobs=17
            )
            quiet = run_fio(uri, rw="randread", bs="512k", rate_iops=5)
            cluster.run("power", "restore")
            waiting.result()
    return {"Longest read of a `latency` volume, ms": quiet["clat_ns"]["max"] / 1e6}


def simulate_writes(
    binary: Path, volumes: str, writes: Iterable[Write], *options: object
) -> JsonObject:
    with TemporaryDirectory(prefix="spindown-benchmark-") as directory:
        trace_path, volumes_path = Path(directory, "trace.csv"), Path(directory, "volumes.csv")
        volumes_path.write_text(volumes)
        with trace_path.open("w") as trace:
            trace.writelines("{},W,{},{},{}\n".format(*write) for write in writes)
        inputs = ("--trace", trace_path, "--volumes", volumes_path, "--disks-per-node", 2)
        result = run_program(binary, "simulate", "--json", *inputs, *options, exit_code=None)
    report: JsonObject = json.loads(result.stdout)
    return report


def generate_sustained_writes() -> Iterator[Write]:
    """Yield 1,000 random writes of 64 KiB a second for 35 minutes, beside one of 4 KiB."""
    for second in range(150 * 60):
        yield 2, random.randrange(16384) * 4 * KIB, 4 * KIB, second * 10**6
        for index in range(1000 if second < 35 * 60 else 0):
            yield 1, random.randrange(
                0, 700 * GIB, 64 * KIB
            ), 64 * KIB, second * 10**6 + index * 1000


def measure_sustained_writes(binary: Path) -> Results:
    volumes = f"1,{700 * GIB},standard\n2,{10 * GIB},latency\n"
    options = ("--nodes", 4, "--set", "node.cache_size=256M")
    report = simulate_writes(binary, volumes, generate_sustained_writes(), *options)
    return {
        "Write p99 of the quiet volume, ms": report["latency_volumes"]["write_p99_ms"],
        "Longest write of the quiet volume, ms": report["latency_volumes"]["write_max_ms"],
        "Refused writes": report["refused_write_count"],
    }


def measure_burst(binary: Path) -> Results:
    """Write 164 MB/s for 2 s, after 30 minutes at one write a second."""
    writes = [(1, index * 16 * KIB**2, 4 * KIB, index * 10**6) for index in range(1800)]
    writes += [
        (1, index * 64 * KIB, 64 * KIB, 1800 * 10**6 + index * 400) for index in range(5000)
    ]
    results = {}
    for policy in ("adaptive", "always-on"):
        report = simulate_writes(
            binary, f"1,{29 * GIB}\n", writes, "--nodes", 6, "--policy", policy
        )
        results[f"Write p99 under `{policy}`, ms"] = report["write_p99_ms"]
    return results


SITUATIONS: dict[str, Callable[[Path], Results]] = {
    "shared-disk": measure_shared_disk,
    "import": measure_import,
    "sustained-writes": measure_sustained_writes,
    "archive-boot": measure_archive_boot,
    "burst": measure_burst,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--situations", nargs="+", choices=SITUATIONS, default=list(SITUATIONS))
    parser.add_argument("--binary", type=Path, default=BINARY, help="the spindown to measure")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each situation")
    arguments = parser.parse_args()
    print_header(["Situation", "Measure", "Result"])
    for name in arguments.situations:
        runs = [SITUATIONS[name](arguments.binary) for _ in range(arguments.repeats)]
        for measure in runs[0]:
            print_row([name, measure, format_spread([run[measure] for run in runs])])


if __name__ == "__main__":
    main()
