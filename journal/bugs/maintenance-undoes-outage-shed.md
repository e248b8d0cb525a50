# Maintenance or removal of a dead server raises the limit of a shed

**Finder.** A model tester, on real processes. It is a regression of `cb166ca`.

**Symptom.** With one of 6 servers dead, a 30% shed left 3 hosts on. After `node start-maintenance` or `node remove
--destroyed` of the dead one, 4 ran.

**Cause.** The cap stored only the number of servers without power. Every decrease of their current number counted as a
return of power, and that number omitted nodes that were removed or in maintenance. Likewise, a later failure of another
server masked a return.

**Fix.** `CapRecord::shed_failed_nodes` lists the servers. One that is removed, or stopped for maintenance, has not
returned.

**Rejected or failed.** Shrinking the base would keep the lower limit after a repaired server has returned.

**Cost.** One more field, which an older leader drops. The next leader then treats every node that is stored as running
as a candidate, bounded by the stored number.

**Test.** `PartialOutageTest`, with and without a leader change.
