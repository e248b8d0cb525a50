"""Maintenance of a rack, and the reported headroom of the free space."""

from harness.waiting import wait_until


def test_rack_maintenance_and_reported_headroom(start_cluster):
    cluster = start_cluster(nodes=3, racks=3)
    cluster.run("node", "start-maintenance", exit_code=2)
    cluster.run("node", "start-maintenance", "--rack", "unknown", exit_code=1)

    capacity = cluster.get_status()["capacity"]
    assert capacity["unrepairable_nodes"] == []
    size = capacity["max_volume_bytes"]
    cluster.run("volume", "create", "share", "--size", size + size // 8, exit_code=1)
    cluster.run("volume", "create", "share", "--size", size, "--no-wait")
    assert cluster.get_status()["capacity"]["unrepairable_nodes"] == ["n01", "n02", "n03"]

    nodes = cluster.run_json("node", "start-maintenance", "--rack", "r2")["nodes"]
    assert [(node["name"], node["is_in_maintenance"]) for node in nodes] == [("n02", True)]
    wait_until(
        lambda: cluster.get_nodes()["n02"]["reason"] == "maintenance; it can be stopped",
        "n02 has no duties",
    )
    cluster.run("node", "end-maintenance", "n02")
    assert not cluster.get_nodes()["n02"]["is_in_maintenance"]
