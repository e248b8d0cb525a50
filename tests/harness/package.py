"""The Debian package of the build that SPINDOWN_BINARY selects."""

from pathlib import Path

from harness.commands import BINARY, run_program


def build_package(output_directory: Path) -> Path:
    run_program("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", output_directory)
    (package,) = output_directory.glob("*.deb")
    return package
