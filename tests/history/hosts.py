"""The daemons of a cluster as separate hosts in private network and PID namespaces.

Each host has its own loopback address and group ID. nftables marks a connection with the group
ID of its initiator, and can so drop the packets from any host to any other.
"""

import asyncio
import json
import os
import signal
import subprocess
import time
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from harness.cluster import CRASH_MARKERS, JsonObject
from harness.commands import BINARY, run_program, run_spindown
from harness.stored_state import decode_fields

T = TypeVar("T")
CommandResult = subprocess.CompletedProcess[str]

ETCD_HOSTS = ["etcd1", "etcd2", "etcd3"]
CONTROLLER_HOSTS = ["controller1", "controller2"]
GATEWAY_HOSTS = ["gateway1", "gateway2"]
CONTROL_HOSTS = ETCD_HOSTS + CONTROLLER_HOSTS + GATEWAY_HOSTS
NODE_NAMES = [f"n{number:02}" for number in range(1, 100)]
# "client" is this process, which has the group ID 0.
HOST_NUMBERS = {
    host: number for number, host in enumerate(["client", *CONTROL_HOSTS, *NODE_NAMES], start=1)
}
PORT = 20000
TIMEOUT_EXIT_CODE = 124


def get_ip_address(host: str) -> str:
    return f"127.9.0.{HOST_NUMBERS[host]}"


def get_address(host: str, port_offset: int = 0) -> str:
    return f"{get_ip_address(host)}:{PORT + port_offset}"


def get_group_id(host: str) -> int:
    return 0 if host == "client" else 50000 + HOST_NUMBERS[host]


async def wait_until(
    condition: Callable[[], Awaitable[T | None]], timeout_seconds: float
) -> T | None:
    """Return the first true result of condition, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := await condition()) and time.monotonic() < deadline:
        await asyncio.sleep(0.3)
    return result or None


async def run_async(*arguments: object, timeout_seconds: float = 60) -> CommandResult:
    command = [str(argument) for argument in arguments]
    process = await asyncio.create_subprocess_exec(
        *command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    try:
        output, errors = await asyncio.wait_for(process.communicate(), timeout_seconds)
    except asyncio.TimeoutError:
        with suppress(ProcessLookupError):
            process.kill()
        return CommandResult(command, TIMEOUT_EXIT_CODE, "", f"timeout of {timeout_seconds} s")
    return CommandResult(command, await process.wait(), output.decode(), errors.decode())


def run_nft(*lines: str) -> None:
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Hosts:
    def __init__(self, directory: Path, settings: Mapping[str, object]) -> None:
        assert os.getpid() == 1, "Hosts requires private namespaces"
        self.directory = directory
        self.settings = [f"--set={key}={value}" for key, value in settings.items()]
        self.credentials_directory = directory / "credentials"
        self.racks: dict[str, str] = {}  # By node name.
        self.unused_node_names = iter(NODE_NAMES)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.blocked_links: Counter[tuple[str, str]] = Counter()

    def start_control_hosts(self) -> None:
        run_program("ip", "link", "set", "lo", "up")
        run_nft(
            "add table ip history",
            "add chain ip history input { type filter hook input priority 0; }",
            "add chain ip history output { type filter hook output priority 0; }",
            *(
                f"add rule ip history output ct state new meta skgid {get_group_id(host)} "
                f"ct mark set {number}"
                for host, number in HOST_NUMBERS.items()
            ),
        )
        # This setting of the namespace keeps the marks of retransmissions after a partition.
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")
        run_spindown("credentials", "create", "--dir", self.credentials_directory)
        for host in CONTROL_HOSTS:
            self.start_host(host, *["--bootstrap"] * (host in ETCD_HOSTS))

    def add_node(self, rack: str) -> None:
        name = next(self.unused_node_names)
        self.racks[name] = rack
        self.start_host(name)

    def list_hosts(self) -> list[str]:
        return CONTROL_HOSTS + list(self.racks)

    def build_arguments(self, host: str) -> list[object]:
        credentials = ["--credentials", self.credentials_directory]
        common = [*credentials, "--listen", get_address(host)]
        if host in ETCD_HOSTS:
            members = ",".join(map(get_address, ETCD_HOSTS))
            return ["etcd", *common, "--dir", self.directory / host, "--members", members]
        common += ["--etcd", ",".join(f"http://{get_address(name)}" for name in ETCD_HOSTS)]
        common += self.settings
        if host in CONTROLLER_HOSTS:
            return ["controller", *common, "--api-listen", get_address(host, 1)]
        if host in GATEWAY_HOSTS:
            return ["gateway", *common, "--name", host]
        return [
            *("bmc", *credentials, "--listen", get_address(host, 1), *self.settings),
            *("--dir", self.directory / f"bmc-{host}", "--", BINARY, "daemon", "node", *common),
            *("--name", host, "--dir", self.directory / host, "--rack", self.racks[host]),
            *("--bmc-url", f"http://{get_address(host, 1)}/redfish/v1/Systems/1"),
        ]

    def start_host(self, host: str, *extra_arguments: str) -> None:
        with (self.directory / f"{host}.log").open("a") as log_file:
            self.processes[host] = subprocess.Popen(
                [str(BINARY), "daemon", *map(str, self.build_arguments(host)), *extra_arguments],
                stdout=log_file,
                stderr=log_file,
                group=get_group_id(host),
                # Otherwise a paused daemon gets SIGHUP when the caller's shell exits.
                start_new_session=True,
                env=os.environ | {"GOMAXPROCS": "2"},
            )

    def restart_exited_hosts(self) -> dict[str, int]:
        """Restart daemons as systemd does, and return their exit codes."""
        exit_codes = {
            host: exit_code
            for host, process in self.processes.items()
            if (exit_code := process.poll()) is not None
        }
        for host in exit_codes:
            self.start_host(host)
        return exit_codes

    def list_process_ids(self, host: str, role: str | None = None) -> list[int]:
        """Return the host's processes, or only those of `spindown daemon ROLE`."""
        process_ids = []
        for entry in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if os.stat(f"/proc/{entry}").st_gid == get_group_id(host):
                    arguments = Path("/proc", entry, "cmdline").read_text().split("\0")
                    if len(arguments) > 2 and role in (None, arguments[2]):
                        process_ids.append(int(entry))
        return process_ids

    def signal_host(self, host: str, signal_number: int, role: str | None = None) -> None:
        for process_id in self.list_process_ids(host, role):
            with suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def kill_host(self, host: str) -> None:
        while self.list_process_ids(host):
            self.signal_host(host, signal.SIGKILL)
            time.sleep(0.002)
        if process := self.processes.pop(host, None):
            process.kill()
            process.wait()

    def update_links(self, links: Iterable[tuple[str, str]], block_count: int) -> None:
        """Add block_count, 1 or -1, to the blocks of the packets of each (source, target)."""
        for link in links:
            self.blocked_links[link] += block_count
        rules = [
            f"add rule ip history input ct mark {HOST_NUMBERS[initiator]} ct original ip daddr "
            f"{get_ip_address(listener)} ct direction {direction} drop"
            for source, target in +self.blocked_links
            for initiator, listener, direction in (
                (source, target, "original"),
                (target, source, "reply"),
            )
        ]
        run_nft("flush chain ip history input", *rules)

    async def run_command(self, *arguments: object, timeout_seconds: float = 20) -> CommandResult:
        endpoints = ",".join(f"http://{get_address(host, 1)}" for host in CONTROLLER_HOSTS)
        token_path = self.credentials_directory / "administrator.token"
        options = ("--endpoint", endpoints, "--token-file", token_path)
        return await run_async(BINARY, *arguments, *options, timeout_seconds=timeout_seconds)

    async def query_json(self, *arguments: object) -> JsonObject | None:
        result = await self.run_command(*arguments, "--json", timeout_seconds=6)
        return dict(json.loads(result.stdout)) if result.returncode == 0 else None

    async def get_status(self) -> JsonObject | None:
        return await self.query_json("status")

    async def list_readable_homes(self, status: JsonObject) -> dict[int, list[set[str]]]:
        """Return, by volume ID, the nodes with a readable home of each run. Empty without etcd.

        The API has only the desired placement, so this decodes each VolumeState of src/schema.txt.
        """
        bounds = {"key": b"/spindown/volume-states/", "range_end": b"/spindown/volume-states0"}
        body = json.dumps({name: b64encode(key).decode() for name, key in bounds.items()})
        for host in ETCD_HOSTS:
            url = f"http://{get_address(host)}/v3/kv/range"
            result = await run_async("curl", "-sf", "--noproxy", "*", "-m", 1, "-d", body, url)
            if result.returncode == 0:
                break
        node_names = {node["id"]: node["name"] for node in status["nodes"]}
        entries = json.loads(result.stdout or "{}").get("kvs", [])
        # A format version precedes each message, and a checksum follows it.
        messages = [b64decode(entry["value"])[1:].rpartition(b"#crc32c=")[0] for entry in entries]
        return {
            int(state[1][0]): [
                {
                    node_names.get(int(decode_fields(home[2][0])[1][0]), "removed")
                    for home in map(decode_fields, run[1])
                    if home[4] != [b"0"]
                }
                for run in map(decode_fields, state[5])
            ]
            for state in map(decode_fields, messages)
        }

    def list_disk_paths(self, node: str) -> list[Path]:
        return sorted(
            path for path in (self.directory / node).glob("*") if path.suffix in (".log", ".homes")
        )

    def list_crash_lines(self) -> list[str]:
        paths = [*self.directory.glob("*.log"), *self.directory.glob("bmc-*/*.log")]
        return [
            f"{path.relative_to(self.directory)}: {line}"
            for path in paths
            if path.stem not in ETCD_HOSTS
            for line in path.read_text(errors="replace").splitlines()
            if any(marker in line.lower() for marker in CRASH_MARKERS)
        ]
