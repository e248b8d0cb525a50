"""Request rates that the machine's sockets and file system allow, for one gateway."""

import json

from benchmarks.clients import PROGRAM_DIRECTORY
from benchmarks.scenarios import GIB, Load, Scenario, format_size
from benchmarks.tables import format_number, print_header, print_row
from harness.commands import run_program

# Client to gateway, gateway to manager, and manager to logger (an append or a read barrier).
ROUND_TRIP_COUNT = 3
# ReclaimDeferral::kMaxDistance.
MAX_DEFERRED_SIZE = 2 * GIB


def count_stored_copies(load: Load, scenario: Scenario) -> int:
    """Return 2 for data that is superseded in its two logs, and 4 if it reaches the homes too."""
    return 2 if load.is_sequential and scenario.data_size <= MAX_DEFERRED_SIZE else 4


class Roofline:
    def __init__(self) -> None:
        """Measure the machine, which takes about 20 s."""
        output = run_program(PROGRAM_DIRECTORY / "machine_costs" / "machine_costs").stdout
        self._costs = {int(size): costs for size, costs in json.loads(output).items()}

    def print_costs(self) -> None:
        print_header(["Elapsed / CPU µs", *map(format_size, self._costs)])
        for operation in self._costs[min(self._costs)]:
            costs = (by_operation[operation].values() for by_operation in self._costs.values())
            print_row([operation, *(" / ".join(map(format_number, cost)) for cost in costs)])

    def get_request_rate(self, load: Load, scenario: Scenario) -> float:
        """Return the lowest of the limits that latency, sockets and the shared device impose."""
        size = load.request_size
        round_trip_us = self._get_elapsed_us("socket_round_trip", size)
        barrier_us = self._get_elapsed_us("socket_round_trip", min(self._costs))
        read_us = (ROUND_TRIP_COUNT - 1) * round_trip_us + barrier_us
        write_us = ROUND_TRIP_COUNT * round_trip_us + self._get_elapsed_us(
            "durable_overwrite", size
        )
        latency_us = load.write_share * write_us + (1 - load.write_share) * read_us
        stored_size = size * load.write_share * count_stored_copies(load, scenario)
        return 1e6 / max(
            latency_us / (load.queue_depth * scenario.volume_count),
            # The gateway's thread receives, checksums and sends every byte.
            size * (2 * self._get_byte_us("socket_stream") + self._get_byte_us("checksum")),
            stored_size * self._get_byte_us("durable_overwrite"),
        )

    def _get_elapsed_us(self, operation: str, size: int) -> float:
        return float(self._costs[size][operation]["elapsed_us"])

    def _get_byte_us(self, operation: str) -> float:
        """Return the time for one byte at the most efficient batch size."""
        return min(self._get_elapsed_us(operation, size) / size for size in self._costs)
