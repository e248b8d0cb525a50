"""Command-line behavior that needs no cluster."""

import re
import stat

import pytest

from harness.commands import REPOSITORY_ROOT, run_program, run_spindown


def test_version_and_help_go_to_standard_output():
    assert re.fullmatch(r"spindown \d+\.\d+\.\d+\n", run_spindown("--version").stdout)
    assert "--size" in run_spindown("volume", "create", "--help").stdout
    assert "--size" in run_spindown("help", "volume", "create").stdout
    assert "office-week" in run_spindown("simulate", "--help").stdout


@pytest.mark.parametrize(
    "command_line, expected_message",
    [
        ("", "a command is required; expected one of cluster, status"),
        ("volume creat", "unknown command 'creat'; expected one of create, clone"),
        ("volume create v 1G", "Usage: spindown volume create NAME --size SIZE"),
        ("--dir=cluster status", "--dir must follow `spindown status`"),
        ("status --endpoint 127.0.0.1:1", "is neither http://HOST"),
        ("volume create v", "--size is required"),
        ("volume create v --size 10X", "'10X' is not a size"),
        ("volume create v --size 1G --class fast", "not one of standard, latency, archive"),
        ("volume create v --size 1G --replicas 1", "outside the range 2 to 3"),
        ("volume create v --size 1G --replicas -2", "--replicas"),
        ("volume delete v/clients/vm1", "contains '/'"),
        ("power shed 130%", "not a percentage"),
        ("power shed 0.3", "write 0.3% or 30%"),
        ("power cap", "--machines or --watts is required"),
        ("status", "--dir or --endpoint is required"),
        ("config list --set disk.color=red", "disk.color: unknown setting"),
        ("config list --set disk.capacity=1G --set disk.log_capacity=1G", "disk.log_capacity"),
    ],
)
def test_invalid_usage_exits_with_2(command_line, expected_message):
    result = run_spindown(*command_line.split(), exit_code=2)
    assert expected_message in result.stderr
    assert result.stdout == ""


def test_directory_without_cluster_exits_with_1(tmp_path):
    assert "holds no cluster" in run_spindown("status", "--dir", tmp_path, exit_code=1).stderr


def test_assignment_overrides_configuration_file(tmp_path):
    path = tmp_path / "site.toml"
    path.write_text("[node]\nboot_seconds = 150\ncache_size = '1G'\n")
    output = run_spindown("config", "list", "--set=node.cache_size=64M", "--config", path).stdout
    assert {"node.boot_seconds=150", "node.cache_size=64M"} <= set(output.splitlines())


def test_configuration_error_names_file_line_and_key(tmp_path):
    path = tmp_path / "site.toml"
    path.write_text("[node]\nboot_seconds = 'long'\n")
    result = run_spindown("config", "list", "--config", path, exit_code=2)
    assert f"{path}:2: node.boot_seconds: 'long' is not a number" in result.stderr


def test_credentials_are_private_and_survive_repetition(tmp_path):
    directory = tmp_path / "credentials"
    run_spindown("credentials", "create", "--dir", directory, "--host", "localhost,127.0.0.1")
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    run_spindown("credentials", "create", "--dir", directory, "--client", "vm1")

    assert all(path.read_bytes() == expected for path, expected in contents.items())
    assert not list(directory.glob("*/*/*ca-key.pem"))
    for path in [directory, *directory.rglob("*")]:
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path


def test_credential_name_with_path_separator_is_rejected(tmp_path):
    result = run_spindown("credentials", "create", "--dir", tmp_path, "--client=a/b", exit_code=2)
    assert 'invalid client name "a/b"' in result.stderr


@pytest.mark.parametrize("page, path", [("commands", "cli.md"), ("settings", "settings.md")])
def test_generated_documentation_is_current(page, path):
    expected = run_spindown("manual", page).stdout
    assert (REPOSITORY_ROOT / "docs/reference" / path).read_text() == expected, "run `make docs`"


@pytest.mark.parametrize(
    "words, expected",
    [
        ("vol", "volume"),
        ("power sh", "shed"),
        ("volume create v --si", "--size"),
        ("volume create v --size 1G --class a", "archive"),
        ("power policy of", "offload"),
    ],
)
def test_bash_completion(words, expected):
    script = run_spindown("manual", "bash-completion").stdout
    script += f"COMP_WORDS=(spindown {words}); COMP_CWORD={len(words.split())}\n"
    script += '_complete_spindown; echo "${COMPREPLY[@]}"'
    assert run_program("bash", "-c", script).stdout.split() == [expected]
