"""Prints where the time went, from the output directories of `benchmarks.office_peak`."""

import argparse
import json
import statistics
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path

from benchmarks.latency_limit import draw_read_limits_ms, draw_write_limits_ms
from benchmarks.phases import print_request_profile, subtract_series
from benchmarks.tables import print_header, print_row
from harness.cluster import JsonObject

TARGET_MICROSECONDS = 20_000
DISK_SOURCES = ("home", "home_with_appends", "log", "stopped_disk")
CORE_USES = (
    "node",
    "gateway",
    "client",
    "bmc",
    "etcd",
    "etcd-proxy",
    "controller",
    "idle",
    "steal",
)
SLOWEST_HOST_COUNT = 5


def get_percentile(values: Sequence[float], percentile: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * percentile / 100))]


def get_percentile_ms(histogram: Counter[int], percentile: float) -> float:
    """Return the upper bound of the bucket with the nearest-rank percentile."""
    bounds = sorted(histogram) or [0]
    cumulative_counts = list(accumulate(histogram[bound] for bound in bounds))
    return bounds[bisect_left(cumulative_counts, histogram.total() * percentile / 100)] / 1000


def get_slow_percent(reads: Counter[int]) -> float:
    slow_count = sum(count for bound, count in reads.items() if bound > TARGET_MICROSECONDS)
    return 100 * slow_count / max(reads.total(), 1)


def read_records(directory: Path) -> list[JsonObject]:
    """Omits the last line of a file that is still being written."""
    texts = (path.read_text() for path in directory.glob("*.jsonl"))
    return [json.loads(line) for text in texts for line in text.split("\n")[:-1]]


@dataclass
class Window:
    """The records of some hosts between two seconds of the load."""

    start_second: int
    end_second: int
    intervals: list[JsonObject]
    samples: list[JsonObject]
    scrapes: list[str]

    def merge_histograms(self, name: str) -> Counter[int]:
        histogram: Counter[int] = Counter()
        for interval in self.intervals:
            histogram.update(dict(interval[name]))
        return histogram

    def get_request_rate(self) -> float:
        count = sum(self.merge_histograms(name).total() for name in ("reads", "writes"))
        return count / (self.end_second - self.start_second)

    def get_counter_rate(self, name: str) -> float:
        """Return the increase per second, summed over the hosts."""
        host_count = len({sample["host"] for sample in self.samples})
        total = sum(sample["increases"].get(name, 0) for sample in self.samples)
        return float(host_count * total / sum(sample["seconds"] for sample in self.samples))

    def subtract_series(self, name: str) -> dict[str, float]:
        """Return the increases by the only label. The counters restart with a new leader."""
        totals: dict[str, float] = defaultdict(float)
        for earlier_scrape, scrape in pairwise(self.scrapes):
            has_restarted = sum(subtract_series("reads_total", earlier_scrape, scrape).values()) < 0
            increases = subtract_series(name, "" if has_restarted else earlier_scrape, scrape)
            for (label,), value in increases.items():
                totals[label] += value
        return totals


def select_window(
    records: list[JsonObject], load_at: float, start_second: int, end_second: int
) -> Window:
    def select(key: str, origin: float, end: float) -> list[JsonObject]:
        return [
            record
            for record in records
            if key in record and start_second <= record[key] - origin < end
        ]

    return Window(
        start_second,
        end_second,
        select("start_second", 0, end_second),
        select("start_time", load_at, end_second),
        [record["metrics"] for record in select("second", 0, end_second + 1)],
    )


def summarize_requests(window: Window) -> dict[str, float]:
    reads, writes = window.merge_histograms("reads"), window.merge_histograms("writes")
    return {
        "Requests/s": window.get_request_rate(),
        "Read p50, ms": get_percentile_ms(reads, 50),
        "Read p99": get_percentile_ms(reads, 99),
        "Read p99.9": get_percentile_ms(reads, 99.9),
        "Longest read": get_percentile_ms(reads, 100),
        "Slow reads, %": get_slow_percent(reads),
        "Write p50": get_percentile_ms(writes, 50),
        "Write p99": get_percentile_ms(writes, 99),
        "Longest write": get_percentile_ms(writes, 100),
        "Read p99 from the send": get_percentile_ms(
            window.merge_histograms("read_service_times"), 99
        ),
        "Write p99 from the send": get_percentile_ms(
            window.merge_histograms("write_service_times"), 99
        ),
        "Send delay p99": get_percentile_ms(window.merge_histograms("send_delays"), 99),
        "Failed": sum(interval["failed_count"] for interval in window.intervals),
        "Stale": sum(interval["stale_count"] for interval in window.intervals),
    }


def summarize_limits(window: Window) -> dict[str, float]:
    round_trips_ms = [value for sample in window.samples for value in sample["round_trips_ms"]]
    read_counts = window.subtract_series("reads_total")
    disk_read_count = sum(read_counts.get(source, 0) for source in DISK_SOURCES)
    disk_read_share = disk_read_count / max(sum(read_counts.values()), 1)
    summary = {
        "Round trip p50, ms": get_percentile(round_trips_ms, 50),
        "Round trip p99": get_percentile(round_trips_ms, 99),
        "Reads from a disk, %": 100 * disk_read_share,
    }
    for operation, limits_ms in {
        "Read": draw_read_limits_ms(round_trips_ms, disk_read_share),
        "Write": draw_write_limits_ms(round_trips_ms),
    }.items():
        histogram = window.merge_histograms(f"{operation.lower()}s")
        for percentile in (50, 99):
            limit_ms = get_percentile(limits_ms, percentile)
            summary[f"{operation} p{percentile} limit"] = limit_ms
            summary[f"{operation} p{percentile} ratio"] = (
                get_percentile_ms(histogram, percentile) / limit_ms
            )
    return summary


def summarize_machines(window: Window) -> dict[str, float]:
    summary = {f"Cores: {use}": window.get_counter_rate(use) for use in CORE_USES}
    request_rate = max(window.get_request_rate(), 1)
    product_cores = summary["Cores: node"] + summary["Cores: gateway"]
    return summary | {
        "µs for a request": 1e6 * product_cores / request_rate,
        "Segments for a request": window.get_counter_rate("segments") / request_rate,
        "Controller, MiB": max(
            sample["resident_mib"].get("controller", 0) for sample in window.samples
        ),
    }


def print_summaries(
    windows: Sequence[Window], summarize: Callable[[Window], dict[str, float]]
) -> None:
    summaries = [summarize(window) for window in windows]
    print_header(["Seconds", *summaries[0]])
    for window, summary in zip(windows, summaries):
        print_row([f"{window.start_second}-{window.end_second}", *summary.values()])


def print_control_phases(records: Iterable[JsonObject]) -> None:
    parts_by_phase = defaultdict(list)
    for record in records:
        if "phase" in record:
            parts_by_phase[record["phase"]].append(record)
    print_header(["Phase", "Operations", "Failed", "50%, s", "90%, s", "All, s"])
    for phase, parts in parts_by_phase.items():
        seconds = [value for part in parts for value in part["seconds"]]
        failed_count = sum(part["failed_count"] for part in parts)
        percentiles = (get_percentile(seconds, percentile) for percentile in (50, 90, 100))
        print_row([phase, len(seconds), failed_count, *percentiles])


def print_cluster_states(windows: Sequence[Window]) -> None:
    print_header(["Seconds", "Nodes at the end", "Disks at the end", "Events"])
    for window in filter(lambda window: window.scrapes, windows):
        states = (subtract_series(name, "", window.scrapes[-1]) for name in ("nodes", "disks"))
        counts = [{label: value for (label,), value in series.items()} for series in states]
        cells = (
            ", ".join(f"{count:.0f} {label}" for label, count in cell.items() if count)
            for cell in (*counts, window.subtract_series("events_total"))
        )
        print_row([f"{window.start_second}-{window.end_second}", *cells])


def print_slowest_hosts(windows_by_host: dict[str, Window]) -> None:
    rows = {
        host: {
            "Slow reads, %": get_slow_percent(window.merge_histograms("reads")),
            "Requests/s": window.get_request_rate(),
            **{f"Cores: {use}": window.get_counter_rate(use) for use in ("node", "idle", "steal")},
        }
        for host, window in windows_by_host.items()
        if window.intervals and window.samples
    }
    columns = {title: [row[title] for row in rows.values()] for title in next(iter(rows.values()))}
    print_header(["Client's host", *columns])
    print_row(["Median", *(statistics.median(values) for values in columns.values())])
    for host in sorted(rows, key=lambda host: -rows[host]["Slow reads, %"])[:SLOWEST_HOST_COUNT]:
        print_row([host, *rows[host].values()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="OUTPUT_DIRECTORY")
    parser.add_argument(
        "--bounds",
        type=int,
        nargs="+",
        required=True,
        help="of the rows, in ascending multiples of 30 s; the first row is analysed in detail",
    )
    options = parser.parse_args()

    records_by_host = {
        str(directory): [record | {"host": directory} for record in read_records(directory)]
        for directory in options.directories
    }
    records = [record for host_records in records_by_host.values() for record in host_records]
    (load_at,) = (record["load_at"] for record in records if "load_at" in record)
    windows = [select_window(records, load_at, *bounds) for bounds in pairwise(options.bounds)]
    print_control_phases(records)
    for summarize in (summarize_requests, summarize_limits, summarize_machines):
        print_summaries(windows, summarize)
    print_cluster_states(windows)
    print_request_profile(windows[0].scrapes[0], windows[0].scrapes[-1])
    print_slowest_hosts(
        {
            host: select_window(host_records, load_at, *options.bounds[:2])
            for host, host_records in records_by_host.items()
        }
    )


if __name__ == "__main__":
    main()
