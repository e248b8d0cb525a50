"""Loss of a cluster's metadata."""

import shutil

from harness.cluster import Cluster
from harness.waiting import wait_until


def destroy_etcd(cluster: Cluster) -> None:
    for name in ("etcd1", "etcd2", "etcd3"):
        cluster.kill_process(name)
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd")


def restore_without_volume(cluster: Cluster, data: bytes) -> None:
    """Write data to a new volume, and lose all records of it. The cluster stays stopped."""
    backup_path = cluster.directory / "backup.metadata"
    cluster.run("metadata", "backup", backup_path)
    cluster.create_volume("omitted")
    cluster.connect("omitted").pwrite(data, 0)
    cluster.run("volume", "wake", "omitted")
    cluster.wait_for_volume("omitted", offloaded_bytes=0)
    flags = [f"--missing-journal={name}" for name in cluster.get_nodes()]
    destroy_etcd(cluster)
    for path in cluster.directory.glob("nodes/*/*.journal"):
        path.unlink()
    cluster.run("metadata", "restore", backup_path, *flags)


def create_unlisted_volume(cluster: Cluster, data: bytes) -> str:
    """Call restore_without_volume, start the cluster, and return the ID in `unlisted list`."""
    restore_without_volume(cluster, data)
    cluster.start()
    wait_until(
        lambda: int(cluster.get_status()["capacity"]["unlisted_bytes"]) == 2 * 2**26,
        "both homes of the omitted volume are unlisted",
    )
    (unlisted,) = cluster.run_json("unlisted", "list")["unlisted"]
    return str(unlisted["id"])
