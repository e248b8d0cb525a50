"""Runs the peak of `office-week` on several hosts. Start it on each; it serves until SIGTERM.

Each client writes DIR/intervals.jsonl, for `benchmarks.office_report`.
"""

import argparse
import json
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle, pairwise
from threading import Timer

from benchmarks.clients import PROGRAM_DIRECTORY
from benchmarks.hosts import Host, build_parser, run_host
from benchmarks.phases import print_request_profile
from benchmarks.tables import print_header, print_row
from harness.cluster import KIB, MIB, JsonObject
from harness.commands import run_program
from harness.waiting import wait_until

OFFICE_LOAD = PROGRAM_DIRECTORY / "office_load" / "office_load"
REFERENCE_SIZES = {
    "disk.capacity": 900 * 10**9,
    "node.cache_size": 4096 * MIB,
    "manager.cache_block_size": 64 * KIB,
    "manager.read_ahead_size": 64 * KIB,
}
CONCURRENT_CALL_COUNT = 64
PREPARATION_TIMEOUT_SECONDS = 900
POLL_INTERVAL_SECONDS = 5
SHED_PERCENT = 30


def parse_arguments() -> argparse.Namespace:
    parser = build_parser(__doc__)
    parser.add_argument(
        "--load-factors",
        required=True,
        type=float,
        nargs="+",
        help="for each minute, a multiple of the peak of 150 requests/s per node",
    )
    parser.add_argument(
        "--size-divisor",
        type=int,
        choices=[1, 2, 4, 8, 16],
        default=16,
        help="of disks, volumes, caches and requests (default: 16)",
    )
    parser.add_argument(
        "--clients-at-managers",
        action="store_true",
        help="attach each volume on the host of its manager (default: round robin)",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shed-minute", type=float, help=f"when to shed {SHED_PERCENT}%%")
    return parser.parse_args()


def format_parameters(host: Host, options: argparse.Namespace, **fields: object) -> str:
    """Return the JSON argument of office_load."""
    shared = {name: getattr(options, name) for name in ("seed", "size_divisor", "load_factors")}
    return json.dumps({"node_count": host.node_count, **shared, **fields})


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def list_volumes(host: Host, options: argparse.Namespace) -> list[JsonObject]:
    output = run_program(OFFICE_LOAD, "volumes", format_parameters(host, options)).stdout
    return [json.loads(line) for line in output.splitlines()]


def create_volumes(host: Host, volumes: list[JsonObject]) -> None:
    bodies = [volume | {"preallocate": True, "wait_until_awake": False} for volume in volumes]
    with ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as pool:
        list(pool.map(partial(host.call_api, "POST", "/v1/volumes"), bodies))


def fetch_volumes(host: Host) -> list[JsonObject]:
    return list(host.call_api("GET", "/v1/volumes?cached=true")["volumes"])


def select_clients(host: Host, volume_names: list[str], prefers_manager: bool) -> dict[str, str]:
    """Return the address of the client of each volume."""
    clients = dict(zip(volume_names, cycle(host.gateway_hosts)))
    if prefers_manager:
        racks = {node["name"]: node["rack"] for node in host.fetch_nodes()}
        for volume in fetch_volumes(host):
            if (address := racks.get(volume["manager"])) in host.gateway_hosts:
                clients[volume["name"]] = address
    return clients


def grant_volumes(host: Host, clients: dict[str, str]) -> None:
    *grants, last_grant = clients.items()
    with ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as pool:
        list(pool.map(lambda grant: host.grant_volume(*grant), grants))
    host.grant_volume(*last_grant)  # The clients wait for this one.


def shed_servers(host: Host) -> None:
    result = host.call_api("PUT", "/v1/power/cap", {"shed_percent": SHED_PERCENT})
    summary = {
        key: len(value) if isinstance(value, list) else value for key, value in result.items()
    }
    print("Shed:", json.dumps(summary), flush=True)


def sum_metric(metrics: str, series_pattern: str) -> float:
    return sum(map(float, re.findall(rf"^spindown_{series_pattern}\S* (\S+)$", metrics, re.M)))


def print_cluster_states(host: Host, options: argparse.Namespace) -> None:
    print_header(["Minute", "Servers on", "Disks spinning", "Watts", "Reads", "Reads from a disk"])
    patterns = [
        "powered_machines",
        'disks{state="(?:active|idle)"',
        "power_watts",
        "volume_reads_total",
        "volume_home_reads_total",
    ]
    scrapes = []
    for minute in range(len(options.load_factors) + 1):
        sleep_until(options.load_at + 60 * minute)
        metrics = host.fetch_text("GET", "/metrics")
        print_row([minute, *(sum_metric(metrics, pattern) for pattern in patterns)])
        scrapes.append(metrics)
    for minute, (earlier_metrics, metrics) in enumerate(pairwise(scrapes)):
        print(f"\nMinute {minute} to {minute + 1}")
        print_request_profile(earlier_metrics, metrics)


def run_control_host(host: Host, options: argparse.Namespace) -> None:
    host.wait_for_nodes()
    volumes = list_volumes(host, options)
    create_volumes(host, volumes)
    names = [volume["name"] for volume in volumes]
    grant_volumes(host, select_clients(host, names, options.clients_at_managers))
    print(f"Ready {options.load_at - time.time():.0f} s before --load-at", flush=True)
    if options.shed_minute is not None:
        shed = Timer(options.load_at + 60 * options.shed_minute - time.time(), shed_servers, [host])
        shed.daemon = True
        shed.start()
    print_cluster_states(host, options)


def is_granted(host: Host, volume_name: str) -> bool:
    with suppress(OSError):
        return bool(
            host.call_api("GET", f"/v1/volumes/{volume_name}?cached=true")["allowed_clients"]
        )
    return False


def run_client(host: Host, options: argparse.Namespace) -> None:
    last_name = list_volumes(host, options)[-1]["name"]
    wait_until(
        lambda: is_granted(host, last_name),
        "the volumes are granted",
        PREPARATION_TIMEOUT_SECONDS,
        POLL_INTERVAL_SECONDS,
    )
    names = [
        volume["name"]
        for volume in fetch_volumes(host)
        if options.address in volume["allowed_clients"]
    ]
    parameters = format_parameters(
        host,
        options,
        volume_names=names,
        uri_format=host.get_uri("{}"),
        start_unix_time=options.load_at,
    )
    with open(options.dir / "intervals.jsonl", "w") as output:
        subprocess.run([OFFICE_LOAD, "run", parameters], stdout=output, check=True)


def main() -> None:
    options = parse_arguments()
    settings = {key: size // options.size_divisor for key, size in REFERENCE_SIZES.items()}
    with run_host(options, settings) as host:
        assert options.control not in host.gateway_hosts, "--control cannot run a client"
        if options.address == options.control:
            run_control_host(host, options)
        elif options.address in host.gateway_hosts:
            run_client(host, options)
        signal.pause()


if __name__ == "__main__":
    main()
