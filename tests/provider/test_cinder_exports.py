"""The commands with which the Cinder driver exports a volume, with a stub in place of the program.

test_cinder_attachment.py runs these commands against a guest's kernel.
"""

import json
import os
import sys

from harness.cinder_deployment import run_cinder, wait_for_status
from harness.cinder_options import get_backend_options

INITIATOR = "iqn.2027-01.invalid.test:compute"
STUB = """
import json, pathlib, sys
state_path = pathlib.Path(__file__).with_name("exports.json")
options = dict(word.split("=", 1) for word in sys.argv if "=" in word)
if sys.argv[2] == "export":
    export = {
        "volume": sys.argv[3], "protocol": "iscsi", "address": "127.0.0.1:3260",
        "target_name": "iqn.target", "initiators": [options["--initiator"]], "options": options,
    }
    if "--secret-file" in options:
        export["secret"] = pathlib.Path(options["--secret-file"]).read_text().strip()
    state_path.write_text(json.dumps([export]))
    print(json.dumps(export))
elif sys.argv[2] == "unexport":
    state_path.write_text("[]")
    print("{}")
else:
    print(json.dumps({"exports": json.loads(state_path.read_text())}))
"""


def test_default_attachment_is_an_iscsi_export(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(nodes=3, disk_profile="passthrough", policy="always-on", tls=True)
    cluster.run("config", "set", "policy.overcommit_ratio=3")
    state_path = tmp_path / "exports.json"
    state_path.write_text("[]")
    (tmp_path / "spindown").write_text(f"#!{sys.executable}{STUB}")
    # Cinder runs a command through sudo unless it is root.
    (tmp_path / "sudo").write_text('#!/bin/sh\nshift 2\nexec "$@"\n')
    for name in ("spindown", "sudo"):
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    options = get_backend_options(cluster)
    options["spindown_tls_certificates"] = str(cluster.create_client_certificates("cinder1"))

    with run_cinder(tmp_path, options) as client:
        # Only as a thin volume does it fit, also for Cinder's scheduler.
        size_gb = cluster.get_status()["capacity"]["total_bytes"] // 2 // 2**30 + 1
        volume = wait_for_status(client.volumes.create(size_gb))
        assert cluster.get_volume(f"volume-{volume.id}")["is_thin"]
        attachment = client.attachments.create(volume.id, {"initiator": INITIATOR})
        client.attachments.complete(attachment["id"])
        (export,) = json.loads(state_path.read_text())
        connection = attachment["connection_info"]
        assert (connection["driver_volume_type"], connection["target_iqn"]) == (
            "iscsi",
            "iqn.target",
        )
        assert connection["auth_password"] == export["secret"]
        expected_options = {
            "--protocol": "iscsi",
            "--listen": "127.0.0.1",
            "--initiator": INITIATOR,
            "--endpoint": options["spindown_endpoints"],
            "--token-file": options["spindown_token_file"],
            "--ca-file": options["spindown_ca_file"],
            "--tls-certificates": options["spindown_tls_certificates"],
        }
        assert expected_options.items() <= export["options"].items()
        assert cluster.get_volume(export["volume"])["allowed_clients"] == ["cinder1"]

        client.attachments.delete(attachment["id"])
        assert json.loads(state_path.read_text()) == []
        assert "~" in cluster.get_volume(export["volume"])["nbd_uri"]
