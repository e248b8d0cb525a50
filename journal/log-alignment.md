# A log that survives torn 4 KiB sectors

Format 2 padded each group to 512 bytes, so the next append rewrote the physical sector that held the
previous trailer. A site power cut can destroy that sector on both members of a pair, which loses
acknowledged writes. The four tables of a small log even shared one physical sector with each other and with
segment 0. Padding groups to 4 KiB is the obvious fix. The problem was to open a full log of format 2.

| Option | Why it lost |
| --- | --- |
| Copy the live records into a new layout at the first start | A full 45 GB log takes ten minutes at 160 MiB/s, and has no free space to copy into. |
| Keep appending in format 2 until the log is empty | A log with a sleeping volume's records stays unsafe for days. |
| Put the new tables into a free segment | A log whose recovery reserve is used has none, and recovery would have to search for them. |
| **Keep the segment grid, use the whole physical sectors of each segment, and put the tables after the log** | Costs at most 8 KiB a segment and 2 MiB a disk. |

The first accounting charged the padding to every record, as before. A batch of 512-byte records then reserves
9.2 times its size, more than a log's relocation reserve, so full logs could not be relieved. The padding is
now charged once for each append, and `logger.max_group_commit_size` ends a group only between appends.

A 64 KiB log has segments of 3.5 KiB, which hold no aligned group. Raising the minimum would have refused
existing directories, and would have removed the fault simulation's tightest logs. Segments of logs up to
1 MiB therefore move to the extension, sized for about as many groups as before.

The first bound excluded exactly 1 MiB. Such a log had segments of 56 KiB, which hold two groups of a 16 KiB
record instead of three, so two pairs held about 752 KiB, and a test of full logs passed only through a fallback
pair. Its 16 segments of 72 KiB and the tables take 1,168 KiB of the 2 MiB extension.

The logger skipped the verification of reads in the simulator. That was no longer needed: the pruner
erases only the data of volumes without a live record in the segment.
