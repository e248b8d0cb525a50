"""Simulations of imports and databases that can exceed the rate of their disks."""

import csv
import json
import random
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

MIB, GIB = 1 << 20, 1 << 30
VOLUME_SIZE = 932 * GIB
DATABASE_SIZE = 200 * GIB


@dataclass(frozen=True)
class Load:
    """Open-loop writes to preallocated volumes. `rate` is in requests per second and volume."""

    is_sequential: bool
    rate: int
    seconds: int
    volume_count: int = 1
    idle_volume_count: int = 0
    options: tuple[object, ...] = ()
    volume_size: int = VOLUME_SIZE

    def generate_trace(self, seed: int) -> Iterator[str]:
        generator = random.Random(seed)
        length = MIB if self.is_sequential else 8192
        for index in range(self.rate * self.seconds):
            for volume in range(self.volume_count):
                if self.is_sequential:
                    offset = index * length % self.volume_size
                else:
                    offset = generator.randrange(0, DATABASE_SIZE, length)
                time_us = int((index + volume / self.volume_count) * 1e6 / self.rate)
                yield f"{volume},W,{offset},{length},{time_us}\n"


def read_timeline(path: Path) -> list[dict[str, float]]:
    """Return the complete rows of a timeline that may still be written."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [{name: float(cell) for name, cell in row.items()} for row in csv.DictReader(lines)]


def simulate_load(load: Load, binary: Path, seed: int) -> dict[str, float]:
    """Stop at the end of the trace, because an overloaded client would need hours to finish."""
    with TemporaryDirectory(prefix="spindown-benchmark-") as directory:
        paths = {
            name: Path(directory, name) for name in ("trace", "volumes", "timeline", "event-log")
        }
        volumes = range(load.volume_count + load.idle_volume_count)
        paths["volumes"].write_text("".join(f"{volume},{load.volume_size}\n" for volume in volumes))
        with paths["trace"].open("w") as trace:
            trace.writelines(load.generate_trace(seed))
        arguments = [binary, "simulate", "--racks", 3, "--seed", seed, *load.options]
        arguments += [f"--{name}={path}" for name, path in paths.items()]
        command = [str(argument) for argument in arguments]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            while True:
                has_exited = process.poll() is not None
                rows = read_timeline(paths["timeline"])
                if len(rows) > 1 and rows[-1]["hours"] + rows[0]["hours"] >= load.seconds / 3600:
                    break
                assert not has_exited, f"{command} exited with {process.returncode}"
                time.sleep(1)
            process.terminate()
        failover_count = paths["event-log"].read_text().count(" manager_failover ")

    row_seconds = 3600 * rows[-1]["hours"] / len(rows)
    rates = [row["write_count"] - row["refused_write_count"] for row in rows]
    rates = [count / row_seconds for count in rates]
    late_rates = rates[len(rates) // 2 :]
    unit = "MiB/s" if load.is_sequential else "Writes/s"
    return {
        f"{unit} in the second half": sum(late_rates) / len(late_rates),
        f"{unit} in the slowest interval": min(rates[1:]),
        "Highest write p99 of an interval, ms": max(row["write_p99_ms"] for row in rows[1:]),
        "Largest backlog, GiB": max(row["offloaded_bytes"] for row in rows) / GIB,
        "Refused writes": sum(row["refused_write_count"] for row in rows),
        "Failovers": failover_count,
    }


def simulate_imports(
    import_count: int, minutes: int, options: tuple[object, ...], binary: Path, seed: int
) -> dict[str, float]:
    """Import new volumes of 1 TB into an idle cluster, each with 16 writes of 1 MiB in flight."""
    with TemporaryDirectory(prefix="spindown-benchmark-") as directory:
        trace_path, event_path = Path(directory, "trace"), Path(directory, "events")
        trace_path.write_text(f"0,W,0,4096,0\n0,W,0,4096,{minutes * 60 * 10**6 - 1}\n")
        arguments = [binary, "simulate", "--racks", 3, "--seed", seed, "--json", *options]
        arguments += ["--imports", import_count, "--trace", trace_path, "--event-log", event_path]
        command = [str(argument) for argument in arguments]
        report = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)
        failover_count = event_path.read_text().count(" manager_failover ")
    rates = [size / MIB / 60 for size in report["imported_bytes_by_minute"][:minutes]]
    late_rates = rates[minutes // 2 :]
    return {
        "MiB/s in the second half": sum(late_rates) / len(late_rates),
        "MiB/s in the slowest minute": min(rates),
        "Failed or lost writes": report["import_error_count"] + report["lost_write_count"],
        "Failovers": failover_count,
    }
