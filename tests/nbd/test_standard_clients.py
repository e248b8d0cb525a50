"""QEMU, libnbd and fio against a running cluster."""

import json
import random

import pytest

from harness.cluster import KIB, MIB
from harness.commands import run_program


def run_fio(uri, *arguments):
    run_program(
        *"fio --name=verify --ioengine=nbd --rw=randwrite --bsrange=512-256k --iodepth=32".split(),
        *"--size=32M --verify=crc32c".split(),
        "--verify_state_save=0",
        f"--uri={uri}",
        *arguments,
    )


def run_qemu_io(uri, *commands):
    run_program("qemu-io", "-f", "raw", "-d", "unmap", *(f"--cmd={each}" for each in commands), uri)


@pytest.fixture
def sparse_image(tmp_path):
    path = tmp_path / "image.raw"
    with path.open("wb") as image:
        for offset in (0, 9 * MIB + 700, 57 * MIB):
            image.seek(offset)
            image.write(random.Random(offset).randbytes(7 * MIB))
    return path


def test_nbdinfo_lists_exports_with_their_capabilities(shared_cluster):
    uri = shared_cluster.create_volume("info", "10M")
    listing = json.loads(run_program("nbdinfo", "--list", "--json", uri).stdout)
    (export,) = [each for each in listing["exports"] if each["export-name"] == "info"]

    assert listing["protocol"] == "newstyle-fixed" and listing["structured"]
    assert export["export-size"] == 10 * MIB
    assert export["contexts"] == ["base:allocation"]
    assert (export["block_size_minimum"], export["block_size_maximum"]) == (512, 32 * MIB)
    for capability in ("df", "fast_zero", "flush", "fua", "trim", "zero"):
        assert export[f"can_{capability}"]
    assert not export["can_multi_conn"]


def test_block_status_covers_written_data_and_reports_holes(shared_cluster):
    uri = shared_cluster.create_volume("map", "1G")
    run_qemu_io(uri, "write 512M 64k")
    extents = json.loads(run_program("nbdinfo", "--map", "--json", uri).stdout)

    assert [extent["description"] for extent in extents] == ["hole,zero", "data", "hole,zero"]
    assert extents[1]["offset"] <= 512 * MIB
    assert extents[2]["offset"] >= 512 * MIB + 64 * KIB


def test_qemu_io_reads_what_it_wrote_zeroed_and_trimmed(shared_cluster):
    run_qemu_io(
        shared_cluster.create_volume("qemu-io"),
        "read -P 0 0 1M",
        "write -P 1 512 32M",
        "write -f -P 2 1000 100",
        "write -z 1M 1536",
        "discard 4M 8M",
        "flush",
        "read -P 1 512 488",
        "read -P 2 1000 100",
        "read -P 0 1M 1536",
        "read -P 1 2M 2M",
        "read -P 0 4M 8M",
        "read -P 1 12M 20M",
    )


def test_copied_and_verified_data_survives_cluster_restart(start_cluster, sparse_image, tmp_path):
    cluster = start_cluster(nodes=4)
    uris = {name: cluster.create_volume(name) for name in ("nbdcopy", "qemu-img", "fio")}
    run_program("nbdcopy", "--connections=4", "--flush", sparse_image, uris["nbdcopy"])
    run_program("qemu-img", "convert", "-n", "-f", "raw", sparse_image, uris["qemu-img"])
    run_fio(uris["fio"])

    cluster.stop()
    cluster.start()

    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", sparse_image, uris["nbdcopy"])
    run_program("nbdcopy", uris["qemu-img"], tmp_path / "copy.raw")
    run_program("cmp", sparse_image, tmp_path / "copy.raw")
    run_fio(uris["fio"], "--verify_only")
