"""Imports of images with qemu-img and nbdcopy."""

import random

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


def test_imported_data_survives_a_crash_and_a_power_cut(start_cluster, tmp_path):
    """The image is several times the backlog bound, so the faults hit a paced import."""
    size = 96 * MIB
    settings = {"manager.max_offloaded_size": "16M", "node.cache_size": "8M"}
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
