"""Direct requests to the HTTP API of a cluster without TLS."""

import json
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Cluster
from harness.commands import COMMAND_TIMEOUT_SECONDS


def get_leader_process_name(cluster: Cluster) -> str:
    status = cluster.get_status()
    return "controller1" if status["leader_url"] < status["standby_urls"][0] else "controller2"


@dataclass
class ApiResponse:
    status: int
    content_type: str
    text: str


class ApiClient:
    """A client of the controller that leads at the time of construction."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.url: str = cluster.get_status()["leader_url"]

    def send_request(
        self, method: str, target: str, body: object = None, role: str | None = "administrator"
    ) -> ApiResponse:
        headers = {"Authorization": f"Bearer {self.cluster.get_token(role)}"} if role else {}
        address = urlsplit(self.url).netloc
        with closing(HTTPConnection(address, timeout=COMMAND_TIMEOUT_SECONDS)) as connection:
            connection.request(method, target, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            content_type = response.headers.get_content_type()
            return ApiResponse(response.status, content_type, response.read().decode())
