# Disk model and sector format

A strict model and a host scheduler have replaced this one; see [device-layer.md](device-layer.md).

## Scheduling

Reclaim writes thousands of scattered pieces, at active power, on disks that also serve client reads.
Sorting by offset removes the seeks but still pays about half a rotation for each piece. I measured the
scheduler alone (model time, `sas-10k`, 100 requests of 1,024 random 4 KiB pieces within 1 GiB):

| `disk.scheduler_window` | ms a piece | Timer events a piece |
| --- | --- | --- |
| 1 (offset order) | 2.86 | 0.72 |
| 4 | 1.43 | 0.36 |
| 16 (chosen) | 0.92 | 0.24 |
| 64 | 0.79 | 0.21 |

64 gains another 14% for four times the candidates per piece, on the simulator's hottest path.

One background piece can take a full seek and a rotation, 14 ms, which is most of the read target. So
background work yields after its seek and during its rotational delay. This is an assumption about the
driver that favours the result; `docs/design/disks.md` states it.

The scheduler reads no clock. Sleeping for each service time in turn would add timer lateness to the
platter's angle, and a queued sequential transfer would then miss its sector in real processes but not in
the simulator. I did not build that variant.

## Checksums

A checksum tree has since replaced the trailers and the write map; see [lost-writes.md](lost-writes.md).

Trailers are interleaved (520-byte sectors), so a log append or a read is one system call. A separate
checksum area would need two; I rejected it by reasoning, without a measurement.

Wrong guess: "an all-zero sector is a hole" looked harmless, and I first documented it as a limit. But it
means that any zeroed range of a file is served as valid data, and the fault model says that corruption of
one machine costs only time. With a fault that zeroes 4 KiB to 1 MiB of each file, 39 of 1,500 seeds
failed: 38 returned wrong data, and in one a sector was left on the damaged machine only. Now a hole in a
log record is damage, and a home file has a write map that is read only when a read finds a hole. The first
1,000 of those seeds then passed. The map uses a byte for each sector because a bit would need a
read-modify-write or a cache. It costs one small write for each home piece, in the same sync; I did not
measure that cost.

A migration of a preallocated volume wrote its zeros with checksums, and filled a 24 GB file system in 7
minutes. Large pieces of zeros are now holes, with unchanged modelled time.

## Home table

A fixed slot for each home would make a mount read megabytes of holes on each of 7,200 disks. The table is
instead one envelope in two alternating copies, a few sectors in practice. Space is discarded when it is
allocated, not only when it is freed, so a lost or rolled-back table cannot expose old data.

The extent store orders epochs for each home instead of holding the node's fence during a write. With the
fence, a manager's recovery would wait for a 10 s spin-up or a long background write.
