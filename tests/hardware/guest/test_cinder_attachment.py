"""The Cinder driver's targets, attached by os-brick as Nova does. Runs only inside the guest.

Cinder's services would take minutes to start on emulated processors.
"""

import shutil
import subprocess
from pathlib import Path

import pytest
from harness.cluster import KIB, MIB
from harness.commands import REPOSITORY_ROOT, run_program, run_spindown
from harness.export_host import get_device_size, list_kernel_objects, read_device, write_device
from harness.guest import is_guest
from os_brick import privileged
from os_brick.initiator.connectors import nvmeof
from os_brick.initiator.connectors.iscsi import ISCSIConnector
from oslo_concurrency import lockutils
from spindown_cinder.transports import ExportOptions, KernelTransport

assert is_guest(), "these tests configure the kernel, and must run inside the guest"

SIZE = 16 * MIB
DATA = b"d" * 4 * KIB
HOST_ID = "11111111-1111-4111-8111-111111111111"
NQN = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
IQN = "iqn.2027-01.invalid.test:compute"


@pytest.fixture(scope="module", autouse=True)
def start_initiators(tmp_path_factory):
    privileged.default.set_client_mode(False)  # This process is root, and needs no helper.
    lockutils.set_defaults(str(tmp_path_factory.mktemp("locks")))
    Path("/run/lock").mkdir(exist_ok=True)
    Path("/etc/nvme/hostnqn").write_text(NQN + "\n")
    Path("/etc/nvme/hostid").write_text(HOST_ID + "\n")
    Path("/etc/iscsi/initiatorname.iscsi").write_text(f"InitiatorName={IQN}\n")
    run_program("modprobe", "--all", "nvme-tcp", "iscsi_tcp", "sd_mod")
    shutil.copy(REPOSITORY_ROOT / "packaging/56-spindown.rules", "/etc/udev/rules.d")
    daemons = [subprocess.Popen(["/lib/systemd/systemd-udevd"]), subprocess.Popen(["iscsid", "-f"])]
    yield
    for daemon in daemons:
        daemon.kill()


@pytest.fixture(autouse=True)
def hide_source_address(monkeypatch):
    """os-brick 6.1 finds no NVMe/TCP controller, of any target, whose address has `src_addr`."""
    read_property = nvmeof.sysfs_property

    def read_without_source_address(name, path):
        value = read_property(name, path)
        return value and value.split(",src_addr=")[0]

    monkeypatch.setattr(nvmeof, "sysfs_property", read_without_source_address)


def assert_exported_device_is_not_probed():
    run_program("udevadm", "settle")
    properties = run_program("udevadm", "info", "--query=property", "/dev/dm-0").stdout.split()
    assert "DM_UDEV_DISABLE_OTHER_RULES_FLAG=1" in properties


def make_transport(export_host, protocol):
    options = export_host.backend_options
    arguments = [
        f"--endpoint={options['spindown_endpoints']}",
        f"--token-file={options['spindown_token_file']}",
        f"--ca-file={options['spindown_ca_file']}",
    ]
    export_options = ExportOptions(protocol, "127.0.0.1", arguments, export_host.certificates)
    return KernelTransport(
        export_host.api, lambda *words: run_spindown(*words).stdout, export_options
    )


@pytest.mark.parametrize(
    "protocol, connector_class, client, secret",
    [
        ("nvme-tcp", nvmeof.NVMeOFConnector, NQN, None),
        ("iscsi", ISCSIConnector, IQN, "0123456789abcdef"),
    ],
    ids=["nvme-tcp", "iscsi"],
)
def test_attach_migrate_extend_and_detach(export_host, protocol, connector_class, client, secret):
    name = f"volume-{protocol}"
    export_host.api.call("POST", "/v1/volumes", {"name": name, "size_bytes": SIZE})
    transport = make_transport(export_host, protocol)
    source_client = client[:-1] + "2"
    transport.add_client(name, source_client, secret)
    properties = transport.add_client(name, client, secret)["data"]
    connector = connector_class(root_helper="")
    device_info = connector.connect_volume(properties)
    properties["device_path"] = device_info["path"]  # As in Nova.
    device = Path(device_info["path"])
    transport.remove_client(name, source_client, is_forced=False)
    write_device(device, DATA)
    assert_exported_device_is_not_probed()

    export_host.resize_volume(name, 2 * SIZE)
    transport.apply_size(name)
    assert connector.extend_volume(properties) == get_device_size(device) == 2 * SIZE
    write_device(device, DATA, SIZE)
    assert read_device(device, len(DATA)) == DATA

    connector.disconnect_volume(properties, device_info)
    transport.remove_client(name, client, is_forced=False)
    assert list_kernel_objects() == []
    assert export_host.read_volume(name, len(DATA), SIZE) == DATA
    export_host.api.call("DELETE", f"/v1/volumes/{name}")
