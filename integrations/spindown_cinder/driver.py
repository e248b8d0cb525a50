"""The driver's entry points. cinder.interface.volume_driver has their contract.

A volume and a snapshot have the names that Cinder gives them, which no other one ever has. Every
request can therefore be repeated after an unknown outcome.
"""

import re
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cinder import exception, interface
from cinder.common import constants
from cinder.volume import configuration, driver, volume_types
from oslo_concurrency import lockutils
from oslo_config import cfg

from spindown_cinder.api_client import ATTEMPT_TIMEOUT_SECONDS, ApiClient, ApiError, JsonObject
from spindown_cinder.transports import (
    CHAP_USER_NAME,
    ExportOptions,
    KernelTransport,
    NbdTransport,
    Transport,
)
from spindown_cinder.volume_settings import VolumeSettings, parse_settings

GIB = 1 << 30
PROJECT_LABEL = "openstack/project"
TEMPORARY_SNAPSHOT_PREFIX = "cinder-clone-"
POLL_INTERVAL_SECONDS = 1
STORAGE_PROTOCOLS = {"nvme-tcp": constants.NVMEOF_TCP, "iscsi": constants.ISCSI, "nbd": "NBD"}

OPTIONS = [
    cfg.ListOpt("spindown_endpoints", default=[], help="The URLs of all controllers."),
    cfg.StrOpt("spindown_token_file", help="File with the administrator token."),
    cfg.StrOpt("spindown_ca_file", help="Certificate of the cluster's authority."),
    cfg.StrOpt(
        "spindown_protocol",
        default="iscsi",
        choices=list(STORAGE_PROTOCOLS),
        help="How consumers attach volumes.",
    ),
    cfg.StrOpt("spindown_listen_address", default="$my_ip", help="IP[:PORT] of the targets."),
    cfg.StrOpt("spindown_gateway", help="HOST:PORT of the gateway that the targets use."),
    cfg.StrOpt("spindown_tls_certificates", help="Directory clients/NAME of the targets."),
    cfg.IntOpt("spindown_timeout", default=600, min=1, help="Seconds to retry a request."),
    cfg.IntOpt(
        "spindown_copy_timeout",
        default=86400,
        min=1,
        help="Seconds to wait for the copy of a clone or a revert.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except (ApiError, ValueError, OSError) as error:
        raise exception.VolumeBackendAPIException(data=str(error)) from error


@contextmanager
def ignore_api_error(code: str) -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.code != code:
            raise


def get_settings(volume_type: Any) -> VolumeSettings:
    if volume_type is None:
        return parse_settings({}, {})
    qos = volume_types.get_volume_type_qos_specs(volume_type.id)["qos_specs"]
    is_enforced = qos and qos["consumer"] in ("back-end", "both")
    try:
        return parse_settings(volume_type.extra_specs, qos["specs"] if is_enforced else {})
    except ValueError as error:
        raise exception.InvalidVolumeType(reason=str(error)) from error


def get_volume_target(volume_name: str) -> str:
    return f"/v1/volumes/{volume_name}"


def get_snapshot_target(volume_name: str, snapshot_name: str) -> str:
    return f"/v1/volumes/{volume_name}/snapshots/{snapshot_name}"


@interface.volumedriver
class SpindownDriver(driver.VolumeDriver):
    """Volumes of a spindown cluster."""

    VERSION = "1.0.0"

    _api: ApiClient
    _transport: Transport

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    @translate_errors()
    def do_setup(self, context: Any) -> None:
        options = self.configuration
        for name in ("spindown_endpoints", "spindown_token_file"):
            if not options.safe_get(name):
                raise exception.InvalidConfigurationValue(option=name, value=options.safe_get(name))
        self._api = ApiClient(
            options.spindown_endpoints,
            Path(options.spindown_token_file),
            options.spindown_ca_file,
            options.spindown_timeout,
        )
        if options.spindown_protocol == "nbd":
            self._transport = NbdTransport(self._api)
            return
        values = {
            "endpoint": ",".join(options.spindown_endpoints),
            "token-file": options.spindown_token_file,
            "ca-file": options.spindown_ca_file,
            "gateway": options.spindown_gateway,
        }
        tls_directory = options.spindown_tls_certificates
        export_options = ExportOptions(
            options.spindown_protocol,
            options.spindown_listen_address,
            [f"--{name}={value}" for name, value in values.items() if value],
            Path(tls_directory) if tls_directory else None,
        )
        self._transport = KernelTransport(self._api, self._run_spindown, export_options)

    @translate_errors()
    def check_for_setup_error(self) -> None:
        self._update_volume_stats()
        if isinstance(self._transport, KernelTransport):
            self._run_spindown("volume", "list-exports")

    @translate_errors()
    def _update_volume_stats(self) -> None:
        status = self._api.call("GET", "/v1/status?cached=true&volume_limit=1")
        capacity = status["capacity"]
        protocol = self.configuration.spindown_protocol
        is_thin = capacity["overcommit_ratio"] > 1
        unreserved_bytes = max(capacity["total_bytes"] - capacity["placed_bytes"], 0)
        free_bytes = unreserved_bytes // 2 if is_thin else capacity["max_volume_bytes"]
        # The capacities are those of volumes with two replicas.
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "spindown",
            "vendor_name": "spindown",
            "driver_version": self.VERSION,
            "storage_protocol": STORAGE_PROTOCOLS[protocol],
            "total_capacity_gb": capacity["total_bytes"] // 2 // GIB,
            "free_capacity_gb": free_bytes // GIB,
            "provisioned_capacity_gb": capacity["provisioned_bytes"] // 2 // GIB,
            "reserved_percentage": self.configuration.safe_get("reserved_percentage"),
            "thick_provisioning_support": not is_thin,
            "thin_provisioning_support": is_thin,
            "max_over_subscription_ratio": capacity["overcommit_ratio"],
            "QoS_support": True,
            "multiattach": False,
            "sparse_copy_volume": True,
            "online_extend_support": protocol != "nbd",
            "filter_function": self.get_filter_function(),
            "goodness_function": self.get_goodness_function(),
        }

    @translate_errors()
    def create_volume(self, volume: Any) -> None:
        fields = {"size_bytes": volume.size * GIB, "wait_until_awake": False}
        self._create_volume("/v1/volumes", volume, fields)

    @translate_errors()
    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        """The volume serves at once, and copies the snapshot in the background."""
        target = get_snapshot_target(snapshot.volume_name, snapshot.name)
        self._create_volume(f"{target}/clone", volume, {})

    @translate_errors()
    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        """Wait for the copy, because Cinder does not know the snapshot that it needs."""
        snapshot_name = TEMPORARY_SNAPSHOT_PREFIX + volume.id
        self._create_snapshot(src_vref.name, snapshot_name)
        try:
            target = get_snapshot_target(src_vref.name, snapshot_name)
            self._create_volume(f"{target}/clone", volume, {})
            self._wait_until_cleared(volume.name, "uncopied_clone_bytes")
        except ApiError:
            self.delete_volume(volume)
            raise
        finally:
            self._delete_snapshot(src_vref.name, snapshot_name)

    @translate_errors()
    def delete_volume(self, volume: Any) -> None:
        # A reset of the volume's state ends its attachments without a call of the driver.
        with lockutils.lock(volume.name):
            self._transport.release_volume(volume.name)
        target = get_volume_target(volume.name)
        with ignore_api_error("not_found"):
            # A crash of this service during create_cloned_volume leaves such a snapshot.
            # Cinder does not know those of a schedule either.
            for snapshot in self._api.call("GET", f"{target}/snapshots")["snapshots"]:
                if snapshot["name"].startswith(TEMPORARY_SNAPSHOT_PREFIX) or snapshot["schedule"]:
                    self._delete_snapshot(volume.name, snapshot["name"])
            try:
                self._api.call("DELETE", target)
            except ApiError as error:
                if error.code == "conflict":
                    raise exception.VolumeIsBusy(message=str(error)) from error
                raise

    @translate_errors()
    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._api.call("PATCH", get_volume_target(volume.name), {"size_bytes": new_size * GIB})
        with lockutils.lock(volume.name):
            self._transport.apply_size(volume.name)

    @translate_errors()
    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        """Another replica count needs a migration, which False requests."""
        settings = get_settings(new_type)
        if self._get_volume(volume.name)["replicas"] != settings.replica_count:
            return False
        self._api.call("PATCH", get_volume_target(volume.name), settings.get_update_fields())
        return True

    @translate_errors()
    def accept_transfer(self, context: Any, volume: Any, new_user: str, new_project: str) -> None:
        self._set_project(volume.name, new_project)

    @translate_errors()
    def create_snapshot(self, snapshot: Any) -> None:
        self._create_snapshot(snapshot.volume_name, snapshot.name)

    @translate_errors()
    def delete_snapshot(self, snapshot: Any) -> None:
        self._delete_snapshot(snapshot.volume_name, snapshot.name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """The cluster completes a revert that it has accepted, whatever fails meanwhile."""
        return False

    @translate_errors()
    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self._api.call("POST", get_snapshot_target(volume.name, snapshot.name) + "/revert")
        self._wait_until_cleared(volume.name, "is_reverting")

    def validate_connector(self, connector: JsonObject) -> None:
        if not connector.get(self._transport.connector_key):
            raise exception.InvalidConnectorException(missing=self._transport.connector_key)

    def create_export(self, context: Any, volume: Any, connector: JsonObject) -> JsonObject | None:
        if self.configuration.spindown_protocol != "iscsi" or volume.provider_auth:
            return None
        return {"provider_auth": f"CHAP {CHAP_USER_NAME} {secrets.token_hex(16)}"}

    def ensure_export(self, context: Any, volume: Any) -> None:
        """spindown-exports.service restores the exports, whether or not Cinder runs."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """Do nothing: Cinder also calls it when a second attachment fails, as in a migration."""

    @translate_errors()
    def initialize_connection(
        self, volume: Any, connector: JsonObject, initiator_data: Any = None
    ) -> JsonObject:
        self.validate_connector(connector)
        is_iscsi = self.configuration.spindown_protocol == "iscsi"
        secret = volume.provider_auth.split()[-1] if is_iscsi and volume.provider_auth else None
        client = connector[self._transport.connector_key]
        with lockutils.lock(volume.name):
            return self._transport.add_client(volume.name, client, secret)

    @translate_errors()
    def terminate_connection(
        self, volume: Any, connector: JsonObject | None, force: bool = False, **options: Any
    ) -> None:
        key = self._transport.connector_key
        with lockutils.lock(volume.name), ignore_api_error("not_found"):
            if not connector:
                self._transport.remove_all_clients(volume.name)
                return
            # A guest that moves within its host has two attachments, including the one that ends.
            clients = [(entry.connector or {}).get(key) for entry in volume.volume_attachment]
            if connector.get(key) and clients.count(connector[key]) <= 1:
                self._transport.remove_client(volume.name, connector[key], force)

    @translate_errors()
    def manage_existing_get_size(self, volume: Any, existing_ref: JsonObject) -> int:
        return -(-int(self._find_unmanaged_volume(existing_ref)["size_bytes"]) // GIB)

    @translate_errors()
    def manage_existing(self, volume: Any, existing_ref: JsonObject) -> None:
        source = self._find_unmanaged_volume(existing_ref)
        settings = get_settings(volume.volume_type)
        if source["replicas"] != settings.replica_count:
            raise exception.ManageExistingVolumeTypeMismatch(
                reason=f"the volume has {source['replicas']} replicas, not {settings.replica_count}"
            )
        if source["name"] != volume.name:
            # An earlier attempt may have renamed it. Otherwise the next request fails.
            with ignore_api_error("not_found"):
                target = get_volume_target(source["name"]) + "/rename"
                self._api.call("POST", target, {"name": volume.name})
        fields = {
            "size_bytes": -(-source["size_bytes"] // GIB) * GIB,
            "labels": {PROJECT_LABEL: volume.project_id},
            **settings.get_update_fields(),
        }
        self._api.call("PATCH", get_volume_target(volume.name), fields)

    @translate_errors()
    def unmanage(self, volume: Any) -> None:
        with ignore_api_error("not_found"):
            self._set_project(volume.name, None)

    def _run_spindown(self, *arguments: str) -> str:
        return str(self._execute("spindown", *arguments, run_as_root=True)[0])

    def _get_volume(self, volume_name: str) -> JsonObject:
        return self._api.call("GET", get_volume_target(volume_name) + "?cached=true")

    def _set_project(self, volume_name: str, project_id: str | None) -> None:
        labels = {PROJECT_LABEL: project_id}
        self._api.call("PATCH", get_volume_target(volume_name), {"labels": labels})

    def _create_volume(self, target: str, volume: Any, fields: JsonObject) -> None:
        settings = get_settings(volume.volume_type)
        identity = {
            "name": volume.name,
            "idempotency_key": volume.id,
            "labels": {PROJECT_LABEL: volume.project_id},
        }
        created = self._api.call(
            "POST", target, {**identity, **settings.get_creation_fields(), **fields}
        )
        expected = {"size_bytes": volume.size * GIB, **settings.get_update_fields()}
        if changes := {name: value for name, value in expected.items() if created[name] != value}:
            self._api.call("PATCH", get_volume_target(volume.name), changes)

    def _create_snapshot(self, volume_name: str, snapshot_name: str) -> None:
        """For an unfinished clone, take the snapshot when the copy has ended."""
        body = {
            "snapshots": [f"{volume_name}@{snapshot_name}"],
            "wait_seconds": ATTEMPT_TIMEOUT_SECONDS / 2,
        }
        with ignore_api_error("already_exists"):
            self._api.call("POST", "/v1/snapshots", body, self.configuration.spindown_copy_timeout)

    def _delete_snapshot(self, volume_name: str, snapshot_name: str) -> None:
        """Wait until no clone copies the snapshot."""
        for _ in self._poll_until_copy_timeout():
            with ignore_api_error("conflict"):
                with ignore_api_error("not_found"):
                    self._api.call("DELETE", get_snapshot_target(volume_name, snapshot_name))
                return
        raise exception.SnapshotIsBusy(snapshot_name=snapshot_name)

    def _wait_until_cleared(self, volume_name: str, field_name: str) -> None:
        for _ in self._poll_until_copy_timeout():
            if not self._get_volume(volume_name)[field_name]:
                return
        raise ApiError("timeout", f"volume {volume_name} has {field_name} at spindown_copy_timeout")

    def _poll_until_copy_timeout(self) -> Iterator[None]:
        deadline = time.monotonic() + self.configuration.spindown_copy_timeout
        while time.monotonic() < deadline:
            yield
            time.sleep(POLL_INTERVAL_SECONDS)

    def _find_unmanaged_volume(self, existing_ref: JsonObject) -> JsonObject:
        name = str(existing_ref.get("source-name", ""))
        reason = "source-name is not the name of a volume"
        if re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]*", name):
            with ignore_api_error("not_found"):
                source = self._get_volume(name)
                if PROJECT_LABEL not in source["labels"]:
                    return source
                reason = f"the volume has the label {PROJECT_LABEL}, so Cinder manages it"
        raise exception.ManageExistingInvalidReference(existing_ref=existing_ref, reason=reason)
