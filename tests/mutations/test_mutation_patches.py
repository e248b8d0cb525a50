"""Keeps the patches of run.sh applicable."""

from pathlib import Path

import pytest

from harness.commands import REPOSITORY_ROOT, run_program


@pytest.mark.parametrize(
    "patch", sorted(Path(__file__).parent.glob("*.patch")), ids=lambda patch: patch.stem
)
def test_patch_applies(patch):
    run_program("git", "-C", REPOSITORY_ROOT, "apply", "--check", patch)
