# Maintenance or removal of a dead server raises the limit of a shed

**Finder.** A model tester, on real processes. It is a regression of `cb166ca`.

**Symptom.** With one of 6 servers dead, a 30% shed left 3 hosts on. After `node start-maintenance` or `node remove
--destroyed` of the dead one, 4 ran.

**Cause.** Every decrease of `CountNodesInOutage` counts as a return of power, and that count omits such nodes.

**Fix.** None tried; open. The base should shrink with the failed count in these cases.

**Test.** `OpenShedBugTest.MaintenanceOfDeadServersKeepsTheShed` is expected to fail.
