"""A leader whose event loop stalls, while its process keeps running."""

import ctypes
import os
import time
from contextlib import contextmanager

import pytest

from harness.api import get_leader_process_name
from harness.waiting import wait_until

PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH = 0x4206, 0x4207, 17
WAIT_FOR_ALL_CHILDREN = 0x40000000
ELECTION_TIMEOUT_SECONDS = 4


@contextmanager
def stop_main_thread(process_id):
    def call_ptrace(request):
        assert ctypes.CDLL(None).ptrace(request, process_id, None, None) == 0

    call_ptrace(PTRACE_SEIZE)
    call_ptrace(PTRACE_INTERRUPT)
    os.waitpid(process_id, WAIT_FOR_ALL_CHILDREN)
    try:
        yield
    finally:
        call_ptrace(PTRACE_DETACH)


@pytest.mark.skipif(os.geteuid() != 0, reason="ptrace of a detached process needs root")
def test_stall_causes_no_election_and_a_hang_does(start_cluster):
    cluster = start_cluster(
        nodes=3,
        time_scale=1,
        disk_profile="passthrough",
        settings={"controller.election_timeout_ms": 1000 * ELECTION_TIMEOUT_SECONDS},
    )

    def count_elections():
        return sum(log.count("leader_elected") for log in cluster.read_logs().values())

    wait_until(lambda: cluster.get_status()["standby_urls"], "the leader knows its standby")
    time.sleep(ELECTION_TIMEOUT_SECONDS / 4)  # The renewal thread learns of the term by polling.
    leader_name = get_leader_process_name(cluster)
    election_count = count_elections()
    with stop_main_thread(cluster.get_process_id(leader_name)):
        time.sleep(2 * ELECTION_TIMEOUT_SECONDS)

    wait_until(lambda: "has stalled" in "".join(cluster.read_logs().values()), "it logs the stall")
    assert get_leader_process_name(cluster) == leader_name
    assert count_elections() == election_count

    with stop_main_thread(cluster.get_process_id(leader_name)):
        wait_until(lambda: count_elections() > election_count, "the standby takes over")
