"""The latency history, through real clients."""

import json

import pytest
from harness.api import ApiClient, get_leader_process_name
from harness.cluster import KIB, MIB
from harness.waiting import wait_until


def wait_for_total(cluster, name, read_count, write_count):
    def get_total():
        total = cluster.run_json("volume", "latency", name)["total"]
        counts = (total["reads"]["count"], total["writes"]["count"])
        return total if counts == (read_count, write_count) else None

    return wait_until(get_total, f"{name} has {read_count} reads and {write_count} writes")


def test_history_names_a_stall_and_survives_failovers_and_a_restart(start_cluster):
    cluster = start_cluster(policy="offload")
    cluster.create_volume("share", "64M", "--preallocate")
    connection = cluster.connect("share")
    cluster.run("volume", "sleep", "share")
    connection.pread(8 * KIB, 32 * MIB)
    total = wait_for_total(cluster, "share", 1, 0)
    assert total["reads"]["bytes"] == 8 * KIB
    assert total["stalled_read_count"] == total["disk_read_count"] == 1
    assert total["slowest"]["cause"] == "spin_up"
    assert total["slowest"]["latency_ms"] == total["reads"]["p99_ms"] > 1000
    assert total["slowest"]["node"] in cluster.get_volume("share")["homes"]
    assert [volume["name"] for volume in cluster.run_json("volume", "latency")["volumes"]] == [
        "share"
    ]
    assert "spin_up, disk" in cluster.run("volume", "latency", "share", "--from", "24h").stdout
    cluster.create_volume("idle")
    metrics = ApiClient(cluster).send_request("GET", "/metrics").text
    assert 'spindown_volume_recent_delay_seconds{volume="share",cause="spin_up"}' in metrics
    assert 'spindown_volume_recent_read_bytes{volume="idle"}' not in metrics

    cluster.kill_process(get_leader_process_name(cluster))
    cluster.kill_process(cluster.get_volume("share")["manager"])
    connection.pwrite(b"x" * 4096, 0)
    assert "failover" in [
        cause["name"] for cause in wait_for_total(cluster, "share", 1, 1)["causes"]
    ]

    connection.shutdown()
    cluster.start()
    cluster.stop()
    cluster.start()
    assert wait_for_total(cluster, "share", 1, 1)["stalled_read_count"] == 1


def test_history_names_a_rate_limit_and_follows_the_volume_not_its_name(shared_cluster):
    shared_cluster.create_volume("limited")
    shared_cluster.run("volume", "set-limit", "limited", "--iops", 1)
    for gateway_index in (0, 1):
        connection = shared_cluster.connect("limited", gateway_index)
        for index in range(20):
            connection.pread(4096, index * MIB)
        connection.shutdown()
    assert wait_for_total(shared_cluster, "limited", 40, 0)["causes"][0]["name"] == "rate_limit"

    shared_cluster.run("volume", "rename", "limited", "renamed")
    shared_cluster.create_volume("limited")
    assert shared_cluster.run_json("volume", "latency", "renamed")["total"]["reads"]["count"] == 40
    assert shared_cluster.run_json("volume", "latency", "limited")["points"] == []


@pytest.mark.parametrize(
    "target, expected_message",
    [
        ("/v1/latency?from=yesterday", "invalid query parameter from"),
        ("/v1/latency?from=-5m", "invalid query parameter from"),
        ("/v1/latency?from=1h&to=2h", "is after to="),
        ("/v1/latency?limit=501", "limit=501"),
        ("/v1/volumes/checked/latency?step=0s", "invalid query parameter step"),
        ("/v1/volumes/checked/latency?from=48h&step=1m", "more than 1440 steps"),
        ("/v1/volumes/absent/latency", "absent"),
    ],
)
def test_invalid_query_names_its_cause(shared_cluster, target, expected_message):
    shared_cluster.create_volume("checked", "64M", "--idempotency-key", "checked")
    response = ApiClient(shared_cluster).send_request("GET", target)
    assert response.status in (400, 404)
    assert expected_message in json.loads(response.text)["error"]["message"]
