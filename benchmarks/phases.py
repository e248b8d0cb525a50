"""Prints the request phases and read sources between two scrapes of /metrics."""

import math
import re
from collections import defaultdict

from benchmarks.tables import print_header, print_row

Series = dict[tuple[str, ...], float]


def subtract_series(name: str, earlier_metrics: str, metrics: str) -> Series:
    """Return the increase of each series of `name`, by its label values."""
    increases: Series = defaultdict(float)
    for sign, text in ((1, metrics), (-1, earlier_metrics)):
        for labels, value in re.findall(rf"^spindown_{name}{{(.*)}} (\S+)$", text, re.M):
            increases[tuple(re.findall(r'"(.*?)"', labels))] += sign * float(value)
    return increases


def interpolate_percentile(buckets: list[tuple[float, float]], percentile: float) -> float:
    """`buckets` has ascending upper bounds with their cumulative counts, and ends at infinity."""
    rank = buckets[-1][1] * percentile / 100
    lower_bound = lower_count = 0.0
    for bound, count in buckets:
        if count >= rank and math.isfinite(bound):
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (
                count - lower_count
            )
        lower_bound, lower_count = bound, count
    return math.inf


def print_request_profile(earlier_metrics: str, metrics: str) -> None:
    counts, sums, bucket_counts = (
        subtract_series(f"request_phase_seconds_{suffix}", earlier_metrics, metrics)
        for suffix in ("count", "sum", "bucket")
    )
    print_header(["Operation", "Phase", "Samples", "Mean, ms", "p50, ms", "p99, ms"])
    for labels, count in counts.items():
        if count <= 0:
            continue
        buckets = sorted(
            (float(key[-1]), value) for key, value in bucket_counts.items() if key[:-1] == labels
        )
        percentiles = (1000 * interpolate_percentile(buckets, rank) for rank in (50, 99))
        print_row([*labels, int(count), 1000 * sums[labels] / count, *percentiles])
    print_header(["Source", "Reads", "Slow reads"])
    slow_counts = subtract_series("slow_reads_total", earlier_metrics, metrics)
    for labels, count in subtract_series("reads_total", earlier_metrics, metrics).items():
        print_row([*labels, int(count), int(slow_counts[labels])])
