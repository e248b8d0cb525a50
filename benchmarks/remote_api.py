"""A client of the HTTP API of a cluster on other hosts."""

import json
import ssl
import threading
from collections.abc import Sequence
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

from harness.cluster import JsonObject
from harness.commands import COMMAND_TIMEOUT_SECONDS


class RemoteApi:
    """Thread-safe. Each thread keeps one connection, and follows the leader."""

    def __init__(self, addresses: Sequence[str], credentials_directory: Path) -> None:
        self._addresses = addresses
        self._leader_address = addresses[0]
        self._tls = ssl.create_default_context(cafile=credentials_directory / "ca-cert.pem")
        self._token = (credentials_directory / "administrator.token").read_text().strip()
        self._thread_state = threading.local()

    def fetch_text(self, method: str, target: str, body: object = None) -> str:
        """Raise OSError unless the response is successful."""
        failure = ""
        for _ in range(len(self._addresses) + 1):  # The server may have closed an idle connection.
            address = self._leader_address
            connection = self._get_connection(address)
            try:
                connection.request(
                    method,
                    target,
                    None if body is None else json.dumps(body),
                    {"Authorization": f"Bearer {self._token}"},
                )
                response = connection.getresponse()
                text = response.read().decode()
            except (OSError, HTTPException) as error:
                connection.close()
                failure = f"{address}: {error!r}"
                next_index = (self._addresses.index(address) + 1) % len(self._addresses)
                self._leader_address = self._addresses[next_index]
                continue
            if response.status == 200:
                return text
            failure = f"{address}: status {response.status}: {text}"
            if response.status != 307:
                break
            self._leader_address = urlsplit(response.headers["Location"]).netloc
        raise OSError(f"{method} {target} failed at {failure}")

    def send_request(self, method: str, target: str, body: object = None) -> JsonObject:
        return dict(json.loads(self.fetch_text(method, target, body)))

    def fetch_nodes(self) -> list[JsonObject]:
        return list(self.send_request("GET", "/v1/nodes?cached=true")["nodes"])

    def fetch_leader_host(self) -> str:
        self.send_request("GET", "/v1/policy")
        return self._leader_address.rpartition(":")[0]

    def _get_connection(self, address: str) -> HTTPSConnection:
        connections: dict[str, HTTPSConnection] = vars(self._thread_state)
        if address not in connections:
            connections[address] = HTTPSConnection(
                address, timeout=COMMAND_TIMEOUT_SECONDS, context=self._tls
            )
        return connections[address]
