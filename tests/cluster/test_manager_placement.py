"""The distribution of managers over the nodes."""

from collections import Counter

from harness.waiting import wait_until

# A failover on a stalled host would move managers too.
NO_FAILOVER_SETTINGS = {"controller.failure_timeout_ms": 30000}


def count_volumes_by_manager(cluster):
    volumes = cluster.get_status()["volumes"]
    return Counter(volume["manager"] for volume in volumes if volume["manager"])


def test_managers_spread_over_the_core_after_an_emergency(start_cluster):
    volume_count = 64  # The planner tolerates an imbalance of under 50 idle volumes.
    late_nodes = ("n02", "n03")
    cluster = start_cluster(
        nodes=3, disk_profile="passthrough", time_scale=60, settings=NO_FAILOVER_SETTINGS
    )
    for index in range(volume_count):
        cluster.create_volume(f"v{index}", "4M", "--no-wait")
    wait_until(lambda: len(count_volumes_by_manager(cluster)) == 3, "3 nodes have managers")

    # Maintenance makes the boot order independent of the host's speed.
    cluster.run("power", "emergency", "--deadline", 600)
    for node in late_nodes:
        cluster.run("node", "start-maintenance", node)
    cluster.run("power", "restore")
    wait_until(
        lambda: count_volumes_by_manager(cluster) == {"n01": volume_count},
        "n01 manages all volumes",
    )
    for node in late_nodes:
        cluster.run("node", "end-maintenance", node)
    wait_until(
        lambda: all(node["power_state"] == "on" for node in cluster.get_nodes().values()),
        "all nodes are on",
    )

    # 15 s are 7 rebalancing intervals at time_scale=60.
    wait_until(lambda: len(count_volumes_by_manager(cluster)) > 1, "a manager moves", 15)
