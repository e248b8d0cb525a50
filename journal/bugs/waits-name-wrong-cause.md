# Three messages gave no cause, or a wrong one

**Finder.** Models: a tester for the first two, and the third while reproducing the second on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Under a hard cap, an event said that a boot exceeds the "soft power cap" | `StartBoots` also recorded `cap_exceeded` for a reset in the server's own slot of a cap that was not met yet | Only a soft cap records it | `CapTest.ResetInItsOwnSlotOfAHardCapIsNoExcessOfASoftCap` |
| `node drain` waited without a reason while the partner was stopped for maintenance | A home is dropped only after the other homes have confirmed their watermarks, and a maintenance starts no repair | The progress names `node end-maintenance` | `NodeServiceTest.DrainNamesAPartnerThatIsStoppedForMaintenance` |
| `volume show` then said that the repair waits for a disk with space | `DescribeUnreplacedDisk` ignored the maintenance | It names `node end-maintenance` | `AlertsTest.RepairWaitsForTheEndOfAMaintenance` |

**Cost.** Each poll of a drain scans the homes of all volumes once more.
