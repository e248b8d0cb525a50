"""Merges the intervals.jsonl files of the clients of `benchmarks.office_peak`."""

import argparse
import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

from benchmarks.tables import print_header, print_row
from harness.cluster import JsonObject

TARGET_MICROSECONDS = 20_000
MAX_SECONDS = 24 * 3600


def get_percentile_ms(histogram: Counter[int], percentile: float) -> float:
    """Return the upper bound of the bucket with the nearest-rank percentile."""
    bounds = sorted(histogram) or [0]
    cumulative_counts = list(accumulate(histogram[bound] for bound in bounds))
    return bounds[bisect_left(cumulative_counts, histogram.total() * percentile / 100)] / 1000


class Phase:
    """The requests that were scheduled in one time range."""

    def __init__(self) -> None:
        self._histograms: dict[str, Counter[int]] = defaultdict(Counter)
        self._error_counts: Counter[str] = Counter()

    def add_interval(self, interval: JsonObject) -> None:
        for name in ("reads", "writes", "send_delays"):
            self._histograms[name].update(dict(interval[name]))
        self._error_counts.update(
            {name: interval[name] for name in ("failed_count", "stale_count")}
        )

    def build_summary(self, seconds: int) -> dict[str, float]:
        reads, writes = self._histograms["reads"], self._histograms["writes"]
        slow_count = sum(count for bound, count in reads.items() if bound > TARGET_MICROSECONDS)
        return {
            "Requests/s": (reads.total() + writes.total()) / seconds,
            "Read p50, ms": get_percentile_ms(reads, 50),
            "Read p99": get_percentile_ms(reads, 99),
            "Read p99.9": get_percentile_ms(reads, 99.9),
            "Longest read": get_percentile_ms(reads, 100),
            "Slow reads, %": 100 * slow_count / max(reads.total(), 1),
            "Write p50": get_percentile_ms(writes, 50),
            "Write p99": get_percentile_ms(writes, 99),
            "Longest write": get_percentile_ms(writes, 100),
            "Send delay p99": get_percentile_ms(self._histograms["send_delays"], 99),
            "Failed": self._error_counts["failed_count"],
            "Stale": self._error_counts["stale_count"],
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", metavar="FILE")
    parser.add_argument(
        "--bounds",
        type=int,
        nargs="+",
        default=range(0, MAX_SECONDS, 60),
        help="of the rows, in ascending multiples of 10 s (default: every minute)",
    )
    options = parser.parse_args()

    phases: dict[int, Phase] = defaultdict(Phase)
    for path in options.paths:
        for interval in map(json.loads, path.read_text().splitlines()):
            index = bisect_right(options.bounds, interval["start_second"]) - 1
            phases[index].add_interval(interval)
    print_header(["Seconds", *Phase().build_summary(1)])
    for index, (start, end) in enumerate(pairwise(options.bounds)):
        if index in phases:
            print_row([f"{start}-{end}", *phases[index].build_summary(end - start).values()])


if __name__ == "__main__":
    main()
