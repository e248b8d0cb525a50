"""The Cinder driver's targets, attached by os-brick as Nova does. Runs only inside the guest.

Cinder's services would take minutes to start on emulated processors.
"""

import subprocess
from pathlib import Path

import pytest
from harness.cinder_options import get_backend_options
from harness.cluster import KIB, MIB
from harness.commands import run_program, run_spindown
from harness.export_host import get_device_size, list_kernel_objects, read_device, write_device
from harness.guest import is_guest
from os_brick import privileged
from os_brick.initiator.connectors.iscsi import ISCSIConnector
from os_brick.initiator.connectors.nvmeof import NVMeOFConnector
from oslo_concurrency import lockutils
from spindown_cinder.api_client import ApiClient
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
    with subprocess.Popen(["iscsid", "--foreground"]) as daemon:
        yield
        daemon.kill()


def make_transport(export_host, protocol):
    options = get_backend_options(export_host.cluster)
    endpoints, token_file = options["spindown_endpoints"], options["spindown_token_file"]
    api = ApiClient(endpoints.split(","), Path(token_file), options["spindown_ca_file"], 120)
    arguments = [
        f"--endpoint={endpoints}",
        f"--token-file={token_file}",
        f"--ca-file={options['spindown_ca_file']}",
    ]
    export_options = ExportOptions(protocol, "127.0.0.1", arguments, export_host.certificates)
    return KernelTransport(api, lambda *words: run_spindown(*words).stdout, export_options)


@pytest.mark.parametrize(
    "protocol, connector_class, client, secret",
    [("nvme-tcp", NVMeOFConnector, NQN, None), ("iscsi", ISCSIConnector, IQN, "0123456789abcdef")],
)
def test_attach_migrate_extend_and_detach(export_host, protocol, connector_class, client, secret):
    name = f"volume-{protocol}"
    export_host.cluster.create_volume(name, SIZE)
    transport = make_transport(export_host, protocol)
    source_client = client[:-1] + "2"
    transport.add_client(name, source_client, secret)
    properties = transport.add_client(name, client, secret)["data"]
    connector = connector_class(root_helper="")
    device_info = connector.connect_volume(properties)
    device = Path(device_info["path"])
    transport.remove_client(name, source_client, is_forced=False)
    write_device(device, DATA)

    export_host.cluster.run("volume", "resize", name, "--size", 2 * SIZE)
    transport.apply_size(name)
    assert connector.extend_volume(properties) == get_device_size(device) == 2 * SIZE
    write_device(device, DATA, SIZE)
    assert read_device(device, len(DATA)) == DATA

    connector.disconnect_volume(properties, device_info)
    transport.remove_client(name, client, is_forced=False)
    assert list_kernel_objects() == []
    assert export_host.read_volume(name, len(DATA), SIZE) == DATA
    export_host.cluster.run("volume", "delete", name)
