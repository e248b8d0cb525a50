"""Checks docs/reference/openapi.yaml, as the controller serves it, against its behaviour."""

import json

import jsonschema
import pytest
import yaml
from harness.api import ApiClient
from harness.metadata import create_unlisted_volume

ROLES = [None, "read-only", "power", "administrator"]
VOLUME = {"name": "share", "client": "vm1", "snapshot": "monday"}
NODE = {"name": "n06", "index": 1}
# Operation ID, path parameters and request body of each operation that changes the cluster.
SETUP_CALLS = [
    ("createVolume", {}, {"name": "share", "size_bytes": 2**26, "preallocate": True}),
    ("updateVolume", VOLUME, {"size_bytes": 2**27, "class": "archive"}),
    ("grantAccess", VOLUME, None),
    ("changeSettings", {}, {"policy.target_percentile": "98"}),
    ("createSnapshots", {}, {"snapshots": ["share@monday"]}),
    ("setSchedule", {"name": "weekly"}, {"interval_seconds": 604800, "keep_count": 0}),
    ("cloneSnapshot", VOLUME, {"name": "clone"}),
    ("revertVolume", VOLUME, None),
    ("renameVolume", {"name": "clone"}, {"name": "renamed"}),
    ("updateVolume", {"name": "renamed"}, {"labels": {"tenant": "a", "absent": None}}),
    ("deleteVolume", {"name": "renamed"}, None),
    ("setPolicy", {}, {"name": "offload"}),
    ("sleepVolume", VOLUME, None),
    ("wakeVolume", VOLUME, None),
    ("acceptVolumeLoss", VOLUME, {"allow_stale_reads": True}),
    ("prepareRestart", NODE, None),
    ("cancelRestart", NODE, None),
    ("startMaintenance", NODE, None),
    ("endMaintenance", NODE, None),
    ("retireDisk", NODE, None),
    ("drainNode", NODE, None),
    ("setCap", {}, {"shed_percent": 30, "expires_in_seconds": 600}),
]
TEARDOWN_CALLS = [
    ("clearCap", {}, None),
    ("restartNode", NODE, None),
    ("declareDiskDestroyed", NODE, None),
    ("reinstateDisk", NODE, None),
    ("undrainNode", NODE, None),
    ("revokeAccess", VOLUME, None),
    ("fenceVolume", VOLUME, None),
    ("deleteSchedule", {"name": "weekly"}, None),
    ("deleteSnapshot", VOLUME, None),
    ("deleteVolume", VOLUME, None),
    ("cutNodePower", NODE, None),
    ("removeNode", NODE, None),
    ("declareNodeDestroyed", NODE, None),
    ("quiesceCluster", {}, None),
    ("startEmergency", {}, {"deadline_seconds": 600}),
    ("renewEmergency", {"query": "?boot_id=1"}, {"deadline_seconds": 600, "age_seconds": 1}),
    ("endEmergency", {}, None),
]
UNLISTED_OPERATIONS = {"adoptUnlisted", "discardUnlisted"}


class DescribedApi:
    def __init__(self, cluster):
        self.client = ApiClient(cluster)
        self.description = yaml.safe_load(self.client.send_request("GET", "/v1/openapi.yaml").text)
        self.operations = {
            operation["operationId"]: (method.upper(), path, operation)
            for path, item in self.description["paths"].items()
            for method, operation in item.items()
            if method != "parameters"
        }

    def validate_value(self, value, media_type):
        schema = {**media_type["schema"], "components": self.description["components"]}
        jsonschema.Draft202012Validator(schema).validate(value)

    def call_operation(self, operation_id, parameters, body):
        """Validate a call with the documented role, and its refusal with each lower role."""
        method, path, operation = self.operations[operation_id]
        target = path.format(**parameters) + parameters.get("query", "")
        role = operation.get("x-role")
        if body is not None:
            self.validate_value(body, operation["requestBody"]["content"]["application/json"])
        error_content = self.description["components"]["responses"]["Error"]["content"]
        for lower_role in ROLES[: ROLES.index(role)]:
            response = self.client.send_request(method, target, body, lower_role)
            assert response.status == (403 if lower_role else 401), operation_id
            self.validate_value(json.loads(response.text), error_content[response.content_type])

        response = self.client.send_request(method, target, body, role)
        assert response.status == 200, f"{operation_id}: {response.text}"
        is_json = response.content_type == "application/json"
        self.validate_value(
            json.loads(response.text) if is_json else response.text,
            operation["responses"]["200"]["content"][response.content_type],
        )


@pytest.mark.sanitize
def test_every_operation_matches_its_description(start_cluster):
    api = DescribedApi(start_cluster())
    read_calls = [
        (operation_id, NODE if path.startswith("/v1/nodes") else VOLUME, None)
        for operation_id, (method, path, _) in api.operations.items()
        if method == "GET"
    ]
    calls = SETUP_CALLS + read_calls + TEARDOWN_CALLS
    assert {call[0] for call in calls} | UNLISTED_OPERATIONS == set(api.operations)
    for call in calls:
        api.call_operation(*call)


def test_operations_on_unlisted_data_match_their_description(start_cluster):
    cluster = start_cluster(nodes=3)
    parameters = {"id": create_unlisted_volume(cluster, b"x" * 512)}
    api = DescribedApi(cluster)
    api.call_operation("listUnlisted", {}, None)
    api.call_operation("adoptUnlisted", parameters, {"name": "adopted", "accept_gaps": False})
    cluster.wait_for_volume("adopted", redundancy=2)
    api.call_operation("discardUnlisted", parameters, None)
