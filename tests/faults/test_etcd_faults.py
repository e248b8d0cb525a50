"""An etcd member that returns with old or corrupt data must not undo a committed write."""

import base64
import json
import re
import shutil
import struct
import subprocess
import urllib.request
from contextlib import suppress
from pathlib import Path

import pytest

from harness.commands import BINARY
from harness.faults import replace_directory
from harness.ports import reserve_ports
from harness.waiting import wait_until

KEY = base64.b64encode(b"key").decode()
PAGE_SIZE = 4096


class Member:
    def __init__(self, directory, address, member_addresses):
        self.directory = directory
        self.address = address
        self.member_addresses = member_addresses
        self.log_path = directory.with_suffix(".log")
        self.database_path = directory / "member/snap/db"
        self.process = None

    def start(self, *arguments):
        options = [f"--dir={self.directory}", f"--listen={self.address}"]
        options.append("--members=" + ",".join(self.member_addresses))
        with self.log_path.open("w") as log:
            command = [BINARY, "daemon", "etcd", *options, *arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def save_directory(self):
        self.kill()
        replace_directory(self.directory, self.directory.with_suffix(".old"))

    def roll_back_directory(self):
        self.kill()
        replace_directory(self.directory.with_suffix(".old"), self.directory)

    def call_method(self, method, **fields):
        """Return None if the member does not serve."""
        url = f"http://{self.address}/v3/kv/{method}"
        body = json.dumps({"key": KEY, **fields}).encode()
        with suppress(OSError), urllib.request.urlopen(url, body, timeout=2) as response:
            return json.load(response)
        return None

    def write_value(self, value):
        encoded = base64.b64encode(value).decode()
        wait_until(lambda: self.call_method("put", value=encoded), f"{self.address} commits")

    def read_value(self):
        response = wait_until(lambda: self.call_method("range"), f"{self.address} serves")
        return base64.b64decode(response["kvs"][0]["value"])

    def find_page(self, value):
        """Return the offset and the contents of the database page with value."""
        self.commit_database()
        contents = self.database_path.read_bytes()
        offset = contents.index(value) // PAGE_SIZE * PAGE_SIZE
        return offset, contents[offset : offset + PAGE_SIZE]

    def commit_database(self):
        """Return once the database file holds every applied write; a hash request forces that."""
        url = f"http://{self.address}/v3/maintenance/hash"
        urllib.request.urlopen(url, b"{}", timeout=30).close()

    def lose_page_write(self, value):
        """Commit value, kill the member, and revert the page with value to its previous records."""
        previous_value = b"old" * 400  # Moves the records to a page of their own.
        self.write_value(previous_value)
        _, previous_page = self.find_page(previous_value)
        self.write_value(value)
        offset, _ = self.find_page(value)
        self.kill()
        with self.database_path.open("r+b") as database:
            database.seek(offset + 8)  # After the page ID.
            database.write(previous_page[8:])


@pytest.fixture
def members(tmp_path):
    """Three running members that have stored the value b"old"."""
    with reserve_ports() as port:
        addresses = [f"127.0.0.1:{port + 2 * index}" for index in range(3)]
        started = [
            Member(tmp_path / f"etcd{index}", addresses[index], addresses) for index in range(3)
        ]
        for member in started:
            member.start("--bootstrap")
        try:
            started[0].write_value(b"old")
            assert [member.read_value() for member in started] == [b"old"] * 3
            yield started
        finally:
            for member in started:
                member.kill()
                print(member.log_path.read_text()[-3000:])


def test_rolled_back_and_lagging_members_form_no_quorum(members):
    rolled_back, lagging, current = members
    rolled_back.save_directory()
    rolled_back.start()
    assert rolled_back.read_value() == b"old"
    lagging.kill()
    current.write_value(b"new")
    current.kill()
    rolled_back.roll_back_directory()

    rolled_back.start()
    lagging.start()
    wait_until(
        lambda: lagging.call_method("range")
        or "--destroyed-member" in lagging.log_path.read_text(),
        "the lagging member serves, or reports that it waits",
    )
    assert lagging.call_method("range") is None

    current.start()
    assert [member.read_value() for member in members] == [b"new"] * 3


@pytest.mark.parametrize("has_new_id", [False, True])
def test_rolled_back_member_catches_up_beside_a_quorum(members, has_new_id):
    rolled_back, second, third = members
    rolled_back.save_directory()
    if has_new_id:
        shutil.rmtree(rolled_back.directory)
    rolled_back.start()
    rolled_back.write_value(b"new")
    rolled_back.roll_back_directory()

    rolled_back.start()
    assert rolled_back.read_value() == b"new"
    second.kill()
    assert third.read_value() == b"new"


@pytest.mark.parametrize("file_pattern", ["snap/db", "wal/*.wal"])
def test_member_with_a_corrupt_key_is_replaced(start_cluster, file_pattern):
    cluster = start_cluster(nodes=2)
    cluster.create_volume("share")
    (path,) = (cluster.directory / "etcd/etcd1/member").glob(file_pattern)
    wait_until(lambda: b"/epochs/" in path.read_bytes(), f"etcd1 has written {path}")
    cluster.stop()
    path.write_bytes(path.read_bytes().replace(b"/epochs/", b"/epochr/"))

    cluster.start()
    logs = cluster.read_logs()
    assert [name for name, log in logs.items() if "replacing the member" in log] == ["etcd1"]
    assert cluster.connect("share").pread(512, 0) == bytes(512)


def test_member_with_a_lower_element_count_is_replaced(members):
    damaged = members[0]
    path = damaged.directory / "member/snap/db"
    damaged.write_value(b"new" * 400)  # Moves the records to a page of their own.
    wait_until(lambda: b"newnew" in path.read_bytes(), f"the member has written {path}")
    damaged.kill()
    contents = bytearray(path.read_bytes())
    count_offset = contents.index(b"newnew") // 4096 * 4096 + 10
    (element_count,) = struct.unpack_from("<H", contents, count_offset)
    struct.pack_into("<H", contents, count_offset, element_count - 1)
    path.write_bytes(contents)

    damaged.start()
    assert damaged.read_value() == b"new" * 400


def test_member_whose_database_predates_its_snapshot_is_replaced(members):
    damaged = members[0]
    while not all(any(member.directory.rglob("*.snap")) for member in members):
        damaged.write_value(b"old")
    damaged.write_value(b"new")
    for member in members:
        member.kill()
    (damaged.directory / "member/snap/db").unlink()

    for member in members:
        member.start()
    assert [member.read_value() for member in members] == [b"new"] * 3


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_member_with_a_lost_page_write_is_replaced_before_it_serves(members, is_cold_start):
    *intact_members, damaged = members
    damaged.lose_page_write(b"newest")
    if is_cold_start:
        for member in intact_members:
            member.kill()
        for member in intact_members:
            member.start()

    damaged.start()
    assert damaged.read_value() == b"newest"
    assert "is damaged; it differs from that of" in damaged.log_path.read_text()
    for member in intact_members:
        assert member.read_value() == b"newest"
        assert "replacing the member" not in member.log_path.read_text()


def test_equal_hashes_verify_intact_members_without_reading_every_key(members):
    for member in members:
        member.kill()
    for member in members:
        member.start()
    assert [member.read_value() for member in members] == [b"old"] * 3
    for member in members:
        assert "comparing every key" not in member.log_path.read_text()


def test_two_members_with_different_databases_serve_only_after_the_third_returns(members):
    damaged, intact, absent = members
    damaged.lose_page_write(b"newest")
    intact.kill()
    absent.kill()
    for member in (damaged, intact):
        member.start(f"--destroyed-member={absent.address}")
    wait_until(
        lambda: damaged.call_method("range") or "it differs" in damaged.log_path.read_text(),
        "the damaged member serves, or reports the difference",
    )
    assert [member.call_method("range") for member in members] == [None] * 3

    absent.start()
    assert [member.read_value() for member in members] == [b"newest"] * 3


def test_last_independent_database_serves_beside_an_empty_and_a_lagging_member(members):
    erased, lagging, intact = members
    lagging.kill()
    while not any(intact.directory.rglob("*.snap")):
        intact.write_value(b"old")
    intact.write_value(b"new")
    intact.kill()
    erased.kill()
    shutil.rmtree(erased.directory)

    for member in members:
        member.start()
    assert [member.read_value() for member in members] == [b"new"] * 3


def test_growing_database_stays_locked_in_memory(members):
    member = members[0]
    member.write_value(bytes(512 * 1024))
    member.commit_database()

    def get_locked_size():
        for path in Path("/proc").glob("[0-9]*/status"):
            with suppress(OSError):
                status = path.read_text()
                if f"PPid:\t{member.process.pid}\n" in status:
                    return int(re.search(r"VmLck:\s*(\d+)", status)[1]) * 1024
        return 0

    wait_until(
        lambda: get_locked_size() >= member.database_path.stat().st_size, "the database is locked"
    )


@pytest.mark.parametrize("rolled_back_count", [1, 2])
def test_last_commit_survives_a_cold_start_while_one_member_has_it(members, rolled_back_count):
    rolled_back_members = members[-rolled_back_count:]
    for member in rolled_back_members:
        member.save_directory()
        member.start()
        assert member.read_value() == b"old"
    members[0].write_value(b"new")
    assert [member.read_value() for member in members] == [b"new"] * 3
    for member in members:
        member.kill()
    for member in rolled_back_members:
        member.roll_back_directory()

    for member in reversed(members):
        member.start()
    assert [member.read_value() for member in reversed(members)] == [b"new"] * 3


def test_two_members_restart_once_the_third_is_declared_destroyed(members):
    for member in members:
        member.kill()
    *survivors, destroyed = members
    for member in survivors:
        member.start(f"--destroyed-member={destroyed.address}")
    assert survivors[0].read_value() == b"old"


def test_replaced_member_ignores_a_repeated_bootstrap_option(members):
    member = members[0]
    member.kill()
    (member.directory / "member/snap/db").write_bytes(b"?" * 16384)

    member.start("--bootstrap")
    assert member.read_value() == b"old"


def test_member_moves_to_a_new_address_only_with_destroyed_member(members, tmp_path):
    old_address = members[2].address
    members[2].kill()
    with reserve_ports() as port:
        addresses = [members[0].address, members[1].address, f"127.0.0.1:{port}"]
        members[2] = Member(tmp_path / "replacement", addresses[2], addresses)
        members[2].start()
        assert members[2].process.wait() == 2
        assert "--destroyed-member" in members[2].log_path.read_text()
        members[0].write_value(b"two of three members are a quorum")

        members[2].start(f"--destroyed-member={old_address}")
        members[2].write_value(b"moved")
        members[0].kill()
        members[1].write_value(b"new")
        assert members[2].read_value() == b"new"
