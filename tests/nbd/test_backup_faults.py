"""Backups and restores with damaged files, interruptions and misleading gateways."""

import json
import os
import random
import select
import shutil
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import KIB, MIB
from harness.commands import BINARY, run_program, run_spindown
from harness.deployment import HOSTS
from harness.exports import read_export, write_bytes
from harness.faults import pause_processes, replace_sectors
from harness.old_release import has_live_log_records
from harness.waiting import wait_until

SIZE = 2 * MIB


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def create_random_volume(cluster, name):
    contents = random.Random(name).randbytes(SIZE)
    cluster.create_volume(name, SIZE)
    write_bytes(cluster, name, contents)
    return contents


def create_backup(cluster, name, directory, *arguments):
    (backup,) = cluster.run_json("backup", "create", name, "--to", directory, *arguments)["backups"]
    return Path(backup["file"])


def restore_backup(cluster, name, directory):
    cluster.run("backup", "restore", name, "--from", directory, f"--name={name}-restored")
    return read_export(cluster, f"{name}-restored")


@contextmanager
def start_with_blocked_qemu_nbd(cluster, directory, *arguments):
    """Yield a command and the ID of its qemu-nbd, which starts only at the end of the block."""
    wrapper, pid_path, marker = directory / "qemu-nbd", directory / "pid", directory / "continue"
    wrapper.write_text(
        f"#!/bin/sh\necho $$ > {pid_path}\nuntil [ -e {marker} ]; do sleep 0.1; done\n"
        f'exec {shutil.which("qemu-nbd")} "$@"\n'
    )
    wrapper.chmod(0o700)
    environment = os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"}
    command = [BINARY, *arguments, "--dir", cluster.directory]
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as process:
        try:
            text = wait_until(lambda: pid_path.exists() and pid_path.read_text(), "qemu-nbd starts")
            yield process, int(text)
        finally:
            marker.touch()
            print(process.communicate()[1].decode())


@pytest.mark.parametrize(
    ("removed_size", "has_checksum"), [(0, True), (MIB, True), (MIB, False), (512, False)]
)
def test_damaged_file_is_neither_restored_nor_extended(
    cluster, tmp_path, removed_size, has_checksum
):
    name = f"damaged-{removed_size}-{has_checksum}"
    contents = create_random_volume(cluster, name)
    base_path = create_backup(cluster, name, tmp_path)
    create_backup(cluster, name, tmp_path)
    if removed_size:
        os.truncate(base_path, base_path.stat().st_size - removed_size)
    else:
        base_path.write_bytes(base_path.read_bytes().replace(contents[:16], bytes(16)))
    if not has_checksum:
        shutil.rmtree(tmp_path / ".checksums", ignore_errors=True)

    restore = ["backup", "restore", name, "--from", tmp_path, f"--name={name}-restored"]
    assert f"{base_path} is " in cluster.run(*restore, exit_code=1).stderr
    create_backup(cluster, name, tmp_path)
    assert restore_backup(cluster, name, tmp_path) == contents


def flip_last_byte_silently(path):
    """Change the file as a decaying medium would: without a new size or modification time."""
    status = path.stat()
    contents = bytearray(path.read_bytes())
    contents[-1] ^= 1
    path.write_bytes(contents)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def list_backup_states(name, directory, *arguments, exit_code=0):
    command = ("backup", "verify", name, "--from", directory, "--json", *arguments)
    output = run_spindown(*command, exit_code=exit_code).stdout
    return [backup["state"] for backup in json.loads(output)["backups"]]


def test_verification_finds_decay_and_ends_the_chain(cluster, tmp_path):
    contents = create_random_volume(cluster, "decayed")
    paths = [create_backup(cluster, "decayed", tmp_path) for _ in range(3)]
    assert list_backup_states("decayed", tmp_path) == ["intact"] * 3

    flip_last_byte_silently(paths[1])
    assert list_backup_states("decayed", tmp_path, exit_code=1) == ["intact", "damaged", "damaged"]
    assert list_backup_states("decayed", tmp_path, "--number=1") == ["intact"]
    create_backup(cluster, "decayed", tmp_path)
    assert restore_backup(cluster, "decayed", tmp_path) == contents

    paths[0].unlink()
    shutil.rmtree(tmp_path / ".checksums")
    states = list_backup_states("decayed", tmp_path, exit_code=1)
    assert states == ["damaged", "damaged", "unverified"]
    missing = run_spindown("backup", "verify", "other", "--from", tmp_path, exit_code=1)
    assert "has no complete backup" in missing.stderr


def test_backup_rereads_a_file_after_30_days(cluster, tmp_path):
    contents = create_random_volume(cluster, "aged")
    path = create_backup(cluster, "aged", tmp_path)
    flip_last_byte_silently(path)
    verification_time = time.time() - 31 * 86400
    os.utime(tmp_path / ".checksums" / "aged" / path.stem, (verification_time, verification_time))

    create_backup(cluster, "aged", tmp_path)
    assert restore_backup(cluster, "aged", tmp_path) == contents


def test_copied_directory_continues_its_chain(cluster, tmp_path):
    contents = create_random_volume(cluster, "copied")
    create_backup(cluster, "copied", tmp_path / "first")
    directory = tmp_path / 'second, "é"'
    shutil.copytree(tmp_path / "first", directory, copy_function=shutil.copy)
    assert create_backup(cluster, "copied", directory).stat().st_size < SIZE
    assert restore_backup(cluster, "copied", directory) == contents


def test_backup_file_is_private(cluster, tmp_path):
    create_random_volume(cluster, "private")
    assert create_backup(cluster, "private", tmp_path).stat().st_mode & 0o777 == 0o600


def test_full_backup_does_not_resume_with_an_incremental_file(cluster, tmp_path):
    contents = create_random_volume(cluster, "full")
    earlier_paths = [create_backup(cluster, "full", tmp_path) for _ in range(2)]
    # The state after a kill between the last rename and the end of the command.
    snapshot_name = earlier_paths[-1].stem.partition("-")[2]
    (tmp_path / ".unfinished").write_text(f"{snapshot_name} full")
    full_path = create_backup(cluster, "full", tmp_path, "--full")
    for path in set(earlier_paths) - {full_path}:
        path.unlink()
    assert restore_backup(cluster, "full", tmp_path) == contents


def test_long_chain_is_restored_but_not_extended(cluster, tmp_path):
    contents = create_random_volume(cluster, "long")
    first_path = create_backup(cluster, "long", tmp_path)
    empty_overlay = create_backup(cluster, "long", tmp_path)
    previous_path = empty_overlay
    for number in range(3, 1201):
        path = empty_overlay.with_name(f"{number:06}{empty_overlay.name[6:]}")
        names = first_path.name.encode(), previous_path.name.encode()
        path.write_bytes(empty_overlay.read_bytes().replace(*names))
        previous_path = path
    assert restore_backup(cluster, "long", tmp_path) == contents
    output = run_program(
        "qemu-img", "info", "--output=json", create_backup(cluster, "long", tmp_path)
    )
    assert "backing-filename" not in json.loads(output.stdout)


def test_failed_backups_leave_at_most_one_snapshot(cluster, tmp_path):
    create_random_volume(cluster, "leaking")
    create_backup(cluster, "leaking", tmp_path)
    others = [f"other{index}" for index in range(31)]
    for name in others:
        cluster.create_volume(name, MIB, "--no-wait")
    for _ in range(3):
        cluster.run(
            "backup", "create", "leaking", *others, "missing", "--to", tmp_path, exit_code=1
        )
    assert cluster.get_volume("leaking")["snapshot_count"] == 1

    (tmp_path / "leaking/partial.qcow2").mkdir()
    for name in others[:3]:
        cluster.run("backup", "create", "leaking", name, "--to", tmp_path, exit_code=1)
    assert cluster.get_volume("leaking")["snapshot_count"] == 2


def test_unreadable_snapshot_fails_only_one_backup_of_its_volume(start_cluster, tmp_path):
    cluster = start_cluster(
        settings={"node.cache_size": 0}, nodes=3, disk_profile="passthrough", policy="always-on"
    )
    contents = {name: create_random_volume(cluster, name) for name in ("damaged", "healthy")}
    wait_until(lambda: not has_live_log_records(cluster), "the logs are empty")
    for directory in (cluster.directory / "nodes").iterdir():
        replace_sectors(directory, contents["damaged"][:512], b"?" * 512)
    create = ["backup", "create", *contents, "--to", tmp_path]
    message = cluster.run(*create, exit_code=1).stderr
    assert restore_backup(cluster, "healthy", tmp_path) == contents["healthy"]
    assert "volume damaged has unreadable data" in message

    write_bytes(cluster, "damaged", contents["damaged"][: 64 * KIB])
    cluster.run(*create)
    assert restore_backup(cluster, "damaged", tmp_path) == contents["damaged"]


def test_stale_restore_leaves_a_new_volume_of_its_name(cluster, tmp_path):
    create_random_volume(cluster, "stale")
    create_backup(cluster, "stale", tmp_path)
    restore = ["backup", "restore", "stale", "--from", tmp_path, "--name=reused"]
    with start_with_blocked_qemu_nbd(cluster, tmp_path, *restore) as (process, _):
        cluster.run("volume", "delete", "reused", "--force")
        export_name = cluster.create_volume("reused", SIZE).rpartition("/")[2]
        write_bytes(cluster, export_name, b"n" * SIZE)
    assert process.returncode == 1
    assert read_export(cluster, export_name) == b"n" * SIZE


def test_restore_deletes_its_volume_if_the_gateway_dies(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disk_profile="passthrough", policy="always-on")
    create_random_volume(cluster, "data")
    create_backup(cluster, "data", tmp_path)
    restore = ["backup", "restore", "data", "--from", tmp_path, "--name=incomplete"]
    with start_with_blocked_qemu_nbd(cluster, tmp_path, *restore) as (process, _):
        cluster.kill_process("gateway1")
    assert process.returncode == 1
    assert [volume["name"] for volume in cluster.get_status()["volumes"]] == ["data"]


def test_restore_outlasts_an_outage_of_the_controllers(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disk_profile="passthrough", policy="always-on")
    contents = create_random_volume(cluster, "data")
    create_backup(cluster, "data", tmp_path)
    restore = ["backup", "restore", "data", "--from", tmp_path, "--name=restored"]
    with start_with_blocked_qemu_nbd(cluster, tmp_path, *restore) as (process, _):
        with pause_processes(cluster, "controller1", "controller2"):
            (tmp_path / "continue").touch()
            assert any(b"waiting to mark" in line for line in process.stderr)
    assert process.returncode == 0
    cluster.run("snapshot", "create", "restored@complete")
    assert read_export(cluster, "restored@complete") == contents


def test_incomplete_restore_is_not_backed_up(cluster, tmp_path):
    contents = create_random_volume(cluster, "incomplete")
    create_backup(cluster, "incomplete", tmp_path)
    cluster.run("volume", "delete", "incomplete", "--force")
    restore = ["backup", "restore", "incomplete", "--from", tmp_path]
    with start_with_blocked_qemu_nbd(cluster, tmp_path, *restore) as (process, _):
        process.kill()
    other_contents = create_random_volume(cluster, "complete")
    result = cluster.run(
        "backup", "create", "incomplete", "complete", "--to", tmp_path, exit_code=1
    )
    assert restore_backup(cluster, "complete", tmp_path) == other_contents
    assert "is incomplete" in result.stderr

    cluster.run("volume", "delete", "incomplete", "--force")
    cluster.run(*restore)
    create_backup(cluster, "incomplete", tmp_path)
    assert restore_backup(cluster, "incomplete", tmp_path) == contents


def test_refused_snapshot_fails_only_the_backup_of_its_volume(cluster, tmp_path):
    contents = {name: create_random_volume(cluster, name) for name in ("cut", "cut-1", "cut-10")}
    for index in range(64):
        cluster.run("snapshot", "create", f"cut-1@manual{index}")
    create = ["backup", "create", *contents, "--to", tmp_path]
    message = cluster.run(*create, exit_code=1).stderr
    for name in ("cut", "cut-10"):
        assert restore_backup(cluster, name, tmp_path) == contents[name]
    assert "volume cut-1 has the maximum of 64 snapshots" in message

    cluster.run("snapshot", "delete", "cut-1@manual0")
    cluster.run(*create)
    assert restore_backup(cluster, "cut-1", tmp_path) == contents["cut-1"]


def test_refusal_is_not_attributed_to_a_later_word_of_its_message(cluster, tmp_path):
    contents = {name: create_random_volume(cluster, name) for name in ("has", "volume")}
    for index in range(64):
        cluster.run("snapshot", "create", f"volume@manual{index}")
    message = cluster.run("backup", "create", *contents, "--to", tmp_path, exit_code=1).stderr
    assert restore_backup(cluster, "has", tmp_path) == contents["has"]
    assert "volume volume has the maximum of 64 snapshots" in message


def test_missing_volume_fails_only_its_own_backup(cluster, tmp_path):
    contents = create_random_volume(cluster, "present")
    result = cluster.run("backup", "create", "absent", "present", "--to", tmp_path, exit_code=1)
    assert restore_backup(cluster, "present", tmp_path) == contents
    assert "volume absent got no backup, because it does not exist" in result.stderr


def test_qemu_nbd_ends_with_a_killed_backup(cluster, tmp_path):
    contents = create_random_volume(cluster, "killed")
    create = ["backup", "create", "killed", "--to", tmp_path]
    with start_with_blocked_qemu_nbd(cluster, tmp_path, *create) as (process, child_id):
        with open(os.pidfd_open(child_id), "rb", buffering=0) as child:
            process.kill()
            assert select.select([child], [], [], 60)[0], "qemu-nbd is still running"
    create_backup(cluster, "killed", tmp_path)
    assert restore_backup(cluster, "killed", tmp_path) == contents


def test_backup_probes_a_silent_gateway(cluster, tmp_path):
    def has_keepalive_timer():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        gateway_address = f"0100007F:{cluster.base_port:04X}"
        return any(row[2] == gateway_address and row[5].startswith("02:") for row in rows)

    create_random_volume(cluster, "probed")
    command = [BINARY, "backup", "create", "probed", "--to", tmp_path, "--dir", cluster.directory]
    with pause_processes(cluster, "gateway2"):
        wait_until(lambda: not cluster.get_status()["gateways"][1]["pid"], "gateway2 is down")
        with pause_processes(cluster, "gateway1"), subprocess.Popen(command) as process:
            try:
                wait_until(has_keepalive_timer, "the backup's socket has a keepalive timer")
            finally:
                process.kill()


def test_restore_does_not_write_through_the_address_of_another_server(deployment, tmp_path):
    deployment.start_etcd()
    deployment.start_services()
    deployment.create_volume("share")
    deployment.connect("share").pwrite(b"b" * 512, 0)
    tls_option = f"--tls-certificates={deployment.credentials}/clients/vm1"
    deployment.run_client("backup", "create", "share", f"--to={tmp_path}/backups", tls_option)

    # On the host of the commands, the address that this gateway advertises belongs to qemu-nbd.
    options = ["--name=0-hypervisor", f"--advertise-host={HOSTS[2]}", "--plaintext-nbd"]
    deployment.start_daemon(HOSTS[1], "gateway", deployment.etcd_option, *options)
    image_path = tmp_path / "foreign.raw"
    run_program("truncate", "--size=1G", image_path)
    options = [f"--bind={HOSTS[2]}", f"--port={deployment.base_port}", "--export-name=restored"]
    deployment.start_process("qemu-nbd", "--persistent", "--format=raw", *options, image_path)
    uri = f"nbd://{deployment.get_address(HOSTS[2], 'gateway')}/restored"
    wait_until(lambda: run_program("nbdinfo", uri, exit_code=None).returncode == 0, "it listens")
    wait_until(lambda: len(deployment.run_client("status")["gateways"]) == 2, "both are listed")

    restore = ["backup", "restore", "share", f"--from={tmp_path}/backups", "--name=restored"]
    deployment.run_client(*restore, tls_option, "--grant=vm1", exit_code=1)
    run_program("qemu-io", "--format=raw", "--cmd=read -P 0 0 512", uri)
