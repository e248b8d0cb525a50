# Reads while a partner boots

## Problem

When a first home fails and its partner is off, reads wait 60 to 68 s. A guest with a timeout of 30 s does not survive that. Two remedies were proposed. Neither is a default, and parity is not built.

## Options

Powered partners were simulated with `policy.power_off_servers=false`: `office-week`, 48 servers, seed 1, two partners for a large volume. Parity is a calculation, for the XOR of eight second homes
on a server that stays powered with its disks in standby. Losses are from the model in [partners.md](partners.md).

| | Today | Powered partners | Powered parity |
| --- | --- | --- | --- |
| Longest read after the loss of a server | 60 to 65 s | 11.6 s, a spin-up | 10 s for 97% of the reads, and 60 s for the rest |
| A volume with 1 / 20 cache misses a second has no read over 30 s | Never | Always | 43% / never |
| Disk energy, in points of the idle energy | | +28 measured; about +10 without empty and archive servers | About +2 |
| Servers with their disks | | +103% measured; about +40% without those | About +8% |
| Space | 2 | 2 | 2.125 |
| Loss events a year on 600 servers | 0.122 | 0.116 | About 2e-6, where correlated faults dominate |

The smaller figures for partners are estimates. They count the 15 second-home servers of standard volumes, of which about 4 are powered anyway, at 24 W of disks and 119 W in all. Parity needs two such servers.

**Parity does not save the guest.** It matches the second homes as of their last catch-up, so a read needs the other seven first homes unchanged at that offset. A peak turn changes 0.4% of the units
of each, so 2.8% of the reads still wait for the boot. One of them within the first 30 s is enough, and 0.972 to the power of 30 is 43%. Closing that gap needs the old contents of every overwritten unit
on a powered server, which adds a read to each write of a first home. Degraded reads also cost eight accesses, which doubles the load of the other first homes.

Parity is therefore a remedy for durability, and powered partners are the remedy for the stall. The class `latency` already gives a single volume powered partners, so only the volumes whose guests
cannot wait pay for it. With several partners, one such large volume keeps up to four servers powered.
