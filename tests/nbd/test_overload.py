"""Loads whose queues exceed a node's memory."""

import signal
import subprocess
import time
from pathlib import Path

from harness.cluster import MIB

MEMORY_MIB = 512
VOLUME_MIB = 64


def get_peak_resident_mib(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024


def test_reads_of_a_paused_gateway_stay_within_the_memory_of_a_node(start_cluster):
    cluster = start_cluster(
        policy="always-on",
        disk_profile="passthrough",
        settings={"node.memory_size": f"{MEMORY_MIB}M", "node.cache_size": 0},
    )
    uri = cluster.create_volume("share", VOLUME_MIB * MIB)
    connection = cluster.connect("share")
    for index in range(VOLUME_MIB):
        connection.pwrite(b"a" * MIB, index * MIB)
    manager_process_id = cluster.get_process_id(cluster.get_volume("share")["manager"])

    command = ["fio", "--name=reads", "--ioengine=nbd", f"--uri={uri}", "--rw=randread", "--bs=1M"]
    command += ["--thread", "--numjobs=16", "--iodepth=64", "--time_based", "--runtime=8"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
        time.sleep(2)
        cluster.send_signal("gateway1", signal.SIGSTOP)
        time.sleep(4)
        cluster.send_signal("gateway1", signal.SIGCONT)
    assert reader.returncode == 0
    assert get_peak_resident_mib(manager_process_id) < MEMORY_MIB
