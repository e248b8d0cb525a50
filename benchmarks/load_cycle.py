"""A synthetic trace whose load falls and rises, so that `adaptive` powers servers off and on."""

import random
from pathlib import Path

from harness.cluster import KIB, MIB

# A volume fills one 64 GiB disk. All first homes then have the same load, so none is migrated.
VOLUME_SIZE = 56 * 1024 * MIB
REQUEST_SIZE = 4 * KIB
WRITE_SHARE = 0.2
# Minutes, and requests/s of each volume. The peak overloads one `sas-10k` home, but not two. The
# low phase outlasts the 20 minutes for which an overload holds the second homes.
PHASES = [(5, 60), (27, 12), (8, 60)]


def write_load_cycle(directory: Path, volume_count: int) -> list[str]:
    """Write the trace and its volume list, and return the options that select them."""
    trace_path = directory / "trace.csv"
    volumes_path = directory / "volumes.csv"
    volumes_path.write_text("".join(f"{index},{VOLUME_SIZE}\n" for index in range(volume_count)))
    generator = random.Random(1)
    seconds = phase_end_seconds = 0.0
    with trace_path.open("w") as trace:
        for minutes, request_rate in PHASES:
            phase_end_seconds += 60 * minutes
            while seconds < phase_end_seconds:
                device = generator.randrange(volume_count)
                operation = "W" if generator.random() < WRITE_SHARE else "R"
                offset = generator.randrange(0, VOLUME_SIZE, REQUEST_SIZE)
                trace.write(f"{device},{operation},{offset},{REQUEST_SIZE},{int(seconds * 1e6)}\n")
                seconds += generator.expovariate(request_rate * volume_count)
    return [f"--trace={trace_path}", f"--volumes={volumes_path}"]
