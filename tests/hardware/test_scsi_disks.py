"""Nodes on SCSI disks. Only the guest receives device commands."""

import os
from pathlib import Path

from harness.cluster import MIB
from harness.commands import run_spindown
from harness.guest import run_tests_in_guest


def test_format_refuses_a_regular_file(tmp_path):
    path = tmp_path / "disk.img"
    path.write_bytes(b"data")
    assert "not a whole SCSI disk" in run_spindown("disk", "format", path, exit_code=2).stderr
    assert path.read_bytes() == b"data"


def test_cluster_on_scsi_debug_disks(tmp_path):
    run_tests_in_guest(Path(__file__).with_name("guest") / "test_scsi_debug.py", tmp_path)


def test_reused_scsi_debug_disks(tmp_path):
    run_tests_in_guest(Path(__file__).with_name("guest") / "test_scsi_reuse.py", tmp_path)


def test_log_devices(tmp_path):
    image = tmp_path / "nvme.img"
    image.touch()
    os.truncate(image, 96 * MIB)
    drive = ("-drive", f"file={image},format=raw,if=none,id=flash")
    device = ("-device", "nvme,drive=flash,serial=flash1")
    test_path = Path(__file__).with_name("guest") / "test_log_devices.py"
    run_tests_in_guest(test_path, tmp_path, devices=[*drive, *device])
