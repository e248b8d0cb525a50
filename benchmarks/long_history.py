"""Measures the failover of a manager whose sleeping volume has taken millions of writes."""

import argparse
import signal
import time

from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.commands import run_program
from harness.ports import reserve_ports

RECORD_SIZE = 512
# For each history: the count of trims, the range that they fall into, and further settings.
HISTORIES: dict[str, tuple[int, str, dict[str, object]]] = {
    "superseded": (24_000_000, "256M", {}),
    # The count at which writes stop by default. The higher bound only keeps the homes asleep.
    "live": (7_840_000, "100G", {"manager.max_map_entry_count": 16_000_000}),
}


def get_peak_resident_mib(process_id: int) -> float:
    with open(f"/proc/{process_id}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) / 1024


def measure_failover(history: str) -> list[float]:
    record_count, size, settings = HISTORIES[history]
    settings = {"node.cache_size": "256M", "disk.log_capacity": "42G", **settings}
    with reserve_ports() as port, run_cluster(
        port, settings, nodes=6, disks_per_node=2, disk_profile="passthrough"
    ) as cluster:
        uri = cluster.create_volume("busy", "100G")
        cluster.run("volume", "sleep", "busy")
        load = f"--rw=randtrim --bs={RECORD_SIZE} --iodepth=256 --norandommap --size={size}"
        target = ("--ioengine=nbd", f"--uri={uri}", f"--io_size={record_count * RECORD_SIZE}")
        run_program("fio", "--name=fill", *target, *load.split())
        connection = cluster.connect("busy")
        cluster.send_signal(cluster.get_volume("busy")["manager"], signal.SIGKILL)
        start_time = time.monotonic()
        connection.pread(4096, 0)
        seconds = time.monotonic() - start_time
        manager_id = cluster.get_process_id(cluster.get_volume("busy")["manager"])
        failure_count = cluster.run("events").stdout.count("node_failed")
        return [record_count, seconds, get_peak_resident_mib(manager_id), failure_count]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--histories", nargs="+", choices=HISTORIES, default=list(HISTORIES))
    histories = parser.parse_args().histories
    print_header(["History", "Writes", "Failover, s", "Peak memory, MiB", "Failed nodes"])
    for history in histories:
        print_row([history, *measure_failover(history)])


if __name__ == "__main__":
    main()
