"""The API's responses to invalid requests."""

from harness.api import ApiClient
from harness.cluster import KIB


def test_status_413_has_a_json_body(shared_cluster):
    response = ApiClient(shared_cluster).send_request("GET", "/v1/volumes/" + "x" * 17 * KIB)
    assert response.status == 413
    content_type = response.content_type
    assert content_type == "application/json", f"the content type is {content_type}"


def test_route_without_a_body_rejects_an_unknown_field(shared_cluster):
    shared_cluster.create_volume("unfenced")
    api = ApiClient(shared_cluster)
    response = api.send_request("POST", "/v1/volumes/unfenced/fence", {"dry_run": True})
    assert response.status == 400, f"the status is {response.status}, expected 400"
