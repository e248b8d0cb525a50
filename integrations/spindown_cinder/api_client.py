"""A client of the HTTP API that repeats requests across a change of the leader."""

import ipaddress
import json
import random
import ssl
import time
from contextlib import closing, suppress
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

JsonObject = dict[str, Any]

HEALTH_TIMEOUT_SECONDS = 5
# A leader that hangs keeps its connections open, so an attempt must end by itself.
ATTEMPT_TIMEOUT_SECONDS = 60
MIN_RETRY_DELAY_SECONDS = 0.1
MAX_RETRY_DELAY_SECONDS = 5
RETRIED_STATUSES = (
    HTTPStatus.TEMPORARY_REDIRECT,
    HTTPStatus.SERVICE_UNAVAILABLE,
    HTTPStatus.GATEWAY_TIMEOUT,
)


class ApiError(Exception):
    """`code` is that of the API's error, or "unavailable" after the last attempt."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


def check_endpoint(endpoint: str) -> None:
    """Raise ValueError unless the token can be sent to endpoint securely."""
    url = urlsplit(endpoint)
    is_loopback = url.hostname == "localhost"
    with suppress(ValueError):
        is_loopback = ipaddress.ip_address(url.hostname or "").is_loopback
    if not url.hostname or not (url.scheme == "https" or url.scheme == "http" and is_loopback):
        raise ValueError(f"endpoint {endpoint!r} is neither https:// nor http:// on loopback")


class ApiClient:
    """Contacts only the given endpoints, so these must include every controller."""

    def __init__(
        self, endpoints: list[str], token_file: Path, ca_file: str | None, timeout_seconds: float
    ) -> None:
        for endpoint in endpoints:
            check_endpoint(endpoint)
            if endpoint.startswith("https:") and not ca_file:
                raise ValueError(f"endpoint {endpoint} requires a CA file")
        self._endpoints = endpoints
        self._token_file = token_file
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._timeout_seconds = timeout_seconds
        self._leader: str | None = None

    def call(
        self,
        method: str,
        target: str,
        body: JsonObject | None = None,
        timeout_seconds: float | None = None,
    ) -> JsonObject:
        """Return the response, or raise ApiError. The request may be executed more than once."""
        deadline = time.monotonic() + (timeout_seconds or self._timeout_seconds)
        delay_seconds = MIN_RETRY_DELAY_SECONDS
        while True:
            headers = {"Authorization": f"Bearer {self._read_token()}"}
            try:
                leader = self._leader = self._leader or self._find_leader()
                status, response = self._send_request(
                    leader, method, target, ATTEMPT_TIMEOUT_SECONDS, body, headers
                )
                if status == HTTPStatus.OK:
                    return response
                error = response.get("error", {})
                cause = error.get("message", f"status {status}")
                if status not in RETRIED_STATUSES:
                    raise ApiError(error.get("code", "unknown"), f"{method} {target}: {cause}")
            except ssl.SSLCertVerificationError as failure:
                raise ApiError("permission_denied", f"{method} {target}: {failure}") from failure
            except (OSError, HTTPException, json.JSONDecodeError) as failure:
                cause = str(failure)
            self._leader = None
            if time.monotonic() >= deadline:
                raise ApiError("unavailable", f"{method} {target} may have taken effect: {cause}")
            time.sleep(random.uniform(delay_seconds / 2, delay_seconds))
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _read_token(self) -> str:
        """Read the file for each request, so that a rotation needs no restart."""
        try:
            return self._token_file.read_text().split()[0]
        except (OSError, IndexError) as failure:
            message = f"cannot read a token from {self._token_file}: {failure}"
            raise ApiError("permission_denied", message) from failure

    def _find_leader(self) -> str:
        """Return the leader of the highest term: a deposed one can still claim to lead."""
        terms = {}
        failures: list[Exception] = []
        for endpoint in self._endpoints:
            try:
                _, health = self._send_request(
                    endpoint, "GET", "/v1/health", HEALTH_TIMEOUT_SECONDS
                )
            except (OSError, HTTPException, json.JSONDecodeError) as failure:
                failures.append(failure)
                continue
            if health.get("is_leader"):
                terms[endpoint] = health["term"]
        if terms:
            return max(terms, key=terms.__getitem__)
        if len(failures) == len(self._endpoints):
            raise failures[0]
        raise ConnectionError(f"none of {', '.join(self._endpoints)} is the leader")

    def _send_request(
        self,
        endpoint: str,
        method: str,
        target: str,
        timeout_seconds: float,
        body: JsonObject | None = None,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, JsonObject]:
        url = urlsplit(endpoint)
        connection = (
            HTTPSConnection(url.netloc, timeout=timeout_seconds, context=self._tls_context)
            if url.scheme == "https"
            else HTTPConnection(url.netloc, timeout=timeout_seconds)
        )
        with closing(connection):
            connection.request(method, target, json.dumps(body) if body else None, headers or {})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "{}")
