"""The documented scripts of a solar controller and a UPS, with TLS and the power token."""

import os

import pytest

from harness.commands import BINARY, run_program
from harness.deployment import HOSTS
from harness.documentation import read_code_blocks
from harness.waiting import wait_until

SHED_SCRIPT, END_SHED_SCRIPT = read_code_blocks("guides/power.md", "Solar controller")
UPS_SCRIPT = read_code_blocks("guides/power.md", "UPS")[0]
(HTTP_SHED_SCRIPT,) = read_code_blocks("reference/api.md", "HTTP API")


@pytest.fixture
def run_script(deployment):
    """A function that runs a script with the running deployment's addresses and credentials."""
    deployment.start_etcd()
    deployment.start_services("--set=policy.name=always-on")

    def run_script(script, hosts=HOSTS, **variables):
        script = script.replace("/etc/nut", str(deployment.credentials))
        for number, host in enumerate(hosts, start=1):
            script = script.replace(f"https://m{number}:7443", deployment.get_url(host, "api"))
        variables["PATH"] = f"{BINARY.parent}:{os.defpath}"
        assignments = [f"{name}={value}" for name, value in variables.items()]
        run_program("env", "-i", "-C", deployment.credentials, *assignments, "sh", "-c", script)

    return run_script


def get_power(deployment):
    return deployment.run_client("status")["power"]


def test_solar_controller_and_ups_end_only_their_own_limits(deployment, run_script):
    solar_variables = {
        "SPINDOWN_ENDPOINT": deployment.get_url(HOSTS[0], "api"),
        "SPINDOWN_TOKEN_FILE": "power.token",
        "SPINDOWN_CA_FILE": "ca-cert.pem",
    }
    deployment.create_volume("share")
    connection = deployment.connect("share")
    data = os.urandom(4096)
    connection.pwrite(data, 0)
    run_script(SHED_SCRIPT, **solar_variables)
    assert deployment.count_running_nodes() == 2

    run_script(UPS_SCRIPT, NOTIFYTYPE="ONBATT")
    assert deployment.count_running_nodes() == 0
    run_script(END_SHED_SCRIPT, **solar_variables)
    assert get_power(deployment).items() >= {"cap": None, "is_emergency": True}.items()

    run_script(SHED_SCRIPT, **solar_variables)
    run_script(UPS_SCRIPT, NOTIFYTYPE="ONLINE")
    assert get_power(deployment)["cap"]["max_machines"] == 2
    assert connection.pread(len(data), 0) == data
    connection.pwrite(data, len(data))
    assert deployment.count_running_nodes() == 2

    run_script(END_SHED_SCRIPT, **solar_variables)
    wait_until(lambda: deployment.count_running_nodes() == 3, "every node has booted")


def test_http_shed_reaches_the_leader_through_any_controller(deployment, run_script):
    token = (deployment.credentials / "power.token").read_text().strip()
    for host in HOSTS:
        run_script(HTTP_SHED_SCRIPT, hosts=[host], TOKEN=token)
        assert get_power(deployment)["cap"]["max_machines"] == 2
        deployment.run_client("power", "restore")
        wait_until(lambda: deployment.count_running_nodes() == 3, "every node has booted")


def test_emergency_holds_until_every_ups_is_online(deployment, run_script):
    for ups_name in ("a", "b"):
        run_script(UPS_SCRIPT, NOTIFYTYPE="ONBATT", UPSNAME=ups_name)
    run_script(UPS_SCRIPT, NOTIFYTYPE="ONLINE", UPSNAME="a")
    assert get_power(deployment)["emergency_sources"] == [f"{os.uname().nodename}/b"]
    run_script(UPS_SCRIPT, NOTIFYTYPE="ONLINE", UPSNAME="b")
    assert not get_power(deployment)["is_emergency"]


def test_emergency_is_retried_until_its_deadline_while_no_controller_runs(deployment):
    result = run_program(
        BINARY,
        *("power", "emergency", "--deadline=1"),
        f"--endpoint={deployment.get_url(HOSTS[0], 'api')}",
        f"--token-file={deployment.credentials}/power.token",
        f"--ca-file={deployment.credentials}/ca-cert.pem",
        exit_code=1,
    )
    assert "Retrying for 1 s: cannot reach a controller" in result.stderr
