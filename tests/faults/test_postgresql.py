"""ext4 and PostgreSQL on an exported volume, through kills, power cuts and sleep cycles."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.commands import run_program
from harness.faults import cut_cluster_power, interrupt_processes
from harness.waiting import wait_until

POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
CYCLE_COUNT = int(os.environ.get("SPINDOWN_FAULT_CYCLE_COUNT", 1))
BALANCE_QUERY = """
    SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(bbalance) FROM pgbench_branches
    UNION SELECT sum(tbalance) FROM pgbench_tellers UNION SELECT sum(delta) FROM pgbench_history
"""

pytestmark = pytest.mark.skipif(
    not all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control")),
    reason="requires root, FUSE and loop devices",
)


class Database:
    """A PostgreSQL server whose data is in directory/mount. Its socket and logs are outside."""

    def __init__(self, directory):
        self.directory = directory
        self.data_directory = directory / "mount" / "data"

    def make_command(self, program, *arguments):
        user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
        environment = ["env", "-C", self.directory, f"PGHOST={self.directory}", "PGUSER=postgres"]
        environment.append(f"PGDATA={self.data_directory}")
        return [*user, *environment, POSTGRESQL_PROGRAMS / program, *arguments]

    def run_program(self, program, *arguments, exit_code=0):
        return run_program(*self.make_command(program, *arguments), exit_code=exit_code).stdout

    def run_query(self, query):
        return self.run_program("psql", "--tuples-only", "--command", query).split()

    @contextmanager
    def run_server(self):
        options = ["--listen_addresses=", "--shared_buffers=1MB", "-k", self.directory]
        with subprocess.Popen(self.make_command("postgres", *options)) as server:
            try:
                wait_until(lambda: self.is_ready(server), "PostgreSQL accepts connections")
                yield
            finally:
                server.send_signal(signal.SIGQUIT)  # An immediate shutdown, without a checkpoint.

    def is_ready(self, server):
        assert server.poll() is None, "PostgreSQL has exited; its log is in the captured stderr"
        return run_program(*self.make_command("pg_isready"), exit_code=None).returncode == 0

    @contextmanager
    def run_transactions(self):
        """Run pgbench, which must have lost its server by the end of the block."""
        command = self.make_command("pgbench", "--no-vacuum", "--client=4", "--time=600", "--log")
        with subprocess.Popen(command) as process:
            try:
                yield process
                process.wait(timeout=120)
            finally:
                process.kill()

    def count_committed_transactions(self):
        paths = self.directory.glob("pgbench_log.*")
        return sum(len(path.read_text().splitlines()) for path in paths)

    def verify_contents(self):
        self.run_program("pg_amcheck", "--install-missing", "--heapallindexed", "--parent-check")
        (row_count,) = self.run_query("SELECT count(*) FROM pgbench_history")
        assert int(row_count) >= self.count_committed_transactions() > 0
        assert len(self.run_query(BALANCE_QUERY)) == 1
        print(f"row_count={row_count} committed_count={self.count_committed_transactions()}")


@pytest.fixture
def database():
    # Unlike tmp_path, this directory is accessible to the user postgres.
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, "postgres")
        for name in ("mount", "fuse"):
            Path(directory, name).mkdir()
        yield Database(Path(directory))


@contextmanager
def attach_device(uri, directory):
    """Yield a loop device for the volume. No page cache lies between the two."""
    export = directory / "fuse" / "nbd"
    with ExitStack() as stack:
        stack.enter_context(subprocess.Popen(["nbdfuse", export, uri]))
        stack.callback(run_program, "umount", "--lazy", export.parent)
        wait_until(export.exists, "nbdfuse has mounted the volume")
        device = run_program("losetup", "--find", "--show", "--direct-io=on", export).stdout.strip()
        stack.callback(run_program, "losetup", "--detach", device)
        yield device


@contextmanager
def mount_device(device, directory):
    run_program("mount", device, directory / "mount")
    try:
        yield
    finally:
        wait_until(
            lambda: run_program("umount", directory / "mount", exit_code=None).returncode == 0,
            "the file system is unmounted",
        )


def inject_transparent_faults(cluster, pgbench):
    interrupt_processes(cluster, "kill", cluster.get_volume("database")["manager"])
    interrupt_processes(cluster, "power-cut", *cluster.get_volume("database")["loggers"])
    cluster.run("volume", "sleep", "database")
    # A read can end that sleep at once, so the next fault needs one without load.
    pgbench.send_signal(signal.SIGSTOP)
    cluster.wait_for_volume("database", state="sleeping")
    pgbench.send_signal(signal.SIGCONT)
    interrupt_processes(cluster, "power-cut", cluster.get_volume("database")["manager"])
    cluster.run("volume", "wake", "database")
    time.sleep(2)


def test_committed_transactions_survive_faults(start_cluster, database):
    cluster = start_cluster(policy="offload", settings={"node.cache_size": "4M"})
    uri = cluster.create_volume("database", "1G")
    directory = database.directory
    with attach_device(uri, directory) as device:
        run_program("mkfs.ext4", "-E", "lazy_itable_init=0", device)
        with mount_device(device, directory):
            shutil.chown(directory / "mount", "postgres")
            database.run_program("initdb", "--data-checksums", "--no-sync")
            with database.run_server():
                database.run_program("pgbench", "--initialize", "--scale=2")

    for _ in range(CYCLE_COUNT):
        with attach_device(uri, directory) as device, mount_device(device, directory):
            with database.run_server(), database.run_transactions() as pgbench:
                inject_transparent_faults(cluster, pgbench)
                assert pgbench.poll() is None, "a node fault aborted pgbench"
                # The gateway dies too, so the client loses whatever it had not written.
                cut_cluster_power(cluster)
        cluster.start()
        with attach_device(uri, directory) as device:
            with mount_device(device, directory), database.run_server():
                database.verify_contents()
            run_program("e2fsck", "-f", "-n", device)
