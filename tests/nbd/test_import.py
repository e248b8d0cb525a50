"""Imports of images with qemu-img, nbdcopy and the block mirror of QEMU."""

import json
import random
import subprocess

import pytest

from harness.cluster import MIB
from harness.commands import run_program
from harness.faults import cut_cluster_power, interrupt_processes

COPY_COMMANDS = {
    "qemu-img": ("qemu-img", "convert", "-n", "-W", "-m", "16", "-f", "raw", "-O", "raw"),
    "nbdcopy": ("nbdcopy",),
}


def compare_image(image_path, uri):
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri)


@pytest.mark.parametrize("client", COPY_COMMANDS)
def test_holes_of_an_image_erase_old_data_and_take_no_space(shared_cluster, tmp_path, client):
    size = 8192 * MIB
    image_path = tmp_path / "image.raw"
    with image_path.open("wb") as image:
        image.truncate(size)
        image.seek(size // 2)
        image.write(random.Random(1).randbytes(MIB))
    uri = shared_cluster.create_volume(client, size)
    shared_cluster.connect(client).pwrite(b"a" * MIB, size // 4)

    run_program(*COPY_COMMANDS[client], image_path, uri)

    compare_image(image_path, uri)
    assert shared_cluster.get_volume(client)["used_bytes"] <= 4 * MIB
    shared_cluster.run("volume", "delete", client, "--force")


def test_block_mirror_moves_a_disk_that_is_being_written(shared_cluster, tmp_path):
    """`virsh blockcopy --pivot` runs this job in QEMU."""
    size = 32 * MIB
    image_path = tmp_path / "image.raw"
    contents = bytearray(random.Random(1).randbytes(size))
    image_path.write_bytes(contents)
    uri = shared_cluster.create_volume("mirrored", size)
    command = ["qemu-system-x86_64", "-machine", "none", "-display", "none", "-qmp", "stdio"]
    command += ["-drive", f"if=none,id=disk,format=raw,auto-read-only=off,file={image_path}"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as qemu:
        events = []

        def read_message():
            message = json.loads(qemu.stdout.readline())
            assert "error" not in message and "error" not in message.get("data", {})
            events.append(message.get("event"))
            return message

        def execute_command(name, **arguments):
            print(
                json.dumps({"execute": name, "arguments": arguments}), file=qemu.stdin, flush=True
            )
            while "return" not in read_message():
                pass

        def wait_for_event(name):
            while name not in events:
                read_message()

        def write_block(offset, byte):
            line = f'qemu-io disk "write -q -P {byte} {offset} 4096"'
            execute_command("human-monitor-command", **{"command-line": line})
            contents[offset : offset + 4096] = bytes([byte]) * 4096

        try:
            execute_command("qmp_capabilities")
            mirror = {"target": uri, "format": "raw", "mode": "existing", "sync": "full"}
            execute_command("drive-mirror", device="disk", **mirror)
            write_block(MIB, 1)
            wait_for_event("BLOCK_JOB_READY")
            write_block(2 * MIB, 2)
            execute_command("block-job-complete", device="disk")
            wait_for_event("BLOCK_JOB_COMPLETED")
            write_block(3 * MIB, 3)
            execute_command("quit")
            qemu.wait()
        finally:
            qemu.kill()

    assert image_path.read_bytes() != contents, "the last write must go only to the volume"
    image_path.write_bytes(contents)
    compare_image(image_path, uri)
    shared_cluster.run("volume", "delete", "mirrored", "--force")


@pytest.mark.parametrize(
    "settings",
    [
        {"manager.max_offloaded_size": "16M", "node.cache_size": "8M"},
        # Without a write buffer, the homes read every record from the logs.
        {
            "manager.max_offloaded_size": "32M",
            "manager.write_buffer_fraction": 0,
            "disk.extent_size": "1M",
        },
    ],
    ids=["relayed_reclaim", "direct_reclaim"],
)
def test_imported_data_survives_a_crash_and_a_power_cut(start_cluster, tmp_path, settings):
    """The image is several times the backlog bound, so the faults hit a paced import."""
    size = 96 * MIB
    cluster = start_cluster(nodes=5, time_scale=2, settings=settings)
    image_path = tmp_path / "image.raw"
    contents = random.Random(1).randbytes(size)
    image_path.write_bytes(contents)
    uri = cluster.create_volume("imported", size)

    connection = cluster.connect("imported")
    acknowledged_offsets = []

    def write_until(start_offset, end_offset):
        """Return with the last writes in flight."""
        for offset in range(start_offset, end_offset, MIB):

            def record_completion(error, offset=offset):
                if error.value == 0:
                    acknowledged_offsets.append(offset)
                return 1

            connection.aio_pwrite(bytearray(contents[offset:][:MIB]), offset, record_completion)
            while connection.aio_in_flight() >= 16:
                connection.poll(-1)

    write_until(0, size // 3)
    interrupt_processes(cluster, "kill", cluster.get_volume("imported")["manager"])
    write_until(size // 3, 2 * size // 3)
    cut_cluster_power(cluster)
    cluster.start()

    assert len(acknowledged_offsets) > 2 * size // 3 // MIB - 16
    reader = cluster.connect("imported")
    damaged_offsets = [
        offset
        for offset in acknowledged_offsets
        if reader.pread(MIB, offset) != contents[offset : offset + MIB]
    ]
    assert not damaged_offsets

    run_program(*COPY_COMMANDS["qemu-img"], image_path, uri)
    cluster.wait_for_volume("imported", offloaded_bytes=0)
    compare_image(image_path, uri)
