"""Starts each system under test with the volumes of a scenario."""

from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from subprocess import CompletedProcess
from tempfile import TemporaryDirectory

from benchmarks.ceph import run_ceph
from benchmarks.scenarios import Scenario
from harness.cluster import Cluster
from harness.commands import BINARY, run_program
from harness.ports import reserve_ports

SERVER_COUNT = 4


@dataclass(frozen=True)
class RunningSystem:
    directory: Path
    targets: list[str]
    process_ids: Collection[int]
    # Returns the acknowledged data that has not reached its final location.
    get_backlog_bytes: Callable[[], int] = lambda: 0


class BenchmarkCluster(Cluster):
    """A cluster of a given binary."""

    def __init__(self, directory: Path, base_port: int, binary: Path) -> None:
        super().__init__(directory, base_port)
        self.binary = binary

    def run(self, *arguments: object, exit_code: int | None = 0) -> CompletedProcess[str]:
        return run_program(self.binary, *arguments, "--dir", self.directory, exit_code=exit_code)


@contextmanager
def own_cluster(base_port: int, binary: Path) -> Iterator[Cluster]:
    """Yield a cluster that is not yet created, and afterwards stop and delete it."""
    with TemporaryDirectory(prefix="spindown-benchmark-") as directory:
        cluster = BenchmarkCluster(Path(directory), base_port, binary)
        try:
            yield cluster
        finally:
            cluster.run("cluster", "down", exit_code=None)


def create_cluster(cluster: Cluster, settings: Mapping[str, object], **options: object) -> None:
    """Start `cluster` in real time, with disks of the reference capacity."""
    cluster.create({"disk.capacity": 900 * 10**9, **settings}, time_scale=1, **options)


@contextmanager
def run_cluster(
    base_port: int, settings: Mapping[str, object], binary: Path = BINARY, **options: object
) -> Iterator[Cluster]:
    with own_cluster(base_port, binary) as cluster:
        create_cluster(cluster, settings, **options)
        yield cluster


def create_scenario_cluster(cluster: Cluster, scenario: Scenario) -> None:
    if scenario.cache_size is None:
        cluster.run("cluster", "up", "--disk-profile=passthrough", "--base-port", cluster.base_port)
        return
    create_cluster(
        cluster,
        # Logs of this size fill within seconds unless reclaim keeps up.
        {"disk.log_capacity": "4G", "node.cache_size": scenario.cache_size},
        nodes=SERVER_COUNT,
        disks_per_node=2 if scenario.is_offloaded else 1,
        disk_profile="passthrough",
        policy="offload" if scenario.is_offloaded else "always-on",
        tls=scenario.uses_tls,
    )


def grant_tls_targets(cluster: Cluster, volume_names: Collection[str]) -> list[str]:
    """Return the URIs through which a new client certificate opens the volumes."""
    certificates = cluster.create_client_certificates("benchmark")
    for name in volume_names:
        cluster.run("volume", "grant", name, certificates.name)
    return [
        f"nbds://127.0.0.1:{cluster.base_port}/{name}?tls-certificates={certificates}"
        for name in volume_names
    ]


@contextmanager
def start_spindown(binary: Path, scenario: Scenario) -> Iterator[RunningSystem]:
    with reserve_ports() as port, own_cluster(port, binary) as cluster:
        create_scenario_cluster(cluster, scenario)
        names = list_volume_names(scenario)
        targets = [cluster.create_volume(name, scenario.data_size // len(names)) for name in names]
        if scenario.uses_tls:
            targets = grant_tls_targets(cluster, names)
        sleeping_names = names if scenario.is_offloaded else []
        for name in sleeping_names:
            cluster.run("volume", "sleep", name)
        yield RunningSystem(
            cluster.directory,
            targets,
            cluster.list_process_ids(),
            lambda: sum(volume["offloaded_bytes"] for volume in cluster.get_status()["volumes"]),
        )
        for name in sleeping_names:
            assert cluster.get_volume(name)["state"] == "sleeping", f"volume {name} woke up"


@contextmanager
def start_ceph(scenario: Scenario) -> Iterator[RunningSystem]:
    with (
        reserve_ports() as port,
        TemporaryDirectory(prefix="ceph-benchmark-") as directory,
        run_ceph(Path(directory), port, SERVER_COUNT) as process_ids,
    ):
        names = list_volume_names(scenario)
        for name in names:
            size = f"{scenario.data_size // len(names)}B"
            run_program("rbd", "create", name, "--size", size, "--image-feature", "layering")
        yield RunningSystem(Path(directory), [f"rbd:{name}" for name in names], process_ids)


def list_volume_names(scenario: Scenario) -> list[str]:
    return [f"volume{index}" for index in range(scenario.volume_count)]
