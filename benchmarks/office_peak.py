"""Runs the peak of `office-week` or `provider-week` on several hosts, with faults.

Run each step on every host, with the same options. A host skips what is not its part.
  serve    Runs the daemons until SIGTERM, which kills them. With --start-at, on the directory of
           an earlier run, it measures a cold start.
  create   Creates and grants the volumes.
  load     Attaches all clients at --attach-at, and sends the load from --load-at.
`benchmarks.office_report` merges the output directories of all hosts.
"""

import argparse
import json
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle
from math import inf
from pathlib import Path
from typing import TypeVar

from benchmarks.clients import PROGRAM_DIRECTORY
from benchmarks.host_sampler import CLIENT_PROGRAM, sample_host
from benchmarks.hosts import Host, build_parser
from harness.cluster import KIB, MIB, JsonObject
from harness.commands import run_program
from harness.waiting import wait_until

T = TypeVar("T")

OFFICE_LOAD = PROGRAM_DIRECTORY / "office_load" / CLIENT_PROGRAM
REFERENCE_SIZES = {
    "disk.capacity": 900 * 10**9,
    "node.cache_size": 4096 * MIB,
    "manager.cache_block_size": 64 * KIB,
    "manager.read_ahead_size": 64 * KIB,
}
CONCURRENT_CALL_COUNT = 128
SCRAPE_INTERVAL_SECONDS = 30
SHED_PERCENT = 30
MAX_SNAPSHOT_COUNT = 15_000
RECOVERY_TIMEOUT_SECONDS = 600
STATUS_TARGET = "/v1/status?volume_limit=40"  # As in `spindown status`.
LEADER_LOOKUP_SECONDS = 3  # Every control host finds the leader before its kill.


def parse_arguments() -> argparse.Namespace:
    parser = build_parser(__doc__)
    parser.add_argument("step", choices=["serve", "create", "load"])
    parser.add_argument("--output-dir", required=True, type=Path, help="for the measurements")
    parser.add_argument(
        "--volumes-per-server",
        type=int,
        default=50,
        help="0 selects the large volumes of `office-week` (default: 50)",
    )
    parser.add_argument(
        "--size-divisor",
        type=int,
        choices=[1, 2, 4, 8, 16],
        default=16,
        help="of disks, volumes, caches and requests (default: 16)",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--start-at", type=float, metavar="UNIX_TIME", help="of the step serve")
    load = parser.add_argument_group("the step load; minutes count from --load-at")
    load.add_argument("--attach-at", type=float, metavar="UNIX_TIME")
    load.add_argument("--load-at", type=float, metavar="UNIX_TIME")
    load.add_argument(
        "--load-factors",
        type=float,
        nargs="+",
        default=[],
        help="for each minute, a multiple of 150 requests/s per node",
    )
    for name, description in {
        "host-loss": "the last of --hosts stops, without closing its connections",
        "leader-loss": "the leader is killed",
        "shed": f"{SHED_PERCENT}%% of the servers are shed",
        "restore": "the shed ends",
        "snapshot": f"up to {MAX_SNAPSHOT_COUNT} volumes get a snapshot",
    }.items():
        load.add_argument(f"--{name}-minute", type=float, help=description)
    options = parser.parse_args()
    if options.step == "load" and not (
        options.attach_at and options.load_at and options.load_factors
    ):
        parser.error("the step load needs --attach-at, --load-at and --load-factors")
    return options


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class OfficePeak:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._host = Host(options)
        self._api = self._host.api
        self._is_coordinator = options.address == options.control[-1]

    def serve(self) -> None:
        options = self._options
        settings = {key: size // options.size_divisor for key, size in REFERENCE_SIZES.items()}
        addresses = list(dict.fromkeys(options.control + options.hosts))
        peer_address = addresses[addresses.index(options.address) - 1]
        sleep_until(options.start_at or 0)
        with self._host.run_daemons(settings):
            if self._is_coordinator and options.start_at:
                threading.Thread(target=self._measure_cold_start, daemon=True).start()
            sample_host(
                options.address,
                peer_address,
                self._host.ports["echo"],
                options.dir,
                options.output_dir / "samples.jsonl",
            )

    def create(self) -> None:
        if not self._is_coordinator:
            return
        self._host.wait_for_nodes()
        bodies = [
            volume | {"preallocate": True, "wait_until_awake": False}
            for volume in self._list_volumes()
        ]
        self._run_phase("Create", partial(self._api.send_request, "POST", "/v1/volumes"), bodies)
        self._run_phase(
            "Grant", lambda grant: self._host.grant_volume(*grant), self._assign_clients()
        )

    def load(self) -> None:
        actions = list(self._list_load_actions())
        with ThreadPoolExecutor(len(actions) or 1) as pool:
            for future in [pool.submit(self._run_at, *action) for action in actions]:
                future.result()

    def _list_load_actions(self) -> Iterator[tuple[float, Callable[[], object]]]:
        """Yield this host's actions, each with its start in minutes."""
        options = self._options
        actions: list[tuple[bool, float | None, Callable[[], object]]] = [
            (options.address in self._host.gateway_hosts, -inf, self._run_client),
            (options.address == options.hosts[-1], options.host_loss_minute, self._stop_host),
            (
                options.address in self._host.controller_hosts,
                options.leader_loss_minute,
                self._kill_if_leader,
            ),
            (self._is_coordinator, -inf, self._scrape_metrics),
            (self._is_coordinator, options.host_loss_minute, self._measure_node_failover),
            (self._is_coordinator, options.leader_loss_minute, self._measure_leader_failover),
            (self._is_coordinator, options.shed_minute, self._shed_servers),
            (self._is_coordinator, options.restore_minute, self._restore_power),
            (self._is_coordinator, options.snapshot_minute, self._create_snapshots),
        ]
        for is_local, minute, action in actions:
            if is_local and minute is not None:
                yield minute, action

    def _run_at(self, minute: float, action: Callable[[], object]) -> None:
        sleep_until(self._options.load_at + 60 * minute)
        action()

    def _format_parameters(self, **fields: object) -> str:
        """Return the JSON argument of office_load."""
        names = ("seed", "size_divisor", "load_factors", "volumes_per_server")
        shared = {name: getattr(self._options, name) for name in names}
        return json.dumps({"node_count": self._host.node_count, **shared, **fields})

    def _list_volumes(self) -> list[JsonObject]:
        output = run_program(OFFICE_LOAD, "volumes", self._format_parameters()).stdout
        return [json.loads(line) for line in output.splitlines()]

    def _assign_clients(self) -> list[tuple[str, str]]:
        """Return each volume's name with the address of its client."""
        names = (volume["name"] for volume in self._list_volumes())
        return list(zip(names, cycle(self._host.gateway_hosts)))

    def _append_record(self, record: JsonObject) -> None:
        with open(self._options.output_dir / "control.jsonl", "a") as output:
            print(json.dumps(record), file=output)

    def _run_phase(self, name: str, operation: Callable[[T], object], items: Iterable[T]) -> None:
        """Record when each operation has completed. A failure does not end the phase."""
        start_time = time.monotonic()
        errors = []

        def measure_operation(item: T) -> float:
            try:
                operation(item)
            except OSError as error:
                errors.append(str(error))
            return round(time.monotonic() - start_time, 2)

        with ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as pool:
            seconds = list(pool.map(measure_operation, items))
        self._append_record({"phase": name, "seconds": seconds, "failed_count": len(errors)})
        print(f"{name}: {max(seconds)} s, {len(errors)} failed", *errors[:3], flush=True)

    def _run_client(self) -> None:
        options = self._options
        parameters = self._format_parameters(
            volume_names=[name for name, host in self._assign_clients() if host == options.address],
            uri_format=self._host.get_uri("{}"),
            attach_unix_time=options.attach_at,
            start_unix_time=options.load_at,
        )
        with open(options.output_dir / "client.jsonl", "w") as output:
            subprocess.run([OFFICE_LOAD, "run", parameters], stdout=output, check=True)

    def _scrape_metrics(self) -> None:
        load_at = self._options.load_at
        self._append_record({"load_at": load_at})
        end_second = 60 * len(self._options.load_factors)
        for second in range(0, end_second + 1, SCRAPE_INTERVAL_SECONDS):
            sleep_until(load_at + second)
            with suppress(OSError):
                self._api.fetch_leader_host()  # A standby answers a scrape by itself.
                lines = self._api.fetch_text("GET", "/metrics").splitlines()
                totals = (line for line in lines if 'node="' not in line and line[:1] != "#")
                self._append_record({"second": second, "metrics": "\n".join(totals)})
            self._run_phase("Status", partial(self._api.fetch_text, "GET"), [STATUS_TARGET])

    def _wait_until_volumes_serve(self, lost_host: str | None) -> None:
        def are_volumes_serving() -> bool:
            with suppress(OSError):
                status = self._api.send_request("GET", f"{STATUS_TARGET}&cached=true")
                is_detected = not any(
                    node["power_state"] == "on" and node["address"].startswith(f"{lost_host}:")
                    for node in status["nodes"]
                )
                return is_detected and not status["volume_summary"]["state_counts"]["recovering"]
            return False

        poll_seconds = 0.1 if lost_host else 1
        wait_until(
            are_volumes_serving, "every volume serves", RECOVERY_TIMEOUT_SECONDS, poll_seconds
        )

    def _measure_cold_start(self) -> None:
        self._run_phase("Cold start", self._wait_until_volumes_serve, [None])

    def _measure_node_failover(self) -> None:
        self._run_phase("Node failover", self._wait_until_volumes_serve, self._options.hosts[-1:])

    def _stop_host(self) -> None:
        self._host.signal_servers(signal.SIGSTOP)

    def _kill_if_leader(self) -> None:
        if self._wait_for_leader_loss() == self._options.address:
            self._host.signal_daemon("controller", signal.SIGKILL)

    def _wait_for_leader_loss(self) -> str:
        """Return the host of the leader, at the time of its kill."""
        leader_host = self._api.fetch_leader_host()
        loss_time = self._options.load_at + 60 * self._options.leader_loss_minute
        sleep_until(loss_time + LEADER_LOOKUP_SECONDS)
        return leader_host

    def _measure_leader_failover(self) -> None:
        grant = self._assign_clients()[0]
        old_leader = self._wait_for_leader_loss()

        def is_command_served() -> bool:
            with suppress(OSError):
                self._host.grant_volume(*grant)
                return self._api.fetch_leader_host() != old_leader
            return False

        self._run_phase(
            "Leader failover",
            partial(wait_until, is_command_served, poll_interval_seconds=0.1),
            ["the new leader serves a command"],
        )

    def _shed_servers(self) -> None:
        def set_cap(body: JsonObject) -> None:
            outcome = self._api.send_request("PUT", "/v1/power/cap", body)
            print({key: value for key, value in outcome.items() if not isinstance(value, list)})

        self._run_phase("Shed", set_cap, [{"shed_percent": SHED_PERCENT}])

    def _restore_power(self) -> None:
        self._run_phase("Restore", partial(self._api.send_request, "DELETE"), ["/v1/power/cap"])

    def _create_snapshots(self) -> None:
        volumes = self._list_volumes()[:MAX_SNAPSHOT_COUNT]
        bodies = [{"snapshots": [f"{volume['name']}@peak"]} for volume in volumes]
        self._run_phase(
            "Snapshot", partial(self._api.send_request, "POST", "/v1/snapshots"), bodies
        )


def main() -> None:
    options = parse_arguments()
    options.output_dir.mkdir(parents=True, exist_ok=True)
    getattr(OfficePeak(options), options.step)()


if __name__ == "__main__":
    main()
