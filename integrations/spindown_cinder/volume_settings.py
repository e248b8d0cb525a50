"""The translation of a volume type into the settings of a volume."""

from collections.abc import Mapping
from dataclasses import dataclass

from spindown_cinder.api_client import JsonObject

PREFIX = "spindown:"
MIN_BANDWIDTH_LIMIT_BYTES = 128 * 1024


@dataclass(frozen=True)
class VolumeSettings:
    volume_class: str
    replica_count: int
    iops_limit: int
    bandwidth_limit_bytes: int

    def get_creation_fields(self) -> JsonObject:
        return {"class": self.volume_class, "replicas": self.replica_count}

    def get_update_fields(self) -> JsonObject:
        return {
            "class": self.volume_class,
            "iops_limit": self.iops_limit,
            "bandwidth_limit_bytes": self.bandwidth_limit_bytes,
        }


def parse_settings(extra_specs: Mapping[str, str], qos_specs: Mapping[str, str]) -> VolumeSettings:
    """Raise ValueError for an unknown key or an invalid number. An extra spec overrides QoS."""
    values = {
        "class": "standard",
        "replicas": "2",
        "iops_limit": qos_specs.get("total_iops_sec", "0"),
        "bandwidth_limit_bytes": qos_specs.get("total_bytes_sec", "0"),
    }
    for key, value in extra_specs.items():
        if not key.startswith(PREFIX):
            continue
        if key.removeprefix(PREFIX) not in values:
            raise ValueError(f"unknown extra spec {key}: expected one of {', '.join(values)}")
        values[key.removeprefix(PREFIX)] = value

    def check_value(name: str, is_valid: bool, expected: str) -> None:
        if not is_valid:
            raise ValueError(f"invalid {PREFIX}{name}={values[name]!r}: expected {expected}")

    check_value("replicas", values["replicas"] in ("2", "3"), "2 or 3")
    check_value("iops_limit", values["iops_limit"].isdecimal(), "an unsigned integer")
    bandwidth = values["bandwidth_limit_bytes"]
    check_value(
        "bandwidth_limit_bytes",
        bandwidth.isdecimal() and not 0 < int(bandwidth) < MIN_BANDWIDTH_LIMIT_BYTES,
        f"0, or at least {MIN_BANDWIDTH_LIMIT_BYTES}",
    )
    return VolumeSettings(
        values["class"], int(values["replicas"]), int(values["iops_limit"]), int(bandwidth)
    )
