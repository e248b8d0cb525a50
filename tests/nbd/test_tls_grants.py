"""STARTTLS with client certificates and per-volume grants."""

import json
import shutil
import time

import nbd
import pytest

from harness.commands import run_program, run_spindown
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        nodes=4, tls=True, disk_profile="passthrough", policy="always-on"
    )
    for volume, client in [("share", "alice"), ("private", "bob"), ("revoked", "carol")]:
        cluster.create_volume(volume)
        cluster.run("volume", "grant", volume, client)
    return cluster


@pytest.fixture(scope="module")
def alice_certificates(cluster):
    return cluster.create_client_certificates("alice")


def test_replies_before_disc_survive_the_close_notify_of_the_client(cluster, alice_certificates):
    # The gateway must read DISC before the close_notify arrives, which is a race.
    for _ in range(100):
        connection = cluster.connect("share", certificates=alice_certificates)
        cookies = [connection.aio_pread(nbd.Buffer(256 << 10), 0) for _ in range(4)]
        time.sleep(0.02)
        connection.aio_disconnect()
        time.sleep(0.02)
        for cookie in cookies:
            while not connection.aio_command_completed(cookie):
                connection.poll(-1)


def test_libnbd_reads_what_qemu_wrote(cluster, alice_certificates):
    run_program(
        "qemu-io",
        f"--object=tls-creds-x509,id=tls,endpoint=client,dir={alice_certificates}",
        "--cmd=write -P 7 0 4M",
        "--image-opts",
        f"driver=nbd,host=127.0.0.1,port={cluster.base_port},export=share,tls-creds=tls",
    )
    connection = cluster.connect("share", certificates=alice_certificates)
    assert connection.pread(4 << 20, 0) == b"\7" * (4 << 20)


def test_migration_target_writes_despite_an_idle_connection_of_its_host(cluster):
    cluster.create_volume("migrating")
    certificates = {}
    for host in ("source", "target"):
        cluster.run("volume", "grant", "migrating", host)
        certificates[host] = cluster.create_client_certificates(host)
    reader = cluster.connect("migrating", certificates=certificates["target"])
    source = cluster.connect("migrating", certificates=certificates["source"])
    source.pwrite(b"a" * 512, 0)
    target = cluster.connect("migrating", certificates=certificates["target"])
    source.pwrite(b"b" * 512, 0)
    target.pwrite(b"c" * 512, 0)
    assert reader.pread(512, 0) == b"c" * 512


def test_client_of_a_deleted_volume_keeps_its_connection_and_gets_eio(cluster):
    cluster.create_volume("deleted")
    cluster.run("volume", "grant", "deleted", "erin")
    client = cluster.connect("deleted", certificates=cluster.create_client_certificates("erin"))
    cluster.run("volume", "delete", "deleted", "--force")
    time.sleep(12)  # Includes a check of the grant.
    with pytest.raises(nbd.Error, match="EIO"):
        client.pread(512, 0)


def test_stress_connects_with_tls(cluster, alice_certificates):
    uri = f"nbds://127.0.0.1:{cluster.base_port}/share?tls-certificates={alice_certificates}"
    report = json.loads(run_spindown("stress", uri, "--overwrite", "--seconds=1", "--json").stdout)
    assert report["failed_read_count"] == report["failed_write_count"] == 0


def test_client_sees_only_granted_volumes(cluster, alice_certificates):
    connection = nbd.NBD()
    connection.set_opt_mode(True)
    connection.set_tls(nbd.TLS_REQUIRE)
    connection.set_tls_certificates(str(alice_certificates))
    connection.connect_tcp("127.0.0.1", str(cluster.base_port))
    names: list[str] = []
    connection.opt_list(lambda name, description: names.append(name))
    assert names == ["share"]

    for name in ("private", "missing"):
        connection.set_export_name(name)
        with pytest.raises(nbd.Error, match="ENOENT"):
            connection.opt_go()


@pytest.mark.parametrize("handshake_flags", [0, nbd.HANDSHAKE_FLAG_MASK])
def test_plaintext_client_is_refused(cluster, handshake_flags):
    connection = nbd.NBD()
    connection.set_handshake_flags(handshake_flags)
    with pytest.raises(nbd.Error):
        connection.connect_uri(cluster.get_uri("share"))


def test_client_without_a_certificate_of_this_cluster_is_refused(
    cluster, alice_certificates, tmp_path
):
    run_spindown("credentials", "create", "--dir", tmp_path / "other", "--client", "alice")
    for directory in (tmp_path, tmp_path / "other/clients/alice"):
        shutil.copy(alice_certificates / "ca-cert.pem", directory)
        with pytest.raises(nbd.Error):
            cluster.connect("share", certificates=directory)


def test_revoking_a_grant_closes_its_connections(cluster):
    connection = cluster.connect(
        "revoked", certificates=cluster.create_client_certificates("carol")
    )
    cluster.run("volume", "revoke", "revoked", "carol")

    with pytest.raises(nbd.Error):
        wait_until(lambda: not connection.pread(512, 0), "a read fails")


def test_replay_grants_its_volumes_through_a_remote_endpoint(cluster, alice_certificates, tmp_path):
    trace = tmp_path / "trace.csv"
    trace.write_text("0,W,0,512,0\n0,R,0,512,1000\n")
    output = run_spindown(
        "replay",
        f"--trace={trace}",
        f"--endpoint={cluster.get_status()['leader_url']}",
        f"--token-file={cluster.credentials_directory}/administrator.token",
        f"--ca-file={cluster.credentials_directory}/ca-cert.pem",
        f"--tls-certificates={alice_certificates}",
        "--tls-client=alice",
        "--json",
    )
    assert json.loads(output.stdout)["read_count"] == 1


def test_snapshot_and_backup_use_the_grants_of_the_volume(cluster, alice_certificates, tmp_path):
    cluster.run("snapshot", "create", "private@monday")
    with pytest.raises(nbd.Error):
        cluster.connect("private@monday", certificates=alice_certificates)

    cluster.create_volume("saved", "1M")
    cluster.run("volume", "grant", "saved", "alice")
    cluster.connect("saved", certificates=alice_certificates).pwrite(b"x" * 512, 0)
    tls = f"--tls-certificates={alice_certificates}"
    cluster.run("backup", "create", "saved", "--to", tmp_path, tls)
    cluster.run("volume", "delete", "saved", "--force")
    cluster.run("backup", "restore", "saved", "--from", tmp_path, tls, "--grant=alice")
    assert cluster.connect("saved", certificates=alice_certificates).pread(512, 0) == b"x" * 512
    cluster.run("volume", "delete", "saved", "--force")


def test_volume_without_a_grant_fails_only_its_own_backup(cluster, alice_certificates, tmp_path):
    tls_option = f"--tls-certificates={alice_certificates}"

    def write_byte(name, byte):
        connection = cluster.connect(name, certificates=alice_certificates)
        connection.pwrite(byte * 512, 0)
        connection.shutdown()

    def read_restored_sector(name, restored_name):
        options = ["--from", tmp_path, tls_option, "--grant=alice", f"--name={restored_name}"]
        cluster.run("backup", "restore", name, *options)
        return cluster.connect(restored_name, certificates=alice_certificates).pread(512, 0)

    create = ["backup", "create", "ungranted", "granted", "--to", tmp_path, tls_option]
    for name in ("ungranted", "granted"):
        cluster.create_volume(name, "1M")
        cluster.run("volume", "grant", name, "alice")
    cluster.run(*create)
    write_byte("ungranted", b"u")
    cluster.run("volume", "revoke", "ungranted", "alice")
    for byte in (b"a", b"b"):
        write_byte("granted", byte)
        message = cluster.run(*create, exit_code=1).stderr
        assert read_restored_sector("granted", f"granted-{byte.decode()}") == byte * 512
        assert "volume ungranted was refused by the gateway" in message
    assert len(list(tmp_path.glob("ungranted/0*.qcow2"))) == 1
    assert cluster.get_volume("ungranted")["snapshot_count"] == 1

    cluster.run("volume", "grant", "ungranted", "alice")
    cluster.run(*create)
    assert read_restored_sector("ungranted", "ungranted-restored") == b"u" * 512
