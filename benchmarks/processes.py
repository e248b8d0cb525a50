"""Resource usage of running processes, read from /proc."""

import os
from collections.abc import Iterable
from pathlib import Path


def get_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Return the user and system time of all threads, including io_uring workers."""
    tick_count = 0
    for process_id in process_ids:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def get_resident_mib(process_ids: Iterable[int]) -> float:
    page_count = sum(
        int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) for process_id in process_ids
    )
    return page_count * os.sysconf("SC_PAGE_SIZE") / (1 << 20)


def get_written_bytes(process_ids: Iterable[int]) -> int:
    """Return the bytes that the processes have written to storage devices."""
    return sum(
        int(Path(f"/proc/{process_id}/io").read_text().partition("write_bytes:")[2].split()[0])
        for process_id in process_ids
    )


def count_descriptors(process_ids: Iterable[int]) -> int:
    return sum(len(os.listdir(f"/proc/{process_id}/fd")) for process_id in process_ids)
