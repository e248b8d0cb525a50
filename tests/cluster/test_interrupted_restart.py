"""A graceful restart ends with its client."""

import subprocess
import time

from harness.commands import BINARY


def test_interrupted_rolling_restart_resets_no_server(start_cluster):
    settings = {"controller.reset_delay_seconds": 3600, "controller.repair_delay_seconds": 36000}
    cluster = start_cluster(nodes=4, policy="always-on", settings=settings)
    cluster.create_volume("share")
    failed_node = max(cluster.get_volume("share")["homes"])
    cluster.run("node", "power-cut", failed_node)
    process_id = cluster.get_process_id("n01")

    # The restart of n01 waits while the volume is degraded.
    arguments = [BINARY, "node", "rolling-restart", "--dir", cluster.directory]
    with subprocess.Popen(arguments) as command:
        time.sleep(3)
        exit_code = command.poll()
        command.kill()
    assert exit_code is None

    cluster.run("node", "restart", failed_node)
    cluster.wait_for_volume("share", redundancy=2)
    time.sleep(8)
    assert cluster.get_nodes()["n01"]["pid"] == process_id
