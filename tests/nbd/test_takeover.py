"""Only one gateway at a time writes to a volume."""

import json
import signal

import nbd
import pytest

from harness.commands import run_spindown

OLD_DATA = b"o" * 512
NEW_DATA = b"n" * 512


def test_first_write_takes_the_volume_over_and_the_loser_disconnects(shared_cluster):
    shared_cluster.create_volume("takeover")
    first = shared_cluster.connect("takeover", 0)
    idle = shared_cluster.connect("takeover", 0)
    first.pwrite(OLD_DATA, 0)
    second = shared_cluster.connect("takeover", 1)
    assert second.pread(512, 0) == OLD_DATA
    first.pwrite(OLD_DATA, 0)

    second.pwrite(NEW_DATA, 0)

    with pytest.raises(nbd.Error):
        first.pwrite(OLD_DATA, 0)
    with pytest.raises(nbd.Error):
        idle.pread(512, 0)
    reconnected = shared_cluster.connect("takeover", 0)
    assert reconnected.pread(512, 0) == NEW_DATA
    reconnected.pwrite(OLD_DATA, 0)


def test_paused_gateway_does_not_replay_an_old_write(shared_cluster):
    shared_cluster.create_volume("paused")
    first = shared_cluster.connect("paused", 0)
    first.pwrite(OLD_DATA, 0)
    shared_cluster.send_signal("gateway1", signal.SIGSTOP)
    try:
        cookie = first.aio_pwrite(OLD_DATA, 0)
        second = shared_cluster.connect("paused", 1)
        second.pwrite(NEW_DATA, 0)
    finally:
        shared_cluster.send_signal("gateway1", signal.SIGCONT)

    with pytest.raises(nbd.Error):
        while not first.aio_command_completed(cookie):
            first.poll(-1)
    assert second.pread(512, 0) == NEW_DATA


@pytest.mark.sanitize
def test_history_is_linearizable_while_clients_move_between_gateways(shared_cluster):
    shared_cluster.create_volume("moving")
    uris = [shared_cluster.get_uri("moving", index) for index in (0, 1)]
    output = run_spindown(
        "stress", *uris, "--overwrite", "--seconds=3", "--move-every=0.2", "--json"
    )
    report = json.loads(output.stdout)

    assert report["violation_count"] == 0
    assert report["write_count"] > report["failed_write_count"] + 16
