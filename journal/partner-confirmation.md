# Confirming partners before a power-off

## Problem

Four decisions used a cached node state that was already false.

| Run | Evidence |
| --- | --- |
| `rack-loss`, 12 nodes, seed 1, commit `25ce998` | A cap exchange had n03 off at 14:00:01.739. Its partner n07 was destroyed, but `failed` only at 14:00:01.778. The nodes of one rack time out up to a heartbeat interval apart, and the first failure started the exchange |
| Fault seed 21402639, commit `20955c9` | n02 booted with erased disks, and a cap drained its partner n04 11 ms later. The manager found the loss after another 39 ms, and the revocation lost the race against the power-off |
| Fault seed 22904068, commit `20955c9` | `node restart` treated a `draining` node as the holder of a slot 0.8 s after it had powered off: 4 machines under a cap of 3 |
| Fault seed 20317774, commit `5f38e93` | Two servers joined while commits were timing out, and n07 then booted as machine 8 of 7. Admission was repeated after the commit of a boot only if the cap had changed |

## Options

Only the last was built and measured.

| Option | Assessment |
| --- | --- |
| Ignore partners with an overdue heartbeat | Still trusts a node that died in the last 750 ms |
| Delay each power-off by the failure timeout | Adds 1.75 s to every shed, and more with a longer timeout |
| Request a heartbeat from the partners after the verification | One round trip. Each node waits separately, so a silent partner delays no other power-off |

The same step omits an awake volume's homes that are unchecked since an unplanned boot. A blocked recovery checks no
home and may need the draining node's slot, so it holds a drain for only 15 s. The restart of a draining node now needs
room in the cap, like a boot, and each admitted boot is checked again just before its BMC command.

A partner can still fail between its heartbeat and the power-off. That costs a boot, and no data.
