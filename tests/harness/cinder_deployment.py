"""Debian's Cinder with the driver, on SQLite and without Keystone."""

import os
import subprocess
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from cinderclient import api_versions
from cinderclient.contrib.noauth import CinderNoAuthPlugin
from cinderclient.v3.client import Client
from keystoneauth1.exceptions import ConnectFailure
from keystoneauth1.session import Session

from harness.commands import REPOSITORY_ROOT
from harness.ports import reserve_ports
from harness.waiting import wait_until

PROJECT_ID = "aaaaaaaabbbbccccddddeeeeeeeeeeee"
API_VERSION = "3.60"
START_TIMEOUT_SECONDS = 600

# Debian's file belongs to the package cinder-common, whose installation creates a deployment.
PIPELINE = """
[composite:osapi_volume]
use = call:cinder.api:root_app_factory
/: versions
/v3: v3
[app:versions]
paste.app_factory = cinder.api.versions:Versions.factory
[pipeline:v3]
pipeline = faults noauth router
[filter:faults]
paste.filter_factory = cinder.api.middleware.fault:FaultWrapper.factory
[filter:noauth]
paste.filter_factory = cinder.api.middleware.auth:NoAuthMiddleware.factory
[app:router]
paste.app_factory = cinder.api.v3.router:APIRouter.factory
"""

CONFIGURATION = """
[DEFAULT]
my_ip = 127.0.0.1
host = localhost
auth_strategy = noauth
transport_url = fake:/
rpc_response_timeout = 600
state_path = {directory}
api_paste_config = {directory}/api-paste.ini
osapi_volume_listen = 127.0.0.1
osapi_volume_listen_port = {port}
osapi_volume_workers = 1
enabled_backends = spindown
scheduler_driver_init_wait_time = 1
service_down_time = 600
quota_volumes = -1
quota_snapshots = -1
[database]
connection = sqlite:///{directory}/cinder.sqlite
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {directory}
[spindown]
volume_driver = spindown_cinder.driver.SpindownDriver
backend_stats_polling_interval = 3
"""


@contextmanager
def run_cinder(
    directory: Path, backend_options: Mapping[str, str], uses_installed_driver: bool = False
) -> Iterator[Any]:
    """Yield a client once the scheduler knows the backend."""
    log_path = directory / "cinder.log"
    with reserve_ports() as port, log_path.open("w") as log:
        options = "".join(f"{key} = {value}\n" for key, value in backend_options.items())
        configuration_path = directory / "cinder.conf"
        configuration_path.write_text(
            CONFIGURATION.format(directory=directory, port=port) + options
        )
        (directory / "api-paste.ini").write_text(PIPELINE)
        script = Path(__file__).with_name("cinder_services.py")
        python_path = "" if uses_installed_driver else str(REPOSITORY_ROOT / "integrations")
        process = subprocess.Popen(
            [sys.executable, "-P", script, "--config-file", configuration_path],
            env={**os.environ, "PYTHONPATH": python_path},
            stdout=log,
            stderr=log,
        )
        plugin = CinderNoAuthPlugin("admin", PROJECT_ID, endpoint=f"http://127.0.0.1:{port}/v3")
        session = Session(auth=plugin)
        session.session.trust_env = False  # Ignores the host's proxy.
        client = Client(session=session, api_version=api_versions.APIVersion(API_VERSION))

        def has_backend() -> bool:
            assert process.poll() is None, "Cinder has exited"
            with suppress(ConnectFailure):
                return bool(client.pools.list())
            return False

        try:
            wait_until(has_backend, "Cinder has a backend", START_TIMEOUT_SECONDS)
            yield client
        finally:
            process.kill()
            process.wait()
            print(*log_path.read_text().splitlines()[-150:], sep="\n")


def wait_for_status(resource: Any, expected_status: str = "available") -> Any:
    """Return the volume or snapshot in that status. Fail as soon as it has an unexpected error."""

    def get_if_ready() -> Any:
        current = resource.manager.get(resource.id)
        assert current.status == expected_status or "error" not in current.status, current.status
        return current if current.status == expected_status else None

    return wait_until(get_if_ready, f"{resource.id} is {expected_status}", 300)


def delete_resource(resource: Any) -> None:
    resource.delete()
    wait_until(
        lambda: resource.id not in [other.id for other in resource.manager.list()],
        f"{resource.id} is deleted",
    )
