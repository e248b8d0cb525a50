# Online settings

## Problem

All daemons needed identical files, which nothing checked, and a change needed a restart. Only the chosen options were
built; the others were rejected by reasoning, so there are no measurements.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is stored | Only the overrides: files could still differ unnoticed. | All shared settings of the leader, with a flag on each override |
| How nodes learn them | Heartbeat responses need a new wire field, and a gateway's are empty. | A read every 10 s, which is 60 reads/s for 600 nodes. The simulators therefore do not cover it. |
| How the leader applies them | A new term interrupts every operation. | It restarts only the policy, from the stored history. Other learned state is lost. |
| A differing setting that needs a restart | If daemons exited, one wrong controller file would stop every node. | An error in the log |
