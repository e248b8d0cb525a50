"""The manual's steps for a provider, from the installed package. Runs only inside the guest.

test_kernel_targets.py installs the package there. Cinder loads the driver from it.
"""

from functools import partial
from pathlib import Path

from harness.cinder_deployment import PROJECT_ID, run_cinder, wait_for_status
from harness.cinder_options import get_backend_options
from harness.cluster import KIB, MIB
from harness.commands import BINARY, run_program
from harness.export_host import (
    CLUSTER_OPTIONS,
    connect_nvme,
    get_device_size,
    list_kernel_objects,
    read_device,
    wait_for_nvme_device,
    write_device,
)
from harness.guest import is_guest
from harness.waiting import wait_until

assert is_guest(), "this test configures the kernel, and must run inside the guest"

GIB = 1024 * MIB
NQN = "nqn.2014-08.org.nvmexpress:uuid:11111111-1111-4111-8111-111111111111"
ORIGINAL_DATA = b"o" * 4 * KIB
LATER_DATA = b"l" * 4 * KIB

# One export takes up to minutes on emulated processors.
wait_for_guest = partial(wait_until, timeout_seconds=600, poll_interval_seconds=2)


class Attachment:
    """An attachment of Cinder, and the device that `nvme connect` makes of it."""

    def __init__(self, client, volume):
        self._client = client
        self._volume = volume
        attachment = client.attachments.create(volume.id, {"nqn": NQN})
        self._id = attachment["id"]
        connection = attachment["connection_info"]
        ((host, port, _),) = connection["portals"]
        self._target = {
            "address": f"{host}:{port}",
            "target_name": connection["target_nqn"],
            "uuid": connection["vol_uuid"],
        }
        assert connect_nvme(self._target, NQN)
        self.device = wait_for_nvme_device(self._target)
        client.attachments.complete(self._id)

    def detach(self):
        run_program("nvme", "disconnect", "--nqn", self._target["target_name"])
        self._client.attachments.delete(self._id)
        wait_for_status(self._volume)


def test_thin_volume_from_creation_to_bill(start_cluster, tmp_path):
    assert BINARY == Path("/usr/bin/spindown")
    cluster = start_cluster(tls=True, **CLUSTER_OPTIONS | {"disk_profile": "sas-10k"})
    cluster.run("config", "set", "policy.overcommit_ratio=2")
    options = get_backend_options(cluster) | {
        "spindown_protocol": "nvme-tcp",
        "spindown_tls_certificates": str(cluster.create_client_certificates("cinder1")),
    }
    with run_cinder(tmp_path, options, uses_installed_driver=True) as client:
        volume = wait_for_status(client.volumes.create(1))
        name = f"volume-{volume.id}"
        attachment = Attachment(client, volume)
        assert get_device_size(attachment.device) == GIB
        write_device(attachment.device, ORIGINAL_DATA)

        client.volumes.extend(volume, 2)
        wait_for_guest(
            lambda: get_device_size(attachment.device) == 2 * GIB, "the device has grown"
        )
        assert wait_for_status(volume, "in-use").size == 2
        write_device(attachment.device, ORIGINAL_DATA, GIB)
        description = cluster.get_volume(name)
        assert description["is_thin"] and description["reserved_bytes"] < GIB

        snapshot = wait_for_status(client.volume_snapshots.create(volume.id, force=True))
        for offset in (0, GIB):
            write_device(attachment.device, LATER_DATA, offset)
        attachment.detach()  # Cinder reverts only a detached volume.
        client.volumes.revert_to_snapshot(volume, snapshot)
        wait_for_status(volume)
        attachment = Attachment(client, volume)
        for offset in (0, GIB):
            assert read_device(attachment.device, len(ORIGINAL_DATA), offset) == ORIGINAL_DATA

        def get_complete_latencies():
            total = cluster.run_json("volume", "latency", name)["total"]
            return total if total["writes"]["count"] >= 4 and total["reads"]["count"] >= 2 else None

        latencies = wait_for_guest(get_complete_latencies, "the history has the requests")
        assert latencies["reads"]["p99_ms"] > 0 and latencies["writes"]["p99_ms"] > 0

        def get_metered_projects():
            report = cluster.run_json("power", "report", "--by-label", "openstack/project")
            return [row["name"] for row in report["labels"] if row["total_kwh"] > row["kwh"] > 0]

        assert wait_for_guest(get_metered_projects, "energy is metered") == [PROJECT_ID]

        attachment.detach()
    assert list_kernel_objects() == []
