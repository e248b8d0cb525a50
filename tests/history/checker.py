"""Checks a history against the promises of docs/concepts.md.

A volume has one writing connection at a time, and its overlapping writes take effect in their
order of sending. The writes that take effect on a sector therefore do so in the order of their
IDs, and linearizability needs no search.
"""

import errno
from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from history.records import CORRUPT_VALUE, SECTOR_SIZE, Record

# A thin volume accepts or refuses each part of this size separately.
WRITE_PART_SECTOR_COUNT = 1024 * 1024 // SECTOR_SIZE


@dataclass
class Verdict:
    """Both maps are keyed by the name of a promise."""

    check_counts: Counter[str] = field(default_factory=Counter)
    violations: defaultdict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add_check(self, promise: str, is_kept: bool, detail: object) -> None:
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(str(detail)[:600])


def repeat_value(value: int, count: int) -> "array[int]":
    return array("i", [value]) * count


def list_runs(read: Record) -> Iterator[tuple[slice, int]]:
    """Yield each range of equal sectors, relative to read.first_sector, with its value."""
    offset = 0
    for count, value in read.runs:
        yield slice(offset, offset + count), value
        offset += count


def covers_sector(record: Record, sector: int) -> bool:
    return 0 <= sector - record.first_sector < record.sector_count


class VolumeState:
    """Sector i has values[i], or the value of a write with an ID above floors[i]."""

    def __init__(self, creation: Record) -> None:
        self.allows_enospc = creation.allows_enospc
        self.is_thin = creation.is_thin
        self.is_clone = bool(creation.source)
        self.has_lost_logs = False
        self.values = repeat_value(0, creation.sector_count)
        self.floors = repeat_value(0, creation.sector_count)
        self.started_writes: dict[int, Record] = {}
        self.zero_writes: list[Record] = []
        self.pending_writes: dict[int, Record] = {}
        self.last_write_ids: dict[int, int] = {}  # By connection number.
        # Each write up to this ID has taken effect, or never will.
        self.resolved_write_id = 0

    def is_refused(self, write: Record) -> bool:
        return (
            self.is_thin
            and write.error == errno.ENOSPC
            and write.first_sector // WRITE_PART_SECTOR_COUNT
            == (write.sectors.stop - 1) // WRITE_PART_SECTOR_COUNT
        )

    def find_write(self, sector: int, value: int, floor: int) -> Record | None:
        """Return the earliest started write above floor that can have given sector this value."""
        candidates: Sequence[Record | None] = [self.started_writes.get(value)]
        if value == 0:
            candidates = self.zero_writes
        for write in candidates:
            if write and write.write_id > floor and covers_sector(write, sector):
                if not self.is_refused(write):
                    return write
        return None

    def advance_sector(self, sector: int, value: int, floor: int) -> None:
        if floor > self.floors[sector]:
            self.values[sector], self.floors[sector] = value, floor


class Checker:
    def __init__(self, history: list[Record]) -> None:
        self.history = history
        self.verdict = Verdict()
        self.volumes: dict[str, VolumeState] = {}
        # The first read of each range of a snapshot, by its name and first sector.
        self.snapshot_reads: defaultdict[str, dict[int, Record]] = defaultdict(dict)
        self.read_states: dict[int, tuple[array[int], array[int], int]] = {}

    def check_history(self) -> Verdict:
        events: list[tuple[float, Callable[[], None]]] = []
        for record in self.history + self.convert_snapshot_reads():
            if record.kind in ("write", "zero"):
                events.append((record.start_time, partial(self.start_write, record)))
                events.append((record.end_time, partial(self.end_write, record)))
            elif record.kind in ("read", "read_cut"):
                events.append((record.start_time, partial(self.start_read, record)))
                events.append((record.end_time, partial(self.end_read, record)))
            else:
                events.append((record.end_time, partial(self.apply_record, record)))
        for _, handle_event in sorted(events, key=lambda event: event[0]):
            handle_event()
        return self.verdict

    def convert_snapshot_reads(self) -> list[Record]:
        """Return each range of a snapshot as a read of its volume during the snapshot's creation.

        That read starts with the latest write that any snapshot of the same cut contains.
        """
        snapshots = {record.source: record for record in self.history if record.kind == "snapshot"}
        start_times = {record.write_id: record.start_time for record in self.history}
        start_times[0] = start_times[CORRUPT_VALUE] = 0
        cut_times = {snapshot.cut_name: snapshot.start_time for snapshot in snapshots.values()}
        for read in self.history:
            if read.kind != "read_copy" or read.error is None:
                continue
            first_read = self.snapshot_reads[read.source].setdefault(read.first_sector, read)
            is_kept = read.error == 0 and read.runs == first_read.runs
            self.verdict.add_check("snapshot-is-constant", is_kept, read)
            snapshot = snapshots[read.source]
            for _, value in read.runs:
                if cut_times[snapshot.cut_name] < start_times.get(value, 0) < snapshot.end_time:
                    cut_times[snapshot.cut_name] = start_times[value]
        return [
            replace(
                read,
                kind="read_cut",
                volume=snapshot.volume,
                start_time=cut_times[snapshot.cut_name],
                end_time=snapshot.end_time,
            )
            for name, snapshot in snapshots.items()
            for read in self.snapshot_reads[name].values()
            if read.error == 0
        ]

    def apply_record(self, record: Record) -> None:
        if record.kind == "observation":
            self.verdict.add_check(record.promise, record.is_kept, record.detail)
        elif record.kind == "create":
            self.volumes[record.volume] = VolumeState(record)
        elif record.kind in ("lose_logs", "accept_loss"):
            volume = self.volumes[record.volume]
            volume.has_lost_logs = record.kind == "lose_logs"
            if record.kind == "accept_loss":
                volume.values = repeat_value(0, len(volume.values))
                volume.floors = repeat_value(0, len(volume.floors))
        if record.kind in ("create", "revert") and record.source:
            volume = self.volumes[record.volume]
            volume.floors = repeat_value(max(volume.started_writes, default=0), len(volume.floors))
            for read in self.snapshot_reads[record.source].values():
                volume.values[read.sectors] = array(
                    "i", [value for count, value in read.runs for _ in range(count)]
                )

    def start_write(self, write: Record) -> None:
        volume = self.volumes[write.volume]
        self.verdict.check_counts["overlapping-writes"] += any(
            covers_sector(other, write.first_sector) or covers_sector(write, other.first_sector)
            for other in volume.pending_writes.values()
        )
        volume.pending_writes[write.write_id] = write
        volume.last_write_ids[write.connection_number] = write.write_id
        if write.kind == "zero":
            volume.zero_writes.append(write)
        volume.started_writes[write.write_id] = write

    def end_write(self, write: Record) -> None:
        volume = self.volumes[write.volume]
        del volume.pending_writes[write.write_id]
        if volume.allows_enospc and write.error == errno.ENOSPC:
            is_refused = volume.is_refused(write)
            promise = "thin-refusal-has-no-effect" if is_refused else "P4-refusal-is-enospc"
            self.verdict.add_check(promise, True, "")
        elif write.error is not None:
            self.verdict.add_check("P4-no-request-fails", write.error == 0, write)
        if write.error != 0:
            return
        for sector in range(write.first_sector, write.sectors.stop):
            volume.advance_sector(sector, write.write_id * (write.kind == "write"), write.write_id)
        for number, write_id in volume.last_write_ids.items():
            if number < write.connection_number:
                volume.resolved_write_id = max(volume.resolved_write_id, write_id)

    def start_read(self, read: Record) -> None:
        volume = self.volumes[read.volume]
        self.read_states[id(read)] = (
            volume.values[read.sectors],
            volume.floors[read.sectors],
            volume.resolved_write_id,
        )

    def end_read(self, read: Record) -> None:
        volume = self.volumes[read.volume]
        values, floors, resolved_write_id = self.read_states.pop(id(read))
        if read.error is None or (volume.has_lost_logs and read.error == errno.EIO):
            return
        if read.kind == "read":
            self.verdict.add_check("P4-no-request-fails", read.error == 0, read)
        if read.error != 0:
            return
        promise = "P2-clone-is-linearizable" if volume.is_clone else "P2-read-is-linearizable"
        promise = "snapshot-is-one-instant" if read.kind == "read_cut" else promise
        for offsets, value in list_runs(read):
            is_unchanged = values[offsets].count(value) == offsets.stop - offsets.start
            if is_unchanged and min(floors[offsets]) >= resolved_write_id:
                continue
            for offset in range(offsets.start, offsets.stop):
                sector, floor = read.first_sector + offset, floors[offset]
                if value != values[offset]:
                    if not (write := volume.find_write(sector, value, floor)):
                        detail = f"sector {sector} is {value}, expected {values[offset]}"
                        detail += f" or a write above {floor}: {read}"
                        self.verdict.add_check(name_promise(volume, value, promise), False, detail)
                        return
                    floor = write.write_id
                if read.kind == "read":
                    volume.advance_sector(sector, value, max(floor, resolved_write_id))
        self.verdict.add_check(promise, True, "")


def name_promise(volume: VolumeState, value: int, default_promise: str) -> str:
    """Return the promise that a read of the unexpected value breaks."""
    write = volume.started_writes.get(value)
    return "thin-refusal-has-no-effect" if write and volume.is_refused(write) else default_promise


def check_history(history: list[Record]) -> Verdict:
    return Checker(history).check_history()
