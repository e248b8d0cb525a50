"""The history: one JSON line for each request, snapshot and observation of an operator."""

import json
import time
from dataclasses import dataclass, field
from pathlib import Path

SECTOR_SIZE = 512
CORRUPT_VALUE = -1


@dataclass
class Record:
    """kind selects the meaning of the other fields.

    create:      volume has sector_count sectors, with the contents of the snapshot source or zeros.
                 With allows_enospc it may refuse writes, which then have no effect if is_thin.
    write, zero: A request with write_id, which grows in the order of sending.
    read:        runs lists (sector count, value). A value is a write_id, or 0 for zeros.
    snapshot:    source names a snapshot of volume. Those with equal cut_name show one instant.
    read_copy:   Like read, of the snapshot source or of its restored backup.
    revert:      volume has the contents of the snapshot source again.
    lose_logs:   Every log of volume was erased, so its reads may fail until accept_loss.
    accept_loss: Each sector of volume may return any earlier value.
    observation: is_kept tells whether promise held for the operator.
    fault:       detail describes an injected fault or a command. It is not checked.
    action:      detail names a fault or an operation that has completed. It is only counted.
    """

    kind: str
    volume: str = ""
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = 0
    first_sector: int = 0
    sector_count: int = 0
    write_id: int = 0
    connection_number: int = 0
    # The errno of the reply, 0 for success, or None without a reply.
    error: int | None = 0
    runs: list[tuple[int, int]] = field(default_factory=list)
    source: str = ""
    cut_name: str = ""
    allows_enospc: bool = False
    is_thin: bool = False
    promise: str = ""
    is_kept: bool = True
    detail: str = ""

    @property
    def sectors(self) -> slice:
        return slice(self.first_sector, self.first_sector + self.sector_count)


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w")
        self.write_count = 0

    def allocate_write_id(self) -> int:
        self.write_count += 1
        return self.write_count

    def append(self, record: Record) -> None:
        record.end_time = record.end_time or time.monotonic()
        print(json.dumps(vars(record)), file=self.file)

    def record_fault(self, detail: str) -> None:
        print(f"{time.strftime('%T')} {time.monotonic():.3f} {detail}", flush=True)
        self.append(Record("fault", detail=detail))

    def record_observation(self, promise: str, is_kept: object, detail: str) -> None:
        if not is_kept:
            self.record_fault(f"VIOLATION of {promise}: {detail}")
        self.append(Record("observation", promise=promise, is_kept=bool(is_kept), detail=detail))


def load_history(path: Path) -> list[Record]:
    with path.open() as file:
        return [Record(**json.loads(line)) for line in file]
