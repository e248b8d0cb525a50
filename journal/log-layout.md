# Log layout

## Problem

One log format must serve logs from 64 KiB to 100 GB, commit a group with one disk write, rebuild its
index after a boot without reading the data, and keep tens of millions of records in the simulator's
memory. The options below were compared by arithmetic unless a measurement is given.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Reuse order | A strict ring: one live record of a sleeping volume blocks the whole log. | Any free segment, lowest index first. Seeks stay short, and a real file overwrites allocated blocks. |
| Finding the live segments | A header in each segment: 1,341 seeks on a 45 GB log of 32 MiB segments, even if it is empty. | A table at the start, rewritten with the first group of each segment. |
| Torn or damaged table | Two alternating copies: a flipped bit in the newer one hides a whole segment. | Two slots of two copies. |
| Summary | Fixed 56-byte entries beside the group headers: the simulator stores each record's metadata twice. | The concatenation of the trailers. Both refer to one buffer, and nothing is encoded twice. |
| Position after a boot | A new segment: 16 power cuts fill a 16-segment log, and recovery then cannot re-log. | Continue in the open segment. `RestartsConsumeNoSegments` covers it. |
| Torn tail | Drop the whole last group. A flipped bit looks the same, so that also drops intact acknowledged records. | A data checksum for each record. Only the damaged records are omitted, and every later boot sees the same set. |
| Truncation | A durable start index: it would wake sleeping disks. | Memory only. Each later record carries the start index, and the node rereads the metadata store after a boot. |

## Wrong guesses

- The first draft put the header before the data. A record's position then depended on the header's
  size, so the summary of a recovered segment could not omit a torn record. With a trailer, each
  descriptor names its data sector.
- Recovery was to locate damaged sectors by bisecting failed reads. A torn 2 MiB group would have taken
  thousands of rotations. `BlockDevice::Salvage` returns damaged sectors as zeros in one read.
- After SIGKILL the page cache can hold a group that was never synced. The next boot would list it as
  durable, and recovery counts an index that both members list as committed. Files are now synced when
  they are opened.
- Segments were at most 32 MiB. In the simulated office week, a switch cost about 20 ms of seeks and
  happened every 1.2 s at the peak, which showed in write p99. They are now up to 128 MiB, and the scan
  of the open segment keeps a window of about 12 MiB instead of the whole segment.
- Sharing one buffer between trailers and summary does not save the simulator's memory, because its
  files copy bytes into their own arenas. It still saves the second encoding.
