"""Port ranges that concurrent test processes do not share."""

import socket
from collections.abc import Iterator
from contextlib import contextmanager

from harness.waiting import wait_until

# Below the ephemeral range, so that no outgoing connection takes a reserved port.
FIRST_PORT = 27000
LAST_PORT = 32000
BLOCK_SIZE = 32


@contextmanager
def reserve_ports() -> Iterator[int]:
    """Yield the first of BLOCK_SIZE - 1 free ports. A listener on the block's last one locks it."""
    for base_port in range(FIRST_PORT, LAST_PORT, BLOCK_SIZE):
        lock_port = base_port + BLOCK_SIZE - 1
        with socket.socket() as lock:
            try:
                lock.bind(("127.0.0.1", lock_port))
                for port in range(base_port, lock_port):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no free block of {BLOCK_SIZE} ports from {FIRST_PORT} to {LAST_PORT}")


@contextmanager
def lock_port(port: int) -> Iterator[None]:
    """Wait until no other process has bound port, and keep it bound during the block."""
    with socket.socket() as lock:

        def try_bind() -> bool:
            try:
                lock.bind(("127.0.0.1", port))
            except OSError:
                return False
            return True

        wait_until(try_bind, f"port {port} is free")
        yield
