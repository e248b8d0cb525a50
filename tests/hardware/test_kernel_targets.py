"""Exports over NVMe/TCP and iSCSI. Only the guest's kernel is configured."""

import shlex
import sys
from pathlib import Path

import pytest
from harness.commands import REPOSITORY_ROOT, run_spindown
from harness.guest import run_peer_guest, run_tests_in_guest
from harness.package import build_package

NQN_OPTION = "--initiator=nqn.2027-01.invalid.test:a"
# Cinder takes minutes to start on emulated processors.
WORKFLOW_TIMEOUT_SECONDS = 3000


@pytest.mark.parametrize(
    "file_name, selection",
    [
        ("test_exports.py", "not iscsi"),
        ("test_exports.py", "iscsi"),
        ("test_cinder_attachment.py", ""),
    ],
)
def test_targets_in_guest(file_name, selection, tmp_path):
    run_tests_in_guest(Path(__file__).with_name("guest") / file_name, tmp_path, selection=selection)


@pytest.mark.acceptance
@pytest.mark.timeout(WORKFLOW_TIMEOUT_SECONDS + 300)
def test_provider_workflow_from_the_installed_package(tmp_path):
    run_tests_in_guest(
        Path(__file__).with_name("guest") / "test_provider_workflow.py",
        tmp_path,
        package=build_package(tmp_path / "package"),
        timeout_seconds=WORKFLOW_TIMEOUT_SECONDS,
    )


def test_failover_between_two_guests(tmp_path):
    python_path = f"PYTHONPATH={REPOSITORY_ROOT}/tests"
    command = shlex.join(["env", python_path, sys.executable, "-m", "harness.peer_export_host"])
    with run_peer_guest(command, tmp_path / "peer") as link:
        test_path = Path(__file__).with_name("guest") / "test_export_failover.py"
        run_tests_in_guest(test_path, tmp_path, link)


@pytest.mark.parametrize(
    "arguments, message",
    [
        ([NQN_OPTION], "--protocol"),
        (["--protocol=iscsi", NQN_OPTION], "expected an IQN"),
        (["--protocol=nvme-tcp", "--initiator=nqn.a/../b"], "expected an NQN"),
        (["--protocol=nvme-tcp", NQN_OPTION, "--listen=0.0.0.0"], "one IP address"),
        (["--protocol=nvme-tcp", NQN_OPTION, "--secret-file={directory}/key"], "gen-dhchap-key"),
        (["--protocol=nvme-tcp", NQN_OPTION], "--token-file"),
    ],
)
def test_invalid_option_is_named_before_any_change(arguments, message, tmp_path):
    (tmp_path / "key").write_text("0123456789abcdef")
    arguments = [argument.format(directory=tmp_path) for argument in arguments]
    state_option = f"--state-directory={tmp_path}/state"
    result = run_spindown("volume", "export", "disk", state_option, *arguments, exit_code=2)
    assert message in result.stderr
    assert not any((tmp_path / "state").iterdir())
