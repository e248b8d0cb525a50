# Journal

Each file records one decision: the problem, the options with their measurements, and what failed. It describes the code of its time;
the [manual](../docs/README.md) describes the current code. [`bugs/`](bugs/) has the cause of each fixed bug, and [`bugs/open/`](bugs/open/) that of each [known issue](../docs/reference/known-issues.md).

## Scale

- [Where the time goes at full size](time-at-full-size.md)
- [Read latency on 600 real nodes](scale.md)
- [One cluster of 600 servers](large-clusters.md)
- [A leader for 30,000 volumes](leader-at-scale.md)
- [Incremental plans](incremental-plans.md)
- [The leader's messages, takeover, status and memory](leader-traffic.md)
- [The leader's copy of each volume: memory, takeover and status](leader-memory.md)
- [Failover of a manager together with the leading controller](leader-failover.md)
- [A busy leader keeps its term](term-renewal.md)
- [Nodes, gateways and etcd with 30,000 attached volumes](nodes-at-scale.md)
- [Polls go through the leader](relayed-reads.md)
- [The loss of a log host, and the cold start](loss-of-a-log-host.md)
- [etcd in the steady state, and a machine's failover](etcd-in-the-steady-state.md)
- [Overload is no fault](overload-is-no-fault.md)
- [One etcd request for many volumes](metadata-batching.md)
- [A failover time that does not depend on the volume's history](bounded-failover.md)
- [Creating many volumes](volume-creation.md)
- [The controller: one plan, many level-triggered executors](controller.md)
- [Review of the batched control plane and of trims without a record](control-plane-review.md)
- [The etcd client](etcd-client.md)
- [etcd's quota, request limit and member addresses](etcd-quota.md)

## Request path

- [Measuring the phases of a request](request-phases.md)
- [A latency history for each volume](latency-history.md)
- [Fewer hops in a read](read-hops.md)
- [CPU time and packets of a request](cpu-time-of-a-request.md)
- [What release 0.4.0 costs without disk delays](passthrough-cost-of-0.4.0.md)
- [Log groups that follow the manager](log-groups-by-manager.md)
- [Overlapping writes without a wait](overlapping-writes.md)
- [The latency targets of release 0.4.0](latency-targets.md)
- [Comparison with Vitastor](comparison-with-vitastor.md)
- [TLS batching, polling and the I/O ring](transport-batching.md)
- [The event loop and the RPC transport](event-loop.md)
- [Pipelined group commit](pipelined-group-commit.md)
- [Logs on flash](flash-logs.md)
- [Hedged appends under saturation](hedged-appends.md)
- [Striping the appends of one volume](striped-appends.md)
- [A log that survives torn 4 KiB sectors](log-alignment.md)
- [Log layout](log-layout.md)
- [Read cache and read-ahead](read-cache.md)
- [Idleness and cached reads](cached-reads.md)
- [Read-ahead for reordered scans](reordered-scans.md)
- [Reclaim beside large writes](reclaim-deferral.md)
- [Sustained writes](write-pacing.md)
- [Wide imports](wide-imports.md)
- [Write-heavy volumes](write-heavy-volumes.md)
- [Fair shares](fair-shares.md)
- [The manager's state: commit order, redirect map and snapshots](manager-state.md)
- [Waiting reads and the gateway's memory](gateway-memory.md)
- [Gateway retries and write ordering](gateway-retries.md)
- [Connection order, fences and the list of connections](connection-order.md)
- [One memory budget for each node](memory-budget.md)
- [Large writes on real files](host-file-writes.md)
- [The cost of the correctness fixes](cost-of-correctness-fixes.md)

## Energy

- [Where a provider's week spends its energy](provider-energy.md)
- [Tiers of disks and servers](tiered-placement.md)
- [Idle servers, and the start/stop budget](idle-servers.md)
- [A provider's week on 600 servers](full-size-week.md)
- [A stall allowance for each volume](volume-allowance.md)
- [Which slow reads may activate a second home](slow-reads-and-second-homes.md)
- [The adaptive policy](power-policy.md)
- [The structure of the policy](policy-structure.md)
- [Stall risk and the idle shed reserve](stall-risk.md)
- [Placement by learned activity](learned-placement.md)
- [Log placement and latency at peak load](log-placement.md)
- [What kept disks spinning at night](night-energy.md)
- [The boot budget](boot-budget.md)
- [Staggering the first lazy reclaim pass](lazy-reclaim-stagger.md)
- [Slot power-off](slot-power.md)
- [Energy by cause](energy-causes.md)
- [Energy figures of release 0.1.0](energy-of-first-release.md)

## Power control and hardware

- [What a cap gives up, and in which order](power-caps.md)
- [Power requests from several sources](power-sources.md)
- [An emergency is a lease](emergency-lease.md)
- [Standard BMCs](standard-bmcs.md)
- [What the controller believes of a BMC](bmc-trust.md)
- [Device layer and strict drive model](device-layer.md)
- [SCSI disks](scsi-disks.md)
- [Transient disk errors](transient-disk-errors.md)

## Failures and repair

- [Homes hold extents](homes-hold-extents.md)
- [Thin volumes](thin-volumes.md)
- [The target of a copy reads from the source](direct-copy.md)
- [Several partners for a server](partners.md)
- [Space for repairs, and rebalancing](capacity.md)
- [Reads while a partner boots](reads-during-a-boot.md)
- [Reclaim to a replacement home, and the revert of a repair](replacement-homes.md)
- [Home format 3](home-format.md)
- [Slow disks and nodes](slow-parts.md)
- [Racks as a constraint](racks.md)
- [Reads and writes after the loss of a rack](rack-loss.md)
- [Log pairs while a rack is declared failed](log-pairs-after-a-rack-loss.md)
- [Partial partitions and power events](partial-partitions.md)
- [Confirming partners before a power-off](partner-confirmation.md)
- [The scrub](scrub.md)
- [Lost writes, rollbacks and full logs](lost-writes.md)
- [Giving up a copy](giving-up-copies.md)
- [Copies that nobody checks](unchecked-copies.md)
- [A report that predates a log reset proves one copy](redundancy-after-a-log-reset.md)

## Metadata and formats

- [Rolled-back etcd, and data without a record](metadata-history.md)
- [Recovery from the loss of all etcd members](metadata-recovery.md)
- [A logger journals the state that explains its log](state-in-logger-journals.md)
- [Restores that overlap other faults](restore-during-faults.md)
- [An adoption verifies its homes](verified-adoption.md)
- [A lost write in one etcd member](etcd-verification.md)
- [Formats that can evolve](evolvable-formats.md)

## Operation

- [Snapshots](snapshots.md)
- [Which snapshots `volume accept-loss` keeps](snapshots-after-a-loss.md)
- [Snapshot schedules](snapshot-schedules.md)
- [The Cinder driver, and what it needed from the API](cinder-driver.md)
- [Exports over NVMe/TCP and iSCSI](kernel-targets.md)
- [Online settings](online-settings.md)
- [Renewable credentials](renewable-credentials.md)
- [A gateway's certificate](gateway-certificate.md)
- [Acceptance of the provider's features](provider-acceptance.md)
- [Ports and process identity of a single-host cluster](single-host-cluster.md)
- [Following the operator's guide on real hosts](operator-trial.md)

## Simulators

- [Disk model and sector format](disk-model.md)
- [The workload generator and the history checker](workload-generator.md)
- [The flow model](flow-model.md)
- [Agreement between `replay` and `simulate`](simulator-agreement.md)
- [The simulator's memory](simulator-memory.md)
- [The simulator's speed](simulator-speed.md)

## Tests and reviews

- [Corrections and additions to the simulation's checkers](checker-corrections.md)
- [CI time](ci-time.md)
- [Fault simulation](fault-simulation.md)
- [Independent promise check](promise-check.md)
- [Check of the promises of 0.4.0](promise-check-of-0.4.0.md)
- [Check of the promises after the redesign of the control plane](promise-check-of-the-control-plane.md)
- [Measurements of earlier builds](measurements-of-earlier-builds.md)
- [Model checking the protocol](protocol-model.md)
- [Rare failures of the fault simulation](rare-seed-failures.md)
- [Fault tests on real processes](real-process-faults.md)
- [Review of the pipelined log, emergency renewals and safer recovery defaults](review-log-pipeline-and-power-defaults.md)
- [Review of "Homes hold ranges"](review-of-homes-hold-ranges.md)
- [Review of kept snapshots, direct copies and reused names](review-of-loss-copy-and-names.md)
- [Review of sustained writers, thin volumes and partners](review-of-sustained-writers-and-thin-volumes.md)
- [Review of overlapping writes, relayed reads and retired snapshot versions](review-of-overlapping-writes-and-relayed-reads.md)
- [Review of changed tests and gates](test-review.md)
