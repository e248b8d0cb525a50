"""Saturates a cluster on several hosts. Start it on each of them, and add up their rates."""

import json
import time

from benchmarks.clients import start_block_load
from benchmarks.hosts import Host, build_parser, run_host
from benchmarks.scenarios import Load
from harness.cluster import KIB, MIB

SETTINGS = {
    "disk.profile": "passthrough",
    "policy.name": "always-on",
    "policy.shed_reserve_percent": 0,
}
VOLUMES_PER_HOST = 16
VOLUME_SIZE = 4 * MIB
READS = Load(write_share=0, queue_depth=16)
WRITES = Load(write_share=1, queue_depth=8)
LOAD_SECONDS = 10
ROUND_COUNT = 3


def measure_throughput(host: Host, address: str, start_time: float) -> None:
    names = [f"{address}-{index}" for index in range(VOLUMES_PER_HOST)]
    for name in names:
        host.call_api("POST", "/v1/volumes", {"name": name, "size_bytes": VOLUME_SIZE})
        host.grant_volume(name, address)
    with start_block_load([host.get_uri(name) for name in names]) as run_load:
        run_load(Load(1, 1, 16 * KIB, is_sequential=True), 0)
        assert time.time() < start_time, "the preparation ended after --load-at"
        # Meanwhile, the policy adds log disks for the write rate.
        run_load(WRITES, start_time - time.time())
        for load in ROUND_COUNT * [WRITES, READS]:
            print(json.dumps({"load": str(load), **run_load(load, LOAD_SECONDS)}), flush=True)
        run_load(Load(0, 1, 16 * KIB, is_sequential=True), 0)


def main() -> None:
    options = build_parser(__doc__).parse_args()
    with run_host(options, SETTINGS) as host:
        host.wait_for_nodes()
        measure_throughput(host, options.address, options.load_at)
        time.sleep(2 * LOAD_SECONDS)  # The other hosts verify their volumes through this one.


if __name__ == "__main__":
    main()
