"""A server whose disks may have been exchanged holds no copy until it is verified."""

from harness.faults import get_data_directory
from harness.waiting import wait_until


def test_serviced_server_is_booted_and_its_exchanged_disk_is_rebuilt(start_cluster):
    settings = {"policy.shed_reserve_percent": 0, "manager.lazy_reclaim_age_seconds": 10}
    cluster = start_cluster(nodes=5, settings=settings)
    cluster.create_volume("share")
    data = b"a" * 65536
    connection = cluster.connect("share")
    connection.pwrite(data, 0)
    wait_until(
        lambda: connection.pread(512, 0) and cluster.get_volume("share")["offloaded_bytes"] == 0,
        "the write is reclaimed",
    )
    node = cluster.get_volume("share")["homes"][-1]
    cluster.run("volume", "sleep", "share")
    cluster.run("node", "start-maintenance", node)
    cluster.run("power", "cap", "--machines", 3)
    cluster.run("power", "restore")
    assert cluster.get_nodes()[node]["power_state"] == "off"
    directory = get_data_directory(cluster, node)
    for path in directory.glob("disk*"):
        path.unlink()

    cluster.run("node", "end-maintenance", node)
    cluster.wait_for_volume("share", redundancy=2)
    assert "is lost and must be rebuilt" in "".join(cluster.read_logs().values())
