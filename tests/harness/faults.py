"""Fault injection into a cluster of real processes."""

import fcntl
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import BINARY, run_program
from harness.waiting import wait_until

# Longer than controller.failure_timeout_ms and controller.election_timeout_ms.
FAILOVER_SECONDS = 4
MAX_FLIPPED_BIT_COUNT_PER_EXTENT = 16


def list_running_nodes(cluster: Cluster) -> set[str]:
    process_ids = cluster.list_process_ids()
    return {name for name, node in cluster.get_nodes().items() if node["pid"] in process_ids}


def list_process_names(cluster: Cluster, prefix: str) -> list[str]:
    return [path.stem for path in cluster.directory.rglob(f"{prefix}*.pid")]


def get_data_directory(cluster: Cluster, node: str) -> Path:
    return Path(cluster.get_nodes()[node]["data_directory"])


@contextmanager
def pause_processes(cluster: Cluster, *names: str) -> Iterator[None]:
    process_ids = [cluster.get_process_id(name) for name in names]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in cluster.list_process_ids().intersection(process_ids):
            os.kill(process_id, signal.SIGCONT)


@contextmanager
def inject_fault(cluster: Cluster, fault: str, *names: str) -> Iterator[None]:
    """Keep the processes down during the block. fault is kill, pause or power-cut (nodes only)."""
    if fault == "pause":
        with pause_processes(cluster, *names):
            yield
        return
    process_ids = {cluster.get_process_id(name) for name in names}
    end_processes(cluster, process_ids, {"kill": signal.SIGKILL, "power-cut": signal.SIGPWR}[fault])
    yield
    cluster.start()


def interrupt_processes(cluster: Cluster, fault: str, *names: str) -> None:
    """Inject fault for long enough to cause a failover."""
    with inject_fault(cluster, fault, *names):
        time.sleep(FAILOVER_SECONDS)


def end_processes(cluster: Cluster, process_ids: set[int], signal_number: int) -> None:
    """SIGPWR makes a node tear its writes in progress, as `node power-cut` does."""
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)
    wait_until(lambda: not process_ids & cluster.list_process_ids(), "the processes have exited")


def restart_processes(cluster: Cluster, *names: str) -> None:
    """Kill the processes, and start them again. Unlike `cluster up`, it starts no other process."""
    commands = {
        name: Path(f"/proc/{cluster.get_process_id(name)}/cmdline").read_text().split("\0")[:-1]
        for name in names
    }
    for name in names:
        cluster.kill_process(name)
    for name, command in commands.items():
        (pid_path,) = cluster.directory.rglob(f"{name}.pid")
        log_path = cluster.directory / "logs" / f"{name}.log"
        with pid_path.open("w") as pid_file, log_path.open("a") as log_file:
            # The commands find a process by its lock on the PID file.
            process = subprocess.Popen(
                command,
                executable=BINARY,
                stdout=log_file,
                stderr=log_file,
                pass_fds=[pid_file.fileno()],
                preexec_fn=partial(fcntl.lockf, pid_file, fcntl.LOCK_EX),
            )
            pid_file.write(str(process.pid))


def cut_cluster_power(cluster: Cluster) -> None:
    """Cut the power of all nodes at once, and then kill every other process, including etcd."""
    node_process_ids = {node["pid"] for node in cluster.get_nodes().values()}
    end_processes(cluster, cluster.list_process_ids() & node_process_ids, signal.SIGPWR)
    while process_ids := cluster.list_process_ids():
        end_processes(cluster, process_ids, signal.SIGKILL)


def replace_directory(source: Path, destination: Path) -> None:
    """Make destination a sparse copy of source."""
    shutil.rmtree(destination, ignore_errors=True)
    run_program("cp", "--archive", "--sparse=always", source, destination)


def list_data_extents(descriptor: int) -> Iterator[range]:
    end_offset = 0
    with suppress(OSError):  # ENXIO follows the last extent.
        while True:
            offset = os.lseek(descriptor, end_offset, os.SEEK_DATA)
            end_offset = os.lseek(descriptor, offset, os.SEEK_HOLE)
            yield range(offset, end_offset)


def flip_bits(path: Path, generator: random.Random) -> None:
    """Flip random bits in each allocated extent of a sparse file, one for each 64 KiB."""
    with path.open("r+b", buffering=0) as file:
        for extent in list(list_data_extents(file.fileno())):
            bit_count = min(len(extent) // 65536, MAX_FLIPPED_BIT_COUNT_PER_EXTENT)
            for offset in generator.sample(extent, bit_count):
                (byte,) = os.pread(file.fileno(), 1, offset)
                os.pwrite(file.fileno(), bytes([byte ^ (1 << generator.randrange(8))]), offset)


def replace_sectors(directory: Path, contents: bytes, replacement: bytes) -> None:
    """In the home files, replace each sector of contents with that of replacement."""
    sectors = {
        contents[offset : offset + 512]: replacement[offset : offset + 512]
        for offset in range(0, len(contents), 512)
    }
    for path in directory.glob("disk*.homes"):
        with path.open("r+b", buffering=0) as file:
            for extent in list(list_data_extents(file.fileno())):
                for offset in extent[::512]:
                    if sector := sectors.get(os.pread(file.fileno(), 512, offset)):
                        os.pwrite(file.fileno(), sector, offset)


def wait_for_redundancy(cluster: Cluster) -> None:
    wait_until(
        lambda: all(
            volume["redundancy"] >= volume["replicas"] and volume["state"] != "recovering"
            for volume in cluster.get_status()["volumes"]
        ),
        "every volume has all of its copies",
    )
