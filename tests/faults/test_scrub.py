"""The scrub of a cluster of real processes."""

from harness.faults import get_data_directory, replace_sectors, wait_for_redundancy
from harness.waiting import wait_until


def test_damage_on_a_server_that_is_off_is_repaired_without_a_read(start_cluster):
    settings = {
        "disk.capacity": "64M",
        "node.scrub_period_seconds": 3000,
        "policy.shed_reserve_percent": 0,
    }
    cluster = start_cluster(disks_per_node=1, time_scale=100, settings=settings)
    cluster.create_volume("archive", "4M", "--class", "archive")
    sector = b"a" * 512
    cluster.connect("archive").pwrite(sector, 0)
    cluster.run("volume", "wake", "archive")
    homes = cluster.get_volume("archive")["homes"]

    def list_off_homes():
        return [name for name in homes if cluster.get_nodes()[name]["power_state"] == "off"]

    wait_until(list_off_homes, "a home is off")
    node = list_off_homes()[0]
    directory = get_data_directory(cluster, node)
    home_file = directory / "disk00.homes"
    assert sector in home_file.read_bytes()
    replace_sectors(directory, sector, b"?" * 512)

    # A new leader knows the age of the server that is off.
    for name in ("controller1", "controller2"):
        cluster.kill_process(name)
    cluster.start()
    wait_until(lambda: cluster.get_status()["scrub"]["unknown_disk_count"] == 0, "ages are known")
    initial_time = cluster.get_status()["scrub"]["oldest_verification"]

    wait_until(lambda: sector in home_file.read_bytes(), f"the home on {node} is repaired")
    wait_for_redundancy(cluster)
    wait_until(
        lambda: cluster.get_status()["scrub"]["oldest_verification"] > initial_time,
        "the oldest verification advances",
    )
    assert f"node_booting {node}: scrub" in "".join(cluster.read_logs().values())
