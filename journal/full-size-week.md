# A provider's week on 600 servers

Figures are estimates of [the flow model](flow-model.md) for `provider-week`, with steps of 60 s, `sas-10k` and one run each, unless marked.

## A full cell never finished its sort

On 150 servers the nights drew nearly as much as the days, while on 72 they drew a quarter less. The consolidation never ended, and its moves kept
nearly every server of second homes powered: 1,200 W of 4,450.

Placement fills one server after another, and the snapshot stores then grow into the headroom of the disks. A small cluster still has free space on its last server.
A large one is sorted in cells, and only one cell has that server. In the others, the plan filled the disks to the last byte. Runs change places through free space,
so the exchange slowed to a few runs at a time, stalled, and was planned again with nearly the same profit, about every six hours.
One such cell had free space for 23 runs on 155 disks. After five hours, 2,638 of its 2,688 queued runs waited for space. The cell beside it had space for 234, and had finished.

A cell with less than one run of free space for each disk now adds one empty server to its plan. That server gets cold runs, so by day it replaces a server of the shed reserve.

| 72 servers in cells of 40, six racks, seed 31; disk W | Without | With the empty server |
| --- | --- | --- |
| The second night, 20:00 to 06:00 | 2,291 | 1,656 |
| Its powered servers | 58 | 35 |
| Thursday, 08:00 to 18:00 | 2,244 | 2,167 |
| The first 60 hours | 2,293 | 2,135 |

Both cells took a server in that run, because its threshold was three runs. The cell that did not need one lost 10 of 143 W of estimated profit, so the threshold is now one.

A cluster without an empty server can still stall. A plan that replaces an unfinished one now waits eight times as long as its predecessor before it is replaced, from 9 minutes up to three days.
Only a unit test covers that; its gain is not measured.

| Not done | Why |
| --- | --- |
| More headroom on every disk | A run is 3% of a disk, and the hot disks always spin: about one point for each further run. |
| One cell for the whole cluster | The time of a plan grows with the product of its disks and its runs, and it blocks the policy's thread. |
| Fewer commits | The sort of 150 servers moves 24,000 runs in its busiest hour. A limit would prolong it, and each hour of it costs 10 to 18 W for each server. |
