"""Samples one host's CPU time by role, its TCP counters, and its round trips to a peer."""

import json
import os
import shutil
import socket
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from benchmarks.processes import get_cpu_seconds, get_resident_mib

SAMPLE_SECONDS = 10
PROBE_INTERVAL_SECONDS = 0.05
PROBE_TIMEOUT_SECONDS = 1
MAX_PROBE_SIZE = 64
CLIENT_PROGRAM = "office_load"
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def serve_echo(address: tuple[str, int]) -> NoReturn:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            server.sendto(*server.recvfrom(MAX_PROBE_SIZE))


def measure_round_trips_ms(peer_address: tuple[str, int]) -> list[float]:
    """Probe for SAMPLE_SECONDS. A lost probe yields no value."""
    round_trips_ms = []
    end_time = time.monotonic() + SAMPLE_SECONDS
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(PROBE_TIMEOUT_SECONDS)
        while (send_time := time.monotonic()) < end_time:
            probe = repr(send_time).encode()
            with suppress(OSError):
                client.sendto(probe, peer_address)
                while client.recv(MAX_PROBE_SIZE) != probe:
                    pass
                round_trips_ms.append(round(1000 * (time.monotonic() - send_time), 2))
            time.sleep(PROBE_INTERVAL_SECONDS)
    return round_trips_ms


def list_roles() -> dict[int, str]:
    """Return the role of each daemon and client on this host, by process ID."""
    roles = {}
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            program, *arguments = Path("/proc", entry, "cmdline").read_text().split("\0")
            if arguments[:1] == ["daemon"]:
                roles[int(entry)] = arguments[1]
            elif role := {CLIENT_PROGRAM: "client", "etcd": "etcd"}.get(Path(program).name):
                roles[int(entry)] = role
    return roles


def read_counters() -> dict[str, float]:
    """Return the seconds of each CPU state, and the sent TCP segments, since the boot."""
    tick_counts = map(int, Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)])
    counters = {
        state: count / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, tick_counts)
    }
    names, values = (
        line.split()
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    return counters | {"segments": int(values[names.index("OutSegs")])}


def sample_host(
    address: str, peer_address: str, port: int, data_directory: Path, output_path: Path
) -> NoReturn:
    """Append one line of JSON with the increases in each SAMPLE_SECONDS."""
    threading.Thread(target=serve_echo, args=[(address, port)], daemon=True).start()
    cpu_seconds_by_process: dict[int, float] = {}
    counters = read_counters()
    with open(output_path, "a", buffering=1) as output:
        while True:
            start_time = time.time()
            round_trips_ms = measure_round_trips_ms((peer_address, port))
            earlier_counters, counters = counters, read_counters()
            increases: Counter[str] = Counter()
            resident_mib: Counter[str] = Counter()
            for process_id, role in list_roles().items():
                with suppress(OSError):
                    cpu_seconds = get_cpu_seconds([process_id])
                    increase = cpu_seconds - cpu_seconds_by_process.get(process_id, 0)
                    increases.update({role: increase})
                    cpu_seconds_by_process[process_id] = cpu_seconds
                    resident_mib[role] += round(get_resident_mib([process_id]))
            increases.update({name: counters[name] - earlier_counters[name] for name in counters})
            sample = {
                "start_time": start_time,
                "seconds": time.time() - start_time,
                "increases": {name: round(value, 2) for name, value in increases.items()},
                "resident_mib": resident_mib,
                "data_mib": shutil.disk_usage(data_directory).used >> 20,
                "round_trips_ms": round_trips_ms,
            }
            print(json.dumps(sample), file=output)
