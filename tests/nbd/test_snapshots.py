"""Snapshots, changed blocks, reverts, clones and backups, with standard clients."""

import json
import random
import subprocess

import nbd
import pytest

from harness.cluster import KIB, MIB
from harness.commands import BINARY, run_program
from harness.exports import read_export, write_bytes
from harness.waiting import wait_until

UNIT_SIZE = 64 * KIB
SIZE = 8 * MIB


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def create_filled_volume(cluster, name):
    """Return the contents of the new volume, whose second half is unallocated."""
    cluster.create_volume(name, SIZE)
    write_bytes(cluster, name, random.Random(name).randbytes(SIZE // 2))
    return read_export(cluster, name)


def test_snapshot_is_constant_and_read_only(cluster):
    contents = create_filled_volume(cluster, "constant")
    uri = cluster.run("snapshot", "create", "constant@monday").stdout.strip()
    assert cluster.get_volume("constant")["snapshot_bytes"] == 0
    write_bytes(cluster, "constant", b"x" * 512, UNIT_SIZE)
    cluster.wait_for_volume("constant", used_bytes=SIZE // 2, snapshot_bytes=UNIT_SIZE)
    assert read_export(cluster, "constant@monday") == contents

    run_program("nbdinfo", "--is", "read-only", uri)
    connection = cluster.connect("constant@monday")
    connection.set_strict_mode(0)
    with pytest.raises(nbd.Error, match="not permitted"):
        connection.pwrite(b"x" * 512, 0)
    assert uri in cluster.run("snapshot", "list", "constant").stdout
    assert "1 snapshot" in cluster.run("volume", "delete", "constant", exit_code=1).stderr

    cluster.run("snapshot", "delete", "constant@monday")
    with pytest.raises(nbd.Error, match="Input/output"):
        connection.pread(512, 0)
    assert cluster.get_volume("constant")["snapshot_bytes"] == 0


def test_standard_clients_read_the_changed_blocks(cluster):
    create_filled_volume(cluster, "changed")
    cluster.run("snapshot", "create", "changed@old")
    write_bytes(cluster, "changed", b"x" * 1024, 3 * UNIT_SIZE - 512)
    cluster.run("snapshot", "create", "changed@deleted")
    cluster.connect("changed").trim(512, MIB)
    uri = cluster.run("snapshot", "create", "changed@new").stdout.strip()
    cluster.run("snapshot", "delete", "changed@deleted")
    write_bytes(cluster, "changed", b"x" * 512)
    expected = [(2 * UNIT_SIZE, 2 * UNIT_SIZE), (MIB, UNIT_SIZE)]

    context = "qemu:dirty-bitmap:old"
    (export,) = json.loads(run_program("nbdinfo", "--json", uri).stdout)["exports"]
    assert sorted(export["contexts"]) == ["base:allocation", context]
    extents = json.loads(run_program("nbdinfo", "--json", f"--map={context}", uri).stdout)
    assert [(item["offset"], item["length"]) for item in extents if item["type"]] == expected
    image = f"driver=nbd,host=127.0.0.1,port={cluster.base_port},export=changed@new"
    arguments = ["--output=json", "--image-opts", f"{image},x-dirty-bitmap={context}"]
    extents = json.loads(run_program("qemu-img", "map", *arguments).stdout)
    assert [(item["start"], item["length"]) for item in extents if not item["data"]] == expected


def test_revert_needs_an_unused_volume_and_keeps_newer_snapshots(cluster):
    contents = create_filled_volume(cluster, "reverted")
    cluster.run("snapshot", "create", "reverted@old")
    connection = cluster.connect("reverted")
    connection.pwrite(b"x" * SIZE, 0)
    cluster.run("snapshot", "create", "reverted@new")
    assert "in use" in cluster.run("snapshot", "revert", "reverted@old", exit_code=1).stderr
    connection.shutdown()
    cluster.run("snapshot", "revert", "reverted@old")
    assert read_export(cluster, "reverted") == contents
    assert read_export(cluster, "reverted@new") == b"x" * SIZE


def test_clone_outlives_its_origin(cluster):
    contents = create_filled_volume(cluster, "origin")
    cluster.run("snapshot", "create", "origin@base")
    uri = cluster.run("volume", "clone", "origin@base", "clone").stdout.strip()
    run_program("qemu-io", "--format=raw", "--cmd=write -P 7 0 512", uri)
    cluster.wait_for_volume("clone", uncopied_clone_bytes=0)
    assert read_export(cluster, "origin") == contents
    cluster.run("volume", "delete", "origin", "--force")
    assert read_export(cluster, "clone") == b"\7" * 512 + contents[512:]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["create", "plain"], "expected VOLUME@NAME"),
        (["create", "missing@one"], "does not exist"),
        (["create", "a@one", "a@two"], "twice"),
        (["create", "a@b@c"], "invalid snapshot name"),
        (["revert", "missing@one"], "does not exist"),
    ],
)
def test_invalid_command_is_explained(cluster, arguments, message):
    result = cluster.run("snapshot", *arguments, exit_code=None)
    assert result.returncode != 0 and message in result.stderr


def test_each_backup_of_a_chain_can_be_restored(cluster, tmp_path):
    def create_backup(*arguments):
        contents.append(read_export(cluster, "chain"))
        result = cluster.run_json("backup", "create", "chain", "--to", tmp_path, *arguments)
        return result["backups"][0]["copied_bytes"]

    contents = []
    create_filled_volume(cluster, "chain")
    assert create_backup() == SIZE // 2
    cluster.run("volume", "resize", "chain", "--size", 2 * SIZE)
    write_bytes(cluster, "chain", b"x" * 512, SIZE)
    cluster.connect("chain").zero(UNIT_SIZE, 0)
    assert create_backup() == 2 * UNIT_SIZE
    assert create_backup() == 0
    assert create_backup("--full") == SIZE
    assert len(cluster.run_json("snapshot", "list", "chain")["snapshots"]) == 1

    restore = ["backup", "restore", "chain", "--from", tmp_path]
    assert "already exists" in cluster.run(*restore, exit_code=1).stderr
    for number, expected in enumerate(contents, start=1):
        cluster.run(*restore, f"--number={number}", f"--name=chain{number}")
        assert read_export(cluster, f"chain{number}") == expected


def test_interrupted_backup_resumes_with_its_snapshot(cluster, tmp_path):
    cluster.create_volume("resumed", "4G")
    offsets = range(0, 4096 * MIB, 256 * MIB)
    for offset in offsets:
        write_bytes(cluster, "resumed", b"a" * SIZE, offset)
    create = ["backup", "create", "resumed", "--to", tmp_path, "--jobs=1"]
    progress_path = tmp_path / "resumed" / "partial.progress"
    with subprocess.Popen([BINARY, *create, "--dir", cluster.directory]) as process:
        while not (progress_path.exists() and progress_path.read_text().count("\n") > 1):
            assert process.poll() is None
        process.kill()
    image_path = progress_path.with_suffix(".qcow2")
    wait_until(
        lambda: run_program("qemu-img", "info", image_path, exit_code=None).returncode == 0,
        "qemu-nbd has unlocked the image",
    )
    write_bytes(cluster, "resumed", b"b" * 512, offsets[-1])

    (backup,) = cluster.run_json(*create)["backups"]
    assert backup["copied_bytes"] < len(offsets) * SIZE
    reads = [f"--cmd=read -P {ord('a')} {offset} {SIZE}" for offset in offsets]
    run_program("qemu-io", "--format=qcow2", *reads, backup["file"])
