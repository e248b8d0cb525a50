# Rare failures of the fault simulation

With racks, operator commands and 4 KiB tears, one seed in about 60,000 failed. Letting the loss and restore of
etcd overlap other faults raised that to nine in 66,000, and found real losses: a restore let a node reuse a boot
ID, so a recovery trusted its rolled-back log. Batches of 4,000 seeds show none of this.

Aligning the metadata journal to 4 KiB caused a regression of one seed in 1,500. The first guess, that a short
frame left the rest of a torn one behind, was incomplete: a tear can also spare a frame and destroy its padding.
The first fix seemed confirmed only because a rebase had changed the execution of the failing seeds. Confirm a fix
at the commit that failed.

502,200 seeds from 40,000,000, at `9c71e9f`:

| Seeds | Cause | State |
| --- | --- | --- |
| 40500417 | Stale read. A restore accepted a journal for its boot intent, but kept the older boot ID. | Fixed |
| 40058403 | `status` counted an unverified home as a second rack. | Fixed |
| 40327845 | A node that was removed during its reset booted above a hard cap. | Fixed |
| 40410973 | A torn discard after a journal's compaction counted as damage. | Fixed |
| 40315907 | A node that is restored without its journal loses its rack label. | Fixed for drains only. Other nodes must journal the label. |
| 40289549, 40300142, 40323402 | `unlisted adopt` takes a damaged home although an intact one exists, and `discard` then erases that one. | Open, and loses data. Keep the other homes as sources, and refuse `discard` until the copy ends. |
| 40405236, 40411362 | A node became a manager before another journal had its ID, so a restore did not miss its journal. | Open. Assign managers only after that. |
| 40488093 | Under a cap of two machines, one of them loses its only disk, and writes wait for the end of the cap. | Open |
| 40284585, 40142748 | A hard cap is exceeded; a restore refuses a journal. | Not analysed |

Of 320,000 seeds from 50,000,000, four fail at `7a902dc`. None is analysed: 50143313 and 50069169 exceed a hard cap,
50145347 powers off the last home of an awake volume, and in 50035980 a client writes after its fence.
