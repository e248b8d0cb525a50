"""The ways in which a consumer, which Cinder describes by a connector, reaches a volume."""

import json
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

from spindown_cinder.api_client import ApiClient, JsonObject

CHAP_USER_NAME = "spindown"


class Transport(ABC):
    """Each method is idempotent. The calls for one volume must not overlap.

    `client` is the value of `connector_key` in a connector.
    """

    connector_key: str

    @abstractmethod
    def add_client(self, volume_name: str, client: str, secret: str | None) -> JsonObject:
        """Return Cinder's connection information."""

    @abstractmethod
    def remove_client(self, volume_name: str, client: str, is_forced: bool) -> None:
        """Keep the access of the other clients."""

    @abstractmethod
    def remove_all_clients(self, volume_name: str) -> None:
        """Afterwards no request of an earlier client takes effect."""

    @abstractmethod
    def release_volume(self, volume_name: str) -> None:
        """Remove what this host has for the volume. It needs no cluster."""

    @abstractmethod
    def apply_size(self, volume_name: str) -> None:
        """Show the volume's size to its connected clients, where that is possible."""


class NbdTransport(Transport):
    """The consumer connects to a gateway. With TLS, its host name is that of its certificate."""

    connector_key = "host"

    def __init__(self, api: ApiClient) -> None:
        self._api = api

    def add_client(self, volume_name: str, client: str, secret: str | None) -> JsonObject:
        volume = self._api.call("PUT", self._get_grant_target(volume_name, client))
        uri = urlsplit(volume["unique_nbd_uri"] or "")
        if not uri.hostname:
            raise ValueError("the cluster has no gateway")
        data = {
            "uri": uri.geturl(),
            "name": uri.path.removeprefix("/"),
            "hosts": [uri.hostname],
            "ports": [str(uri.port)],
            "discard": True,
        }
        return {"driver_volume_type": "nbd", "data": data}

    def remove_client(self, volume_name: str, client: str, is_forced: bool) -> None:
        volume = self._api.call("DELETE", self._get_grant_target(volume_name, client))
        if not volume["allowed_clients"]:
            self.remove_all_clients(volume_name)

    def remove_all_clients(self, volume_name: str) -> None:
        for client in self._api.call("POST", f"/v1/volumes/{volume_name}/fence")["allowed_clients"]:
            self._api.call("DELETE", self._get_grant_target(volume_name, client))

    def release_volume(self, volume_name: str) -> None:
        """The gateways need no export."""

    def apply_size(self, volume_name: str) -> None:
        """An NBD connection keeps its size."""

    def _get_grant_target(self, volume_name: str, client: str) -> str:
        return f"/v1/volumes/{volume_name}/clients/{quote(client, safe='')}"


@dataclass(frozen=True)
class ExportOptions:
    protocol: str
    listen_address: str
    arguments: list[str]  # Further ones of `volume export`.
    tls_directory: Path | None  # Its last component is the common name of its certificate.


class KernelTransport(Transport):
    """Attaches through an NVMe/TCP or iSCSI target of this host; see docs/guides/exports.md."""

    def __init__(
        self, api: ApiClient, run_spindown: Callable[..., str], options: ExportOptions
    ) -> None:
        """run_spindown runs the program as root with its arguments, and returns the output."""
        self.connector_key = "nqn" if options.protocol == "nvme-tcp" else "initiator"
        self._api = api
        self._run_spindown = run_spindown
        self._options = options

    def add_client(self, volume_name: str, client: str, secret: str | None) -> JsonObject:
        options = self._options
        arguments = [f"--protocol={options.protocol}", f"--listen={options.listen_address}"]
        if options.tls_directory:
            self._api.call("PUT", f"/v1/volumes/{volume_name}/clients/{options.tls_directory.name}")
            arguments.append(f"--tls-certificates={options.tls_directory}")
        with tempfile.NamedTemporaryFile("w") as secret_file:
            if secret:
                print(secret, file=secret_file, flush=True)
                arguments.append(f"--secret-file={secret_file.name}")
            initiators = self._list_initiators(volume_name) | {client}
            # Cinder decides who may attach, so any other client is stale.
            export = self._update_export(volume_name, initiators, "--take-over", *arguments)
        return describe_connection(export, client, secret)

    def remove_client(self, volume_name: str, client: str, is_forced: bool) -> None:
        if initiators := self._list_initiators(volume_name) - {client}:
            # After a live migration the source has disconnected, and the guest must not stall.
            arguments = [] if is_forced else ["--keep-connections"]
            self._update_export(volume_name, initiators, *arguments)
        else:
            self.remove_all_clients(volume_name)

    def remove_all_clients(self, volume_name: str) -> None:
        self.release_volume(volume_name)
        # A gateway can still hold a write of the export.
        self._api.call("POST", f"/v1/volumes/{volume_name}/fence")

    def release_volume(self, volume_name: str) -> None:
        if self._list_initiators(volume_name):
            self._run_command("unexport", volume_name)

    def apply_size(self, volume_name: str) -> None:
        if initiators := self._list_initiators(volume_name):
            self._update_export(volume_name, initiators)

    def _run_command(self, *arguments: str) -> JsonObject:
        return dict(json.loads(self._run_spindown("volume", *arguments, "--json")))

    def _list_initiators(self, volume_name: str) -> set[str]:
        exports = self._run_command("list-exports")["exports"]
        return {
            initiator
            for export in exports
            if export["volume"] == volume_name
            for initiator in export["initiators"]
        }

    def _update_export(self, volume_name: str, initiators: set[str], *arguments: str) -> JsonObject:
        allowed = [f"--initiator={initiator}" for initiator in sorted(initiators)]
        return self._run_command(
            "export", volume_name, *allowed, *arguments, *self._options.arguments
        )


def describe_connection(export: JsonObject, client: str, secret: str | None) -> JsonObject:
    """Translate the output of `volume export` into the connection properties of os-brick."""
    if export["protocol"] == "nvme-tcp":
        address = urlsplit("//" + export["address"])
        data = {
            "target_nqn": export["target_name"],
            "vol_uuid": export["uuid"],
            "portals": [(address.hostname, address.port, "tcp")],
            "host_nqn": client,
            "discard": True,
        }
        return {"driver_volume_type": "nvmeof", "data": data}
    data = {
        "target_discovered": False,
        "target_iqn": export["target_name"],
        "target_portal": export["address"],
        "target_lun": 0,
        "discard": True,
    }
    if secret:
        data.update(auth_method="CHAP", auth_username=CHAP_USER_NAME, auth_password=secret)
    return {"driver_volume_type": "iscsi", "data": data}
