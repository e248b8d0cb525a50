"""`config set` on a running cluster."""

from harness.waiting import wait_until


def get_settings(cluster):
    return {row["key"]: row["value"] for row in cluster.run_json("config", "show")["settings"]}


def count_powered_machines(cluster):
    return cluster.get_status()["power"]["powered_machines"]


def test_settings_change_online_and_survive_a_restart(start_cluster):
    cluster = start_cluster(nodes=8, settings={"policy.shed_reserve_percent": 0})
    wait_until(lambda: count_powered_machines(cluster) <= 4, "idle servers are off")

    cluster.run("config", "set", "policy.shed_reserve_percent=50", "manager.hedge_delay_ms=99")
    wait_until(lambda: count_powered_machines(cluster) >= 6, "the reserve is powered")
    cluster.stop()
    cluster.start()
    assert get_settings(cluster)["manager.hedge_delay_ms"] == "99"
    wait_until(
        lambda: "the cluster sets manager.hedge_delay_ms=99" in cluster.read_logs()["n01"],
        "a node has the value",
    )

    assert (
        "only at its start" in cluster.run("config", "set", "node.disk_count=3", exit_code=2).stderr
    )
    cluster.run("config", "set", "policy.name=offload")
    assert cluster.get_status()["policy"] == "offload"
    cluster.run("config", "unset", "policy.shed_reserve_percent", "policy.name")
    assert get_settings(cluster)["policy.shed_reserve_percent"] == "0"
    assert cluster.get_status()["policy"] == "adaptive"
