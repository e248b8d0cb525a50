"""The second guest of test_export_failover.py: an export host of the first guest's cluster.

It exports each volume with the label `peer_protocol`, and syncs its exports once for each
label `peer_sync`. A cluster without TLS is reachable only on loopback, so both guests relay.
"""

import json
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from harness.commands import run_program, run_spindown
from harness.guest import is_guest

CLUSTER_ADDRESS = "10.0.0.1"
PEER_ADDRESS = "10.0.0.2"
SETUP_PORT = 7000
INITIATORS = {
    "nvme-tcp": "nqn.2014-08.org.nvmexpress:uuid:11111111-1111-4111-8111-111111111111",
    "iscsi": "iqn.2027-01.invalid.test:a",
}


def configure_link(address: str) -> None:
    assert is_guest(), "this changes the network configuration"
    run_program("modprobe", "virtio_net")
    mac_address = f"52:54:00:00:00:0{address[-1]}"
    run_program("ip", "link", "set", "eth0", "address", mac_address, "up")
    run_program("ip", "address", "add", f"{address}/24", "dev", "eth0")


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def start_relay(listen_host: str, target_host: str, port: int) -> None:
    listener = socket.create_server((listen_host, port))

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            with suppress(OSError):
                server = socket.create_connection((target_host, port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def main() -> None:
    configure_link(PEER_ADDRESS)
    with socket.create_server((PEER_ADDRESS, SETUP_PORT)) as listener:
        setup = json.loads(listener.accept()[0].makefile().readline())
    for host, port in setup["addresses"]:
        start_relay(host, CLUSTER_ADDRESS, port)
    Path("/run/token").write_text(setup["token"])
    cluster = [f"--endpoint={setup['endpoint']}", "--token-file=/run/token"]
    exported_names = set()
    while True:
        for volume in json.loads(run_spindown("volume", "list", "--json", *cluster).stdout)[
            "volumes"
        ]:
            name, protocol = volume["name"], volume["labels"].get("peer_protocol")
            if protocol and name not in exported_names:
                exported_names.add(name)
                options = [f"--protocol={protocol}", f"--initiator={INITIATORS[protocol]}"]
                run_spindown(
                    "volume", "export", name, f"--listen={PEER_ADDRESS}", *options, *cluster
                )
                run_spindown("volume", "label", name, "peer_exported=", *cluster)
            if "peer_sync" in volume["labels"]:
                run_spindown("volume", "sync-exports")
                run_spindown("volume", "label", name, "--remove=peer_sync", *cluster)
        time.sleep(0.5)


if __name__ == "__main__":
    main()
