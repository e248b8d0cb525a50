"""The first write of a client that has closed its previous connection."""

import signal

import nbd
import pytest

from harness.waiting import wait_until

OLD_DATA = b"o" * 512
NEW_DATA = b"n" * 512


@pytest.mark.xfail(
    strict=True,
    raises=nbd.Error,
    reason="an abandoned write counts as a resend: journal/bugs/open/reconnected-client-closed.md",
)
def test_first_write_succeeds_after_a_delayed_write_of_the_closed_connection(shared_cluster):
    shared_cluster.create_volume("reconnected")
    older = shared_cluster.connect("reconnected", 0)
    older.pwrite(OLD_DATA, 0)
    shared_cluster.send_signal("gateway1", signal.SIGSTOP)
    try:
        older.aio_pwrite(NEW_DATA, 0)
        del older  # Closes the socket.
        newer = shared_cluster.connect("reconnected", 1)
    finally:
        shared_cluster.send_signal("gateway1", signal.SIGCONT)
    wait_until(lambda: newer.pread(512, 0) == NEW_DATA, "the delayed write")

    newer.pwrite(NEW_DATA, 0)
