"""Exports over NVMe/TCP and iSCSI. Only the guest's kernel is configured."""

import pytest
from harness.commands import run_spindown

NQN_OPTION = "--initiator=nqn.2027-01.invalid.test:a"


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
