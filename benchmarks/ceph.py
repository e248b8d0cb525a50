"""A Ceph cluster on loopback, for comparison: one monitor and BlueStore OSDs on sparse files."""

import configparser
import json
import os
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.commands import run_program
from harness.waiting import wait_until

OSD_CAPACITY_BYTES = 16 << 30
PLACEMENT_GROUP_COUNT = 64


def write_configuration(directory: Path, monitor_port: int) -> Path:
    configuration = configparser.ConfigParser()
    configuration["global"] = {
        "fsid": str(uuid.uuid4()),
        "mon_host": f"v2:127.0.0.1:{monitor_port}",
        "ms_bind_msgr1": "false",
        **{f"auth_{scope}_required": "none" for scope in ("client", "cluster", "service")},
        **{key: f"{directory}/$name" for key in ("mon_data", "osd_data")},
        **{key: str(directory) for key in ("crash_dir", "run_dir")},
        "log_file": f"{directory}/$name.log",
        "mon_cluster_log_to_file": "false",
        "osd_crush_chooseleaf_type": "0",
        # As in spindown, a write is acknowledged once two copies are durable.
        "osd_pool_default_size": "2",
        "osd_pool_default_min_size": "2",
        "rbd_cache": "false",
    }
    configuration["mon"] = {"public_addr": configuration["global"]["mon_host"]}
    configuration["osd"] = {
        "public_addr": "127.0.0.1",
        "cluster_addr": "127.0.0.1",
        "bluestore_block_size": str(OSD_CAPACITY_BYTES),
        "bluestore_debug_enforce_settings": "ssd",
        "osd_numa_auto_affinity": "false",
    }
    path = directory / "ceph.conf"
    with path.open("w") as file:
        configuration.write(file)
    return path


@contextmanager
def run_daemon(program: str, daemon_id: str, *mkfs_arguments: object) -> Iterator[int]:
    """Format the daemon's store, run the daemon, and yield its process ID."""
    run_program(program, "--id", daemon_id, "--mkfs", *mkfs_arguments)
    command = [program, "--id", daemon_id, "--foreground"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT) as process:
        try:
            yield process.pid
        finally:
            process.kill()


@contextmanager
def run_ceph(directory: Path, monitor_port: int, osd_count: int) -> Iterator[list[int]]:
    """Run a cluster with the pool "rbd", point CEPH_CONF at it, and yield its process IDs."""
    os.environ["CEPH_CONF"] = str(write_configuration(directory, monitor_port))
    with ExitStack() as daemons:
        process_ids = [daemons.enter_context(run_daemon("ceph-mon", "a"))]
        for _ in range(osd_count):
            osd_uuid = uuid.uuid4()
            osd_id = run_program("ceph", "osd", "new", osd_uuid).stdout.strip()
            (directory / f"osd.{osd_id}").mkdir()
            osd = run_daemon("ceph-osd", osd_id, "--osd-uuid", osd_uuid)
            process_ids.append(daemons.enter_context(osd))
        wait_until(lambda: count_running_osds() == osd_count, "all OSDs are up")
        run_program("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        run_program("rbd", "pool", "init", "rbd")
        yield process_ids


def count_running_osds() -> int:
    return int(json.loads(run_program("ceph", "osd", "stat", "-f", "json").stdout)["num_up_osds"])
