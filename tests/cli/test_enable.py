"""`spindown-enable`, with a temporary configuration directory and a mock of systemd."""

from pathlib import Path

from harness.commands import run_program

SCRIPT_PATH = Path(__file__).parents[2] / "packaging/spindown-enable.sh"
# The restart prints the arguments with which systemd would start the daemon.
MOCK_FUNCTIONS = """
chown() { :; }
systemctl() { if [[ $1 == restart ]]; then cat "$environment_file"; fi; }
"""


def test_take_over_applies_to_one_start(tmp_path):
    (tmp_path / "credentials").mkdir()
    script = SCRIPT_PATH.read_text().replace("/etc/spindown", str(tmp_path)).replace("$EUID", "0")
    arguments = ("node", "--take-over", "--rack", "r1")
    output = run_program("bash", "-c", MOCK_FUNCTIONS + script, SCRIPT_PATH.name, *arguments).stdout
    assert "--take-over" in output
    assert (tmp_path / "node.env").read_text() == """SPINDOWN_ARGUMENTS='"--rack" "r1" '\n"""
