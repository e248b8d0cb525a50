"""An emergency that etcd has not stored, and that every controller loses in a restart."""

import subprocess
import time

from harness.commands import BINARY, COMMAND_TIMEOUT_SECONDS
from harness.faults import list_process_names, pause_processes, restart_processes
from harness.waiting import wait_until

# A new leader without a renewal would have booted the servers by then.
BOOT_SECONDS = 20


def test_command_without_a_reply_renews_its_emergency(start_cluster):
    cluster = start_cluster(nodes=4, policy="always-on")
    cluster.create_volume("share")
    node_process_ids = {node["pid"] for node in cluster.get_nodes().values()}
    command = [BINARY, "power", "emergency", "--deadline=12", "--dir", cluster.directory]
    with pause_processes(cluster, *list_process_names(cluster, "etcd")):
        with subprocess.Popen(command) as process:
            wait_until(
                lambda: node_process_ids - cluster.list_process_ids(),
                "a node has exited",
                poll_interval_seconds=0.01,
            )
            restart_processes(cluster, *list_process_names(cluster, "controller"))
            process.wait(COMMAND_TIMEOUT_SECONDS)

    time.sleep(BOOT_SECONDS)
    event_types = [event["type"] for event in cluster.run_json("events")["events"]]
    cluster.run("power", "restore")
    assert "emergency_started" in event_types
    assert {"node_on", "node_reset"}.isdisjoint(event_types)
