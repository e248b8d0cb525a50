# What the controller believes of a BMC

## Identity

With the `--bmc-url` of n01 on n04, `node restart n04` reset n01.

| Option | Duplicate URL | Other spelling | Swapped, or a foreign server |
| --- | --- | --- | --- |
| Compare the URLs | Caught | Missed | Missed |
| Pin the UUID that a URL first reports | Caught | Caught | Missed |
| **Compare the BMC's UUID with the node's SMBIOS UUID** | Caught | Caught | Caught |

DMTF's schema guide says that `ComputerSystem.UUID` should be the SMBIOS UUID, for exactly this
correlation, and that comparisons ignore case. A BMC that reports none falls back to the first option.

The node is not refused, because a server that stays on is better than one whose data is unavailable.
A record of 0.1.0 has no UUID, and its server may be off during the upgrade, so it may be booted, but
only while the BMC reports a system that is off and that no other node claims.

## Missing readings

A failed sensor was 0 W: a watt cap seemed met, and the report showed a saving of 100%. Counting an
unmetered server at its configured peak would let the cap be reported as met, but nothing says that a
real server stays below a configured value. So the estimate enforces the cap, and the command exits with 1.

## A boot that the next leader did not know

Fault seed 5032747 of `135e439` had five machines under a hard cap of four. A leader booted n02, was
replaced, and the BMC of n02 fell silent. The node's record still said "off", so the new leader gave the
slot to n06.

Counting every server with a silent BMC as powered needs no new state, but each dead BMC would then hold a
slot forever. The leader instead stores `commanded_boot_id` before it sends the command: one commit for each boot.
