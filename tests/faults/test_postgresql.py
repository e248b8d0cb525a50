"""ext4 and PostgreSQL on exported volumes, through kills, power cuts, sleep cycles and backups."""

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

    def verify_contents(self, committed_count):
        self.run_program("pg_amcheck", "--install-missing", "--heapallindexed", "--parent-check")
        (row_count,) = self.run_query("SELECT count(*) FROM pgbench_history")
        assert int(row_count) >= committed_count > 0
        assert len(self.run_query(BALANCE_QUERY)) == 1
        print(f"row_count={row_count} committed_count={committed_count}")


@contextmanager
def make_mount_directory():
    # Unlike tmp_path, this directory is accessible to the user postgres.
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, "postgres")
        for name in ("mount", "fuse"):
            Path(directory, name).mkdir()
        yield Path(directory)


@pytest.fixture
def database():
    with make_mount_directory() as directory:
        yield Database(directory)


@pytest.fixture
def wal_directory():
    with make_mount_directory() as directory:
        yield directory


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
                database.verify_contents(database.count_committed_transactions())
            run_program("e2fsck", "-f", "-n", device)


@contextmanager
def mount_volumes(uris, directories, should_format=False):
    with ExitStack() as stack:
        for uri, directory in zip(uris, directories, strict=True):
            device = stack.enter_context(attach_device(uri, directory))
            if should_format:
                run_program("mkfs.ext4", "-E", "lazy_itable_init=0", device)
            stack.enter_context(mount_device(device, directory))
            shutil.chown(directory / "mount", "postgres")
        yield


def test_each_backup_has_the_earlier_transactions(start_cluster, database, wal_directory, tmp_path):
    cluster = start_cluster(policy="offload", settings={"node.cache_size": "4M"})
    names = ["data", "wal"]
    directories = [database.directory, wal_directory]
    uris = [cluster.create_volume(name, "512M") for name in names]
    row_counts = [0]

    def count_rows():
        return int(database.run_query("SELECT count(*) FROM pgbench_history")[0])

    def create_backup():
        wait_until(lambda: count_rows() > row_counts[-1], "pgbench commits transactions")
        row_counts.append(count_rows())
        backups = cluster.run_json("backup", "create", *names, "--to", tmp_path)["backups"]
        assert [backup["is_incremental"] for backup in backups] == [len(row_counts) > 2] * 2

    with mount_volumes(uris, directories, should_format=True), ExitStack() as server:
        wal_option = f"--waldir={wal_directory}/mount/wal"
        database.run_program("initdb", "--data-checksums", "--no-sync", wal_option)
        run_program("sync", "--file-system", *(path / "mount" for path in directories))
        server.enter_context(database.run_server())
        database.run_program("pgbench", "--initialize")
        with database.run_transactions() as pgbench:
            create_backup()
            interrupt_processes(cluster, "kill", cluster.get_volume("data")["manager"])
            create_backup()
            cluster.run("volume", "sleep", "wal")
            create_backup()
            cluster.run("volume", "wake", "wal")
            create_backup()
            assert pgbench.poll() is None, "a backup aborted pgbench"
            server.close()

    for number, row_count in enumerate(row_counts[1:], start=1):
        arguments = ["--from", tmp_path, "--number", number]
        uris = [
            cluster.run("backup", "restore", name, f"--name={name}{number}", *arguments).stdout
            for name in names
        ]
        with mount_volumes(map(str.strip, uris), directories), database.run_server():
            database.verify_contents(row_count)
