"""Commands whose controller stops answering while they wait for it."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.waiting import wait_until


@pytest.mark.parametrize(
    "arguments, event_type",
    [(("shed", "30%"), "cap_set"), (("emergency", "--deadline=100"), "emergency_started")],
)
def test_power_command_continues_at_the_next_leader(start_cluster, arguments, event_type):
    cluster = start_cluster(nodes=4, time_scale=1, disk_profile="passthrough")

    def find_leader_name():
        logs = cluster.read_logs()
        return next((name for name, log in logs.items() if event_type in log), None)

    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run, "power", *arguments)
        leader_name = wait_until(find_leader_name, f"a controller logs {event_type}")
        cluster.send_signal(leader_name, signal.SIGSTOP)
        try:
            assert command.result(timeout=120).returncode == 0
        finally:
            cluster.send_signal(leader_name, signal.SIGCONT)
    assert cluster.get_status()["power"]["powered_machines"] <= 2
