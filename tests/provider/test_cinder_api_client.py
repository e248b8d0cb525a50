"""The parts of the Cinder driver that need no Cinder."""

import pytest
from harness.commands import run_spindown
from spindown_cinder.api_client import ApiClient, ApiError
from spindown_cinder.volume_settings import VolumeSettings, parse_settings


def test_token_is_sent_only_to_a_verified_controller(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, tls=True)
    endpoints = [cluster.get_status()["leader_url"]]
    token_file = cluster.credentials_directory / "administrator.token"
    api = ApiClient(endpoints, token_file, str(cluster.credentials_directory / "ca-cert.pem"), 60)
    assert api.call("GET", "/v1/volumes")["volumes"] == []

    run_spindown("credentials", "create", "--dir", tmp_path / "other")
    api = ApiClient(endpoints, token_file, str(tmp_path / "other/ca-cert.pem"), 60)
    with pytest.raises(ApiError, match="certificate verify failed"):
        api.call("GET", "/v1/volumes")


@pytest.mark.parametrize("endpoint", ["http://m1.invalid:7443", "https://m1.invalid", "m1.invalid"])
def test_insecure_endpoint_is_refused(endpoint, tmp_path):
    with pytest.raises(ValueError, match="m1.invalid"):
        ApiClient([endpoint], tmp_path / "token", None, 1)


def test_extra_specs_override_qos():
    extra_specs = {"spindown:iops_limit": "7", "volume_backend_name": "other"}
    qos_specs = {"total_iops_sec": "5", "total_bytes_sec": "1000000"}
    assert parse_settings(extra_specs, qos_specs) == VolumeSettings("standard", 2, 7, 1000000)


@pytest.mark.parametrize(
    "key, value",
    [("klass", "archive"), ("replicas", "1"), ("bandwidth_limit_bytes", "1")],
)
def test_invalid_extra_spec_is_named(key, value):
    with pytest.raises(ValueError, match=key):
        parse_settings({f"spindown:{key}": value}, {})
