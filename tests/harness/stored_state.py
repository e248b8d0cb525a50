"""Reads the VolumeState records of a cluster directory from its nodes' metadata journals.

The formats are in docs/design/formats/metadata-snapshot.md and docs/design/formats/encoding.md.
The field numbers are those of src/metadata/schema.h.
"""

import io
import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

FRAME_HEADER_SIZE = 16
FRAME_ALIGNMENT = 4096

Fields = dict[int, list[bytes]]


def read_varint(stream: io.BytesIO) -> int:
    value = shift = 0
    while True:
        (byte,) = stream.read(1)
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return value


def read_string(stream: io.BytesIO) -> bytes:
    return stream.read(read_varint(stream))


def decode_fields(message: bytes) -> Fields:
    """Return the values of each field of a protobuf message. A varint is in decimal digits."""
    fields: Fields = defaultdict(list)
    stream = io.BytesIO(message)
    while stream.tell() < len(message):
        number, wire_type = divmod(read_varint(stream), 8)
        assert wire_type in (0, 2), f"field {number} has {wire_type=}"
        fields[number].append(read_string(stream) if wire_type else b"%d" % read_varint(stream))
    return fields


def list_journal_entries(path: Path) -> Iterator[tuple[int, str, bytes]]:
    """Yield the revision, the key and the value of each entry, up to a torn frame."""
    with path.open("rb") as file:
        while (header := file.read(FRAME_HEADER_SIZE)).startswith(b"SPNDMETA"):
            body = io.BytesIO(file.read(int.from_bytes(header[8:12], "little")))
            file.seek(-file.tell() % FRAME_ALIGNMENT, os.SEEK_CUR)
            _field_count, _source_node, entry_count = (read_varint(body) for _ in range(3))
            for _ in range(entry_count):
                if read_varint(body) != 2:
                    return
                key = read_string(body).decode()
                _field_count, _generation, revision = (read_varint(body) for _ in range(3))
                yield revision, key, read_string(body)


def read_volume_states(directory: Path) -> list[Fields]:
    paths = directory.glob("nodes/*/metadata?.journal")
    entries = sorted(entry for path in paths for entry in list_journal_entries(path))
    values = {key: value for _, key, value in entries if key.startswith("volume-states/")}
    return [decode_fields(value[1:]) for value in values.values()]


def list_stored_features(directory: Path) -> set[str]:
    """Return the names of the optional fields that some VolumeState or HomeRecord has."""
    features: set[str] = set()

    def add_features(fields: Fields, **numbers: int) -> None:
        features.update(name for name, number in numbers.items() if fields[number])

    for state in read_volume_states(directory):
        add_features(state, preserved_unit_count=12, unlogged_entries=17)
        for run in map(decode_fields, state[5]):
            for home in map(decode_fields, run[1]):
                add_features(home, is_damaged=7, replacement=8, bypassed_watermark=9)
                add_features(home, unchanged_ranges=10)
                for replacement in map(decode_fields, home[8]):
                    add_features(replacement, zeroed_ranges=2, absent_ranges=3)
    return features
