"""Less common handshakes, and requests that violate the NBD protocol."""

import random
import socket
import struct
from contextlib import contextmanager

import nbd
import pytest

from harness.cluster import MIB

VOLUME_NAME = "protocol"
VOLUME_SIZE = 64 * MIB
SECTOR = b"s" * 512

CLIENT_FLAGS = struct.pack(">I", 3)
OPTION_EXPORT_NAME, OPTION_ABORT, OPTION_LIST, OPTION_STARTTLS = 1, 2, 3, 5
OPTION_GO, OPTION_SET_META_CONTEXT = 7, 10
REPLY_ACK = 1
REPLY_UNSUPPORTED, REPLY_POLICY, REPLY_INVALID = 2**31 + 1, 2**31 + 2, 2**31 + 3
REPLY_UNKNOWN = 2**31 + 6
REQUEST_MAGIC, COMMAND_WRITE, COMMAND_DISCONNECT = 0x25609513, 1, 2
SEND_DF_FLAG = 1 << 7


@pytest.fixture(scope="module")
def uri(shared_cluster):
    return shared_cluster.create_volume(VOLUME_NAME, VOLUME_SIZE)


@pytest.fixture(params=["structured", "simple", "export-name"])
def connection(request, uri):
    """A libnbd connection that sends requests without checking them."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_request_structured_replies(request.param == "structured")
    if request.param == "export-name":
        handle.set_handshake_flags(0)
    handle.connect_uri(uri)
    return handle


@contextmanager
def open_socket(cluster):
    """Yield a socket and its buffered stream, after the server's greeting."""
    with socket.create_connection(("127.0.0.1", cluster.base_port), timeout=20) as client:
        with client.makefile("rwb") as stream:
            assert stream.read(18) == b"NBDMAGICIHAVEOPT\0\3"
            yield client, stream


@pytest.fixture
def raw_stream(shared_cluster, uri):
    """A stream of open_socket. A concurrent connection must survive the test."""
    concurrent = shared_cluster.connect(VOLUME_NAME)
    with open_socket(shared_cluster) as (_, stream):
        yield stream
    concurrent.pwrite(SECTOR, 0)
    assert concurrent.pread(512, 0) == SECTOR


def encode_option(option, data=b""):
    return b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data


def negotiate_option(stream, option, data=b""):
    """Return the type of the first reply."""
    stream.write(encode_option(option, data))
    stream.flush()
    _, replied_option, reply_type, length = struct.unpack(">QIII", stream.read(20))
    stream.read(length)
    assert replied_option == option
    return reply_type


def select_export(stream):
    """End the handshake, and return the transmission flags."""
    stream.write(CLIENT_FLAGS + encode_option(OPTION_EXPORT_NAME, VOLUME_NAME.encode()))
    stream.flush()
    return struct.unpack(">QH", stream.read(10))[1]


def encode_request(command, offset=0, data=b""):
    return struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 0, offset, len(data)) + data


def test_largest_request_at_odd_sector(connection):
    data = random.randbytes(32 * MIB)
    connection.pwrite(data, 63 * 512)
    assert connection.pread(len(data), 63 * 512) == data


def test_pipelined_overlapping_writes_apply_in_order(connection):
    for value in range(200):
        connection.aio_pwrite(bytes([value]) * 1024, value * 512)
    while connection.aio_in_flight():
        connection.poll(-1)
    assert connection.pread(200 * 512, 0)[::512] == bytes(range(200))


@pytest.mark.sanitize
def test_invalid_requests_get_the_specified_errors(connection):
    connection.pwrite(SECTOR, VOLUME_SIZE - 512)
    for expected_error, command, *arguments in [
        ("EINVAL", connection.pread, 1024, VOLUME_SIZE - 512),
        ("EINVAL", connection.pread, 1024, 2**64 - 512),
        ("EINVAL", connection.pread, 512, 1),
        ("EINVAL", connection.pread, 0, 0),
        ("EINVAL", connection.pread, 33 * MIB, 0),
        ("EINVAL", connection.pread, 512, 0, nbd.CMD_FLAG_NO_HOLE),
        ("EINVAL", connection.trim, 1024, VOLUME_SIZE - 512),
        ("EINVAL", connection.cache, 512, 0),
        ("EINVAL", connection.pwrite, b"unaligned", VOLUME_SIZE - 512),
        ("EINVAL", connection.pwrite, bytes(33 * MIB), 31 * MIB),
        ("EINVAL", connection.pwrite, bytes(512), VOLUME_SIZE - 512, 0x8000),
        ("ENOSPC", connection.pwrite, bytes(1024), VOLUME_SIZE - 512),
        ("ENOSPC", connection.zero, 1024, VOLUME_SIZE - 512),
    ]:
        with pytest.raises(nbd.Error) as error:
            command(*arguments)
        assert error.value.errno == expected_error
        assert connection.pread(512, VOLUME_SIZE - 512) == SECTOR


def test_handshake_continues_after_rejected_options(raw_stream):
    raw_stream.write(CLIENT_FLAGS)
    for option, data, expected_reply in [
        (999, b"data", REPLY_UNSUPPORTED),
        (OPTION_STARTTLS, b"", REPLY_POLICY),
        (OPTION_LIST, b"data", REPLY_INVALID),
        (OPTION_GO, b"\xff\xff\xff\xffname", REPLY_INVALID),
        (OPTION_GO, b"\0\0\0\7missing\0\0", REPLY_UNKNOWN),
        (OPTION_GO, bytes(6), REPLY_UNKNOWN),
        (OPTION_SET_META_CONTEXT, bytes(8), REPLY_INVALID),
        (OPTION_ABORT, b"", REPLY_ACK),
    ]:
        assert negotiate_option(raw_stream, option, data) == expected_reply
    assert raw_stream.read() == b""


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(b"\xff" * 4, id="client flags"),
        pytest.param(CLIENT_FLAGS + bytes(16), id="option magic"),
        pytest.param(CLIENT_FLAGS + b"IHAVEOPT" + b"\xff" * 8, id="option length"),
        pytest.param(CLIENT_FLAGS + encode_option(OPTION_EXPORT_NAME, b"missing"), id="name"),
    ],
)
def test_invalid_handshake_closes_the_connection(raw_stream, data):
    raw_stream.write(data)
    raw_stream.flush()
    assert raw_stream.read() == b""


def test_invalid_request_magic_closes_the_connection(raw_stream):
    raw_stream.write(CLIENT_FLAGS + encode_option(OPTION_EXPORT_NAME, VOLUME_NAME.encode()))
    raw_stream.write(bytes(28))
    raw_stream.flush()
    assert struct.unpack(">QH", raw_stream.read())[0] == VOLUME_SIZE


def test_df_is_not_offered_without_structured_replies(raw_stream):
    assert not select_export(raw_stream) & SEND_DF_FLAG


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize("is_first_write", [False, True])
def test_delayed_write_does_not_follow_a_reconnection(
    shared_cluster, uri, gateway_index, is_first_write
):
    with open_socket(shared_cluster) as (_, abandoned):
        select_export(abandoned)
        delayed_write = encode_request(COMMAND_WRITE, 0, b"o" * 512)
        if not is_first_write:
            abandoned.write(delayed_write)
            abandoned.flush()
            assert len(abandoned.read(16)) == 16
        reconnected = shared_cluster.connect(VOLUME_NAME, gateway_index)
        reconnected.pwrite(SECTOR, 0)

        # The socket stays open and acknowledges data, like that of a TCP proxy.
        abandoned.write(delayed_write)
        abandoned.flush()
        assert abandoned.read(16) == b""
    assert reconnected.pread(512, 0) == SECTOR


def test_requests_before_a_disconnect_are_executed_after_a_shutdown(shared_cluster, uri):
    write_count = 2000
    data = random.randbytes(512)
    with open_socket(shared_cluster) as (client, stream):
        select_export(stream)
        writes = (encode_request(COMMAND_WRITE, 512 * index, data) for index in range(write_count))
        client.sendall(b"".join(writes) + encode_request(COMMAND_DISCONNECT))
        client.shutdown(socket.SHUT_WR)
        reader = shared_cluster.connect(VOLUME_NAME)
        assert len(stream.read()) == 16 * write_count
    assert reader.pread(512 * write_count, 0).count(data) == write_count
