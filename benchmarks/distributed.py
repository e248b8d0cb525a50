"""Saturates a cluster on several hosts. Start it on each of them, and add up their rates."""

import json
import time
from collections.abc import Iterable, Iterator
from itertools import count, islice

from benchmarks.clients import start_block_load
from benchmarks.hosts import Host, build_parser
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


def create_volumes(host: Host, address: str, is_remote_only: bool) -> Iterator[str]:
    """Yield the names of new volumes. is_remote_only skips those managed on this host."""
    local_nodes = {node["name"] for node in host.api.fetch_nodes() if node["rack"] == address}
    for index in count():
        name = f"{address}-{index}"
        body = {"name": name, "size_bytes": VOLUME_SIZE}
        volume = host.api.send_request("POST", "/v1/volumes", body)
        if not is_remote_only or volume["manager"] not in local_nodes:
            host.grant_volume(name, address)
            yield name


def measure_throughput(host: Host, names: Iterable[str], start_time: float) -> None:
    with start_block_load([host.get_uri(name) for name in names]) as run_load:
        run_load(Load(1, 1, 16 * KIB, is_sequential=True), 0)
        assert time.time() < start_time, "the preparation ended after --load-at"
        # Meanwhile, the policy adds log disks for the write rate.
        run_load(WRITES, start_time - time.time())
        for load in ROUND_COUNT * [WRITES, READS]:
            print(json.dumps({"load": str(load), **run_load(load, LOAD_SECONDS)}), flush=True)
        run_load(Load(0, 1, 16 * KIB, is_sequential=True), 0)


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument(
        "--remote-only",
        action="store_true",
        help="use only volumes managed on other hosts, so that every request crosses the network",
    )
    parser.add_argument(
        "--load-at", required=True, type=float, metavar="UNIX_TIME", help="start of the load"
    )
    options = parser.parse_args()
    host = Host(options)
    with host.run_daemons(SETTINGS):
        host.wait_for_nodes()
        names = create_volumes(host, options.address, options.remote_only)
        measure_throughput(host, islice(names, VOLUMES_PER_HOST), options.load_at)
        time.sleep(2 * LOAD_SECONDS)  # The other hosts verify their volumes through this one.


if __name__ == "__main__":
    main()
