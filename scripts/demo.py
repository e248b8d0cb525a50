#!/usr/bin/python3
"""Runs a cluster through a sleep cycle with a crash, verifies every byte and prints the saving."""

import argparse
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

import nbd

MIB = 1024 * 1024
VOLUME_NAMES = ("share", "database")
# The volumes are thin: they span many disks, and only the written regions use host storage.
VOLUME_SIZE = 3 * MIB * MIB
REGION_SIZE = MIB
REGION_OFFSETS = range(0, VOLUME_SIZE, VOLUME_SIZE // 32)
PERIODIC_WRITE_SIZE = 16 * 1024
TIME_SCALE = 10
SAMPLE_INTERVAL_SECONDS = 4
WATTS_PER_BAR_CHARACTER = 5


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class CheckedVolume:
    """An NBD connection with a copy of the contents that the volume must have."""

    def __init__(self, uri: str) -> None:
        self.uri = uri
        self.expected_regions = {offset: bytearray(REGION_SIZE) for offset in REGION_OFFSETS}
        self.connection = nbd.NBD()
        self.connection.connect_uri(uri)

    def write_random_data(self, region_offset: int, size: int) -> None:
        data = random.randbytes(size)
        offset = random.randrange(0, REGION_SIZE, size)
        self.connection.pwrite(data, region_offset + offset)
        self.expected_regions[region_offset][offset : offset + size] = data

    def verify_contents(self) -> None:
        for offset, expected in self.expected_regions.items():
            if self.connection.pread(REGION_SIZE, offset) != expected:
                raise ValueError(f"{self.uri} returned wrong data in the region at offset {offset}")
        print(f"  {self.uri}: all {len(REGION_OFFSETS) * REGION_SIZE} written bytes are correct.")


class Demo:
    def __init__(self, binary: str, directory: str) -> None:
        self.binary = binary
        self.directory = directory
        self.volumes: list[CheckedVolume] = []
        self.start_time = time.monotonic()

    def run_command(self, *arguments: str) -> str:
        command = [self.binary, *arguments, "--dir", self.directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def print_power_sample(self) -> None:
        status = self.get_status()
        disks = [disk for node in status["nodes"] for disk in node["disks"]]
        states = Counter(disk["state"] for disk in disks)
        watts = sum(disk["watts"] for disk in disks)
        bar = "#" * round(watts / WATTS_PER_BAR_CHARACTER)
        offloaded_mib = sum(volume["offloaded_bytes"] for volume in status["volumes"]) / MIB
        print(
            f"  {time.monotonic() - self.start_time:3.0f} s {watts:6.1f} W {bar:<28}"
            f" {states['active'] + states['idle']:2}/{len(disks)} disks spinning,"
            f" {offloaded_mib:4.1f} MiB off-loaded",
            flush=True,
        )

    def run_step(self, title: str, action: Callable[[], None]) -> None:
        """Run action, and print the power of the disks until it has finished."""
        print(f"\n{title}", flush=True)
        with ThreadPoolExecutor(max_workers=1) as executor:
            completion = executor.submit(action)
            while not wait([completion], timeout=SAMPLE_INTERVAL_SECONDS).done:
                self.print_power_sample()
            completion.result()
        self.print_power_sample()

    def fill_volumes(self) -> None:
        for name in VOLUME_NAMES:
            uri = self.run_command("volume", "create", name, f"--size={VOLUME_SIZE}").strip()
            print(f"  {uri}")
            self.volumes.append(CheckedVolume(uri))
            for offset in REGION_OFFSETS:
                self.volumes[-1].write_random_data(offset, REGION_SIZE)

    def change_volume_states(self, command: str) -> None:
        for name in VOLUME_NAMES:
            self.run_command("volume", command, name)

    def write_periodically(self, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            for volume in self.volumes:
                volume.write_random_data(random.choice(REGION_OFFSETS), PERIODIC_WRITE_SIZE)
            time.sleep(0.2)

    def kill_manager(self) -> None:
        status = self.get_status()
        volume = status["volumes"][0]
        node = next(node for node in status["nodes"] if node["name"] == volume["manager"])
        os.kill(node["pid"], signal.SIGKILL)
        print(f"  Sent SIGKILL to {node['name']}, the manager of {volume['name']}.")
        self.write_periodically(SAMPLE_INTERVAL_SECONDS)
        manager = self.get_status()["volumes"][0]["manager"]
        print(f"  The same NBD connection now writes through {manager}.")

    def verify_volumes(self) -> None:
        for volume in self.volumes:
            volume.verify_contents()

    def run(self, night_seconds: float) -> None:
        print(f"Disk delays and policy timers run {TIME_SCALE} times faster than real time.")
        options = ["--nodes=6", f"--time-scale={TIME_SCALE}", f"--base-port={find_free_port()}"]
        self.run_command("cluster", "up", *options)
        self.run_step("1. Create two volumes and fill them over NBD.", self.fill_volumes)
        self.run_step(
            "2. Write while they are awake.", lambda: self.write_periodically(night_seconds / 4)
        )
        self.run_step("3. Put them to sleep.", lambda: self.change_volume_states("sleep"))
        self.run_step(
            "4. Write while they sleep. The writes go to logs on two servers.",
            lambda: self.write_periodically(night_seconds),
        )
        self.run_step("5. Kill a manager.", self.kill_manager)
        self.run_step("6. Wake the volumes.", lambda: self.change_volume_states("wake"))
        self.run_step("7. Verify every byte.", self.verify_volumes)
        print(f"\n{self.run_command('power', 'report')}")
        disks = json.loads(self.run_command("power", "report", "--json"))["disks"]
        print(
            f"Metered disk energy was {disks['estimated_saving_percent']:.0f}% below the estimate"
            " for disks that never sleep."
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="spindown", help="path of the spindown binary")
    parser.add_argument("--night-seconds", type=float, default=40, help="duration of step 4")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="spindown-demo-") as directory:
        demo = Demo(arguments.binary, directory)
        try:
            demo.run(arguments.night_seconds)
        except (subprocess.CalledProcessError, nbd.Error, ValueError) as error:
            sys.exit(f"The demo failed: {error}")
        except KeyboardInterrupt:
            sys.exit("The demo was interrupted.")
        finally:
            command = [arguments.binary, "cluster", "down", "--dir", directory]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=False)


if __name__ == "__main__":
    main()
