"""A node that is short of CPU time, under recorded load."""

import os
import signal
import threading
import time
from contextlib import contextmanager

from harness.load import run_checked_load
from harness.waiting import wait_until

# Far above the scheduling delays of a loaded host, and below every failure timeout.
PAUSE_SECONDS = 0.3
RUN_SECONDS = 0.03


@contextmanager
def throttle_process(process_id):
    should_stop = threading.Event()

    def alternate_signals():
        while not should_stop.wait(RUN_SECONDS):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            os.kill(process_id, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        should_stop.set()
        thread.join()


def test_slow_node_is_reported_and_loses_its_managers_and_logs(start_cluster):
    # With 25%, a node that the host delays cannot take the only share of the bound.
    settings = {"controller.max_slow_percent": 25}
    cluster = start_cluster(nodes=6, time_scale=1, policy="always-on", settings=settings)
    uris = [cluster.create_volume(f"v{index}") for index in range(3)]

    def list_duties(node):
        volumes = cluster.get_status()["volumes"]
        return [
            volume["name"] for volume in volumes if node in [volume["manager"], *volume["loggers"]]
        ]

    with run_checked_load(*uris, rate=100):
        node = cluster.get_volume("v0")["manager"]
        with throttle_process(cluster.get_process_id(node)):
            wait_until(lambda: cluster.get_nodes()[node]["is_slow"], f"{node} is slow")
            wait_until(lambda: not list_duties(node), f"{node} has no manager and no log")
            assert f"{node} is slower than its peers" in cluster.run("status").stdout
            assert cluster.get_nodes()[node]["power_state"] == "on"
