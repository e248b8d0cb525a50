"""etcd refuses every write after a database has exceeded its quota, until the alarm is disarmed."""

import base64
import json
import urllib.request

from harness.cluster import MIB


def call_etcd(url, method, **body):
    with urllib.request.urlopen(f"{url}/v3/{method}", json.dumps(body).encode(), 30) as response:
        return json.load(response)


def test_cluster_restarts_with_the_alarm_and_shrinks_the_databases(start_cluster):
    cluster = start_cluster(nodes=3, allow_local_users=True)
    urls = [member["url"] for member in cluster.get_status()["etcd_members"]]
    for _ in range(20):
        call_etcd(urls[0], "kv/put", key="eA==", value=base64.b64encode(bytes(MIB)).decode())
    for path in cluster.directory.rglob("controller*.pid"):
        cluster.kill_process(path.stem)
    member_id = call_etcd(urls[0], "maintenance/status")["header"]["member_id"]
    call_etcd(urls[0], "maintenance/alarm", action="ACTIVATE", memberID=member_id, alarm="NOSPACE")

    cluster.start()
    cluster.create_volume("after-controllers")
    assert all(int(call_etcd(url, "maintenance/status")["dbSize"]) < 10 * MIB for url in urls)

    for path in cluster.directory.rglob("controller*.pid"):
        cluster.kill_process(path.stem)
    call_etcd(urls[0], "maintenance/alarm", action="ACTIVATE", memberID=member_id, alarm="NOSPACE")
    for path in cluster.directory.rglob("etcd*.pid"):
        cluster.kill_process(path.stem)
    cluster.start()
    cluster.create_volume("after-etcd")
