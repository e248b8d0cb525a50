"""The Debian package, unpacked outside the checkout."""

import gzip
import sys

from harness.commands import run_program
from harness.package import build_package


def test_unpacked_package_runs_the_demo(tmp_path):
    package = build_package(tmp_path)
    assert "etcd-server" in run_program("dpkg-deb", "--field", package, "Depends").stdout
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root" / "usr"
    assert (prefix / "lib/systemd/system/spindown@.service").exists()
    for role, directive in {"bmc": "KillMode=process", "node": "After=systemd-udev-settle"}.items():
        (drop_in,) = prefix.glob(f"lib/systemd/system/spindown@{role}.service.d/*.conf")
        assert directive in drop_in.read_text()
    assert (prefix / "share/bash-completion/completions/spindown").exists()
    man_page = gzip.decompress((prefix / "share/man/man1/spindown.1.gz").read_bytes())
    assert b"spindown volume create" in man_page

    assert (prefix / "lib/systemd/system/spindown-exports.timer").exists()
    driver_import = (
        "from cinder import objects; objects.register_all(); import spindown_cinder.driver"
    )
    python_path = f"PYTHONPATH={prefix}/lib/python3/dist-packages"
    run_program("env", python_path, sys.executable, "-c", driver_import)

    demo = [prefix / "bin/spindown-demo", "--binary", prefix / "bin/spindown"]
    output = run_program(*demo, "--night-seconds=2").stdout
    assert output.count("bytes are correct") == 2
    assert "Metered disk energy" in output
