"""`volume export`. This file runs only inside the guest of harness/guest.py."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import nbd
import pytest
from harness.cluster import KIB, MIB
from harness.commands import run_program, run_spindown
from harness.export_host import (
    connect_nvme,
    get_device_size,
    list_export_names,
    list_kernel_objects,
    read_device,
    remove_exports,
    wait_for_nvme_device,
    write_device,
)
from harness.guest import is_guest
from harness.waiting import wait_until

assert is_guest(), "these tests configure the kernel, and must run inside the guest"

HOST_IDS = ("11111111-1111-4111-8111-111111111111", "22222222-2222-4222-8222-222222222222")
NQN, OTHER_NQN = (f"nqn.2014-08.org.nvmexpress:uuid:{host_id}" for host_id in HOST_IDS)
IQN, OTHER_IQN = "iqn.2027-01.invalid.test:a", "iqn.2027-01.invalid.test:b"
CHAP_SECRET = "0123456789abcdef"
BLOCK_SIZE = 4 * KIB
SIZE = 16 * MIB
SCSI_TESTS = (
    "Inquiry.Standard",
    "ReadCapacity16",
    "Read16.BeyondEol",
    "Write16.BeyondEol",
    "Write16.DpoFua",
    "Unmap.VPD",
    "CompareAndWrite.Unwritten",
    "ProutRegister",
    "ProutPreempt",
    "ProutReserve.AccessWE",
)


@pytest.fixture(autouse=True)
def clean_up_kernel():
    yield
    run_program("nvme", "disconnect-all", exit_code=None)
    remove_exports()


def wait_for_path_state(expected_state):
    (path,) = Path("/sys/class/nvme").glob("nvme*/nvme*/ana_state")
    wait_until(lambda: path.read_text().strip() == expected_state, f"the path is {expected_state}")


def make_block(number):
    return number.to_bytes(4, "big") * (BLOCK_SIZE // 4)


def test_nvme_initiator_outlasts_gateway_crash_resize_and_boot(export_host):
    export_host.create_volume("disk", SIZE)
    export = export_host.export_volume("disk", "--protocol=nvme-tcp", f"--initiator={NQN}")
    assert connect_nvme(export, NQN)
    device = wait_for_nvme_device(export)
    write_device(device, make_block(1) * 2)
    run_program("blkdiscard", "--force", f"--length={BLOCK_SIZE}", device)
    assert export_host.read_volume("disk", 2 * BLOCK_SIZE) == make_block(0) + make_block(1)

    export_host.run_through_gateway_crash(lambda: write_device(device, make_block(2)))
    assert export_host.read_volume("disk", BLOCK_SIZE) == make_block(2)

    is_resized = Event()

    def write_until_resized():
        count = 0
        while not is_resized.wait(0.02):
            count += 1
            write_device(device, make_block(count))
            assert read_device(device, BLOCK_SIZE) == make_block(count)
        return count

    with ThreadPoolExecutor() as executor:
        write_count = executor.submit(write_until_resized)
        try:
            export_host.resize_volume("disk", 2 * SIZE)
            run_spindown("volume", "sync-exports")
            wait_until(lambda: get_device_size(device) == 2 * SIZE, "the device has grown")
        finally:
            is_resized.set()
    assert export_host.read_volume("disk", BLOCK_SIZE) == make_block(write_count.result())

    export_host.erase_kernel_state("nvmet_tcp", "nvmet", "dm_mod")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_device, device, make_block(3), SIZE)
        run_spindown("volume", "sync-exports")
        write.result()
    assert export_host.read_volume("disk", BLOCK_SIZE, SIZE) == make_block(3)


def test_takeover_fences_the_other_client(export_host):
    cluster = export_host.cluster
    export_host.create_volume("shared", SIZE)
    other_client = export_host.connect("shared")
    other_client.pwrite(make_block(1), 0)
    options = ["--protocol=nvme-tcp", f"--initiator={NQN}", export_host.tls_option]
    assert "in use" in cluster.run("volume", "export", "shared", *options, exit_code=1).stderr
    # Neither an occupied port nor a missing grant may fence it.
    certificates = cluster.create_client_certificates("ungranted")
    for arguments in (
        [*options, f"--listen=127.0.0.1:{cluster.base_port}"],
        [*options[:2], f"--tls-certificates={certificates}"],
    ):
        cluster.run("volume", "export", "shared", "--take-over", *arguments, exit_code=1)
        assert list_export_names() == list_kernel_objects() == []
    export = export_host.export_volume("shared", *options[:2], "--standby")
    assert connect_nvme(export, NQN)
    other_client.pwrite(make_block(2), 0)

    assert export_host.export_volume("shared", "--take-over")["role"] == "active"
    with pytest.raises(nbd.Error):
        other_client.pwrite(make_block(3), 0)
    device = wait_for_nvme_device(export)
    assert read_device(device, BLOCK_SIZE) == make_block(2)

    # The initiator keeps a write to a fenced path pending, instead of failing it.
    export_host.api.call("POST", "/v1/volumes/shared/fence")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_device, device, make_block(4))
        assert "now a standby" in run_spindown("volume", "sync-exports").stderr
        wait_for_path_state("inaccessible")
        assert export_host.read_volume("shared", BLOCK_SIZE) == make_block(2)
        assert not write.done()
        export_host.export_volume("shared", "--take-over")
        write.result()
    assert export_host.read_volume("shared", BLOCK_SIZE) == make_block(4)

    # Another gateway address needs a new connection, and so a fence.
    earlier_uri = export_host.get_volume("shared")["nbd_uri"]
    export_host.export_volume("shared", f"--gateway=127.0.0.1:{cluster.base_port}")
    assert export_host.get_volume("shared")["nbd_uri"] != earlier_uri
    assert read_device(device, BLOCK_SIZE) == make_block(4)


def test_nvme_access_control(export_host, tmp_path):
    key = run_program("nvme", "gen-dhchap-key", "--nqn", NQN).stdout.strip()
    (tmp_path / "key").write_text(key)
    export_host.create_volume("private", SIZE)
    options = ["--protocol=nvme-tcp", f"--initiator={NQN}", f"--secret-file={tmp_path}/key"]
    export = export_host.export_volume("private", *options)
    assert not connect_nvme(export, NQN)
    assert not connect_nvme(export, OTHER_NQN, f"--dhchap-secret={key}")
    assert connect_nvme(export, NQN, f"--dhchap-secret={key}", "--ctrl-loss-tmo=2")
    device = wait_for_nvme_device(export)
    write_device(device, make_block(1))

    export_host.export_volume("private", f"--initiator={OTHER_NQN}")
    with pytest.raises(OSError):
        write_device(device, make_block(2))
    assert export_host.read_volume("private", BLOCK_SIZE) == make_block(1)


def test_export_never_opens_a_recreated_volume(export_host):
    export_host.create_volume("reused", SIZE)
    export_host.export_volume("reused", "--protocol=nvme-tcp", f"--initiator={NQN}")
    export_host.api.call("DELETE", "/v1/volumes/reused?force=true")
    export_host.create_volume("reused", SIZE)
    for command in (["sync-exports"], ["export", "reused", "--take-over"]):
        assert "another volume" in run_spindown("volume", *command, exit_code=1).stderr
    assert export_host.get_volume("reused")["connections"] == []


def test_iscsi_target(export_host, tmp_path):
    (tmp_path / "secret").write_text(CHAP_SECRET)
    export_host.create_volume("unit", SIZE)
    options = [f"--initiator={IQN}", f"--initiator={OTHER_IQN}", f"--secret-file={tmp_path}/secret"]
    export = export_host.export_volume("unit", "--protocol=iscsi", *options)

    def get_url(secret=CHAP_SECRET):
        return f"iscsi://spindown%{secret}@{export['address']}/{export['target_name']}/0"

    def read_size(initiator=IQN, secret=CHAP_SECRET):
        command = ["iscsi-readcapacity16", "--size", "-i", initiator, get_url(secret)]
        result = run_program(*command, exit_code=None)
        return int(result.stdout) if result.returncode == 0 else None

    def count_failures(*tests):
        selection = ",".join(f"SCSI.{test}" for test in tests)
        arguments = ["-i", IQN, "-I", OTHER_IQN, "--dataloss", "--test", selection, get_url()]
        output = run_program("iscsi-test-cu", *arguments, exit_code=None).stdout
        print(output)
        results = re.findall(r"^ +tests +\d+ +[1-9]\d* +\d+ +(\d+)", output, re.MULTILINE)
        assert results
        return sum(map(int, results))

    assert read_size() == SIZE
    assert read_size(secret=CHAP_SECRET[::-1]) is None
    assert read_size(initiator=IQN + "x") is None
    assert count_failures(*SCSI_TESTS) == 0
    assert export_host.run_through_gateway_crash(lambda: count_failures("Write16.DpoFua")) == 0

    export_host.resize_volume("unit", 2 * SIZE)
    export_host.export_volume("unit", f"--initiator={IQN}")
    assert read_size() == 2 * SIZE
    assert read_size(initiator=OTHER_IQN) is None

    export_host.erase_kernel_state("iscsi_target_mod", "target_core_iblock")
    run_spindown("volume", "sync-exports")
    assert read_size() == 2 * SIZE

    export_host.export_volume("unit", "--standby")
    wait_until(lambda: not export_host.get_volume("unit")["connections"], "it is closed")
