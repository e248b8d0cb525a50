"""The two load generators: block_load, which verifies every read, and fio, as a cross-check."""

import json
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict
from functools import partial
from tempfile import NamedTemporaryFile

from benchmarks.scenarios import Load
from harness.commands import BINARY, run_program

PROGRAM_DIRECTORY = BINARY.parent / "benchmarks"

Metrics = dict[str, float]
# Applies a load for a number of seconds, or to every byte once if that number is 0.
LoadRunner = Callable[[Load, float], Metrics]


@contextmanager
def start_block_load(targets: Sequence[str]) -> Iterator[LoadRunner]:
    command = [str(PROGRAM_DIRECTORY / "block_load" / "block_load"), *targets]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield partial(run_block_load_phase, process)
        finally:
            process.kill()


def run_block_load_phase(process: "subprocess.Popen[str]", load: Load, seconds: float) -> Metrics:
    assert process.stdout
    print(json.dumps({**asdict(load), "seconds": seconds}), file=process.stdin, flush=True)
    if not (line := process.stdout.readline()):
        raise RuntimeError(f"block_load exited with {process.wait()} during the load '{load}'")
    return dict(json.loads(line))


def run_fio(target: str, size: int, load: Load, seconds: float) -> Metrics:
    """Apply `load` to the first `size` bytes. Random offsets are uniform."""
    if target.startswith("rbd:"):
        engine_options = {"ioengine": "rbd", "pool": "rbd", "rbdname": target.removeprefix("rbd:")}
    else:
        engine_options = {"ioengine": "nbd", "uri": target}
    with NamedTemporaryFile() as output:
        options = {
            "output": output.name,
            "output-format": "json",
            "name": "benchmark",
            **engine_options,
            "size": size,
            "readwrite": "rw" if load.is_sequential else "randrw",
            "rwmixwrite": round(100 * load.write_share),
            "blocksize": load.request_size,
            "iodepth": load.queue_depth,
            "runtime": f"{round(1000 * seconds)}ms",
            "randrepeat": 0,
            "time_based": 1,
            "norandommap": 1,
            "refill_buffers": 1,
            "lat_percentiles": 1,
            "unified_rw_reporting": 1,
        }
        run_program("fio", *(f"--{name}={value}" for name, value in options.items()))
        result = json.loads(b"{" + output.read().partition(b"{")[2])["jobs"][0]["mixed"]
    percentiles_ns = result["lat_ns"]["percentile"]
    return {
        "request_count": result["total_ios"],
        "requests_per_second": result["iops"],
        "p50_us": percentiles_ns["50.000000"] / 1000,
        "p99_us": percentiles_ns["99.000000"] / 1000,
        "p999_us": percentiles_ns["99.900000"] / 1000,
        "max_us": result["lat_ns"]["max"] / 1000,
    }
