# etcd's quota, request limit and member addresses

## Problem

The quota alarm blocked a restart and looked like a lost quorum. A 750 TiB volume exceeded the request limit. A member
at a new address became a fourth voter. Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who shrinks a full database | A starting member: defragmentation replaces the file, which the [verification](etcd-verification.md) takes for a copied database. | A starting member only disarms the alarm, and verifies without a quota. Controllers compact and defragment. |
| An external etcd | Compaction would discard the history of its other users. | `status` only names the alarm. |
| Large volumes | Splitting the `VolumeState` changes a format and every commit of a manager. | A limit of 8,192 runs. Their state stays under 2 MiB while three homes of each move. |
| A new address | Removing any member that `--members` omits lets a typing error remove a healthy one. | `--destroyed-member` must name it, and it must not answer. |

The test raises the alarm through etcd's API. No database was filled to 2 GiB.
