# Reads while a partner boots

## Problem

When a first home fails and its partner is off, reads wait 60 to 68 s. A guest with a timeout of 30 s does not survive that. Two remedies were proposed. Neither is a default, and parity is not built.

## The prototypes

The commit "Prototype reads from a powered parity, and powered partners" has both, and the next one reverts it.

| Remedy | Environment variable | What is simulated |
| --- | --- | --- |
| Powered partners | `SPINDOWN_POWERED_PARTNERS` | The policy keeps every server with a second home of a standard volume powered. Its disks sleep as usual. |
| Reads from the XOR of eight second homes | `SPINDOWN_PARITY_READS` | An overdue read of a lost first home also reads seven other first homes through the cluster, and waits for one spin-up of the parity disk. It counts only if those seven are unchanged there since the last catch-up. No data is computed. |
| The parity's power | `SPINDOWN_POWERED_PARITY` | One empty server stays powered for each eight partners. The writes to the parity are not simulated. |

## Results

Stalls: `office-week` on 32 servers in four racks, `--start-hour 57`, and `destroy_node,0` after 75 minutes, which is the mean age of a catch-up. Energy: the week of the flow model on 48 servers with steps of 60 s.
A point is 1% of the idle energy of all disks. Each cell has one run for each of two seeds: 12 and 13 for stalls, 11 and 12 for energy. Losses are estimates from the model in [partners.md](partners.md).

| | Today | Powered partners | Powered parity |
| --- | --- | --- | --- |
| Volumes with a read over 30 s, of 11 and 8 | 10, 5 | **0, 0** | 7, 1 |
| Reads over 30 s | 658, 229 | 0, 0 | 14, 2 |
| Reads over 1 s | 2,081, 846 | 996, 490 | 1,104, 488 |
| Longest read, s | 62, 62 | 11.5, 11.7 | 61, 56 |
| Disk kWh | 141.7, 163.2 | 184.2, 210.9 (+9.5 and +10.7 points) | 144.6, 165.6 (+0.6 and +0.5) |
| Servers with their disks, kWh | 505, 565 | 696, 779 (+38%) | 519, 578 (+2.7% and +2.3%), and about 2% more for its writes by calculation |
| Space | 2 | 2 | 2.125 |
| Loss events a year on 600 servers | 0.122 | 0.116 | About 2e-6, where correlated faults dominate |

**Parity removes 98% of the long stalls, but saves only half of the guests.** A changed sector in one of the seven other runs prevented 2.4% and 1.3% of the reconstructions, and one such read within the first
30 s is enough. The calculation before the prototype had predicted 2.8%. Closing that gap needs the old contents of every overwritten unit on a powered server, which adds a read to each write of a first home.

The earlier guess of +8% for the parity's servers was too high. `policy.power_off_servers=false` is no substitute for powered partners: it also powers empty and archive servers, and cost +103%.

Parity is therefore a remedy for durability, and powered partners are the remedy for the stall. The class `latency` already gives a single volume powered partners, so only the volumes whose guests
cannot wait pay for it. With several partners, one such large volume keeps up to four servers powered.
