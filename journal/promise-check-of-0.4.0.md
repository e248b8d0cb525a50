# Check of the promises of 0.4.0

A model that did not write the code reviewed `b5c9eba5`. It found no loss and no wrong answer. One mutation has become nearly ineffective.

## Promises

| Promise | What the clients' record shows |
| --- | --- |
| P1: an acknowledged write is durable on two machines, in separate racks | All data read back after power cuts, 13 erasures, 5 rollbacks and the loss of one rack. |
| P2: each sector is a linearizable register | No violation in any run below |
| P3: no server powers off with a needed copy | Only indirectly: no loss through 10 caps, 15 sleeps and 7 drains. The power state of each copy was not checked. |
| P4: a write is never dropped, and a read is never stale and never fails | No error reply, also under caps. No write was refused, so `ENOSPC` was not checked. |
| Crashes, pauses and partitions cost only time; all copies return | Every volume served and regained its copies after each round of the random schedules. |
| Clock jumps, damaged sectors, damage to etcd, damage in two racks, the measured delays | Not checked |

## Real processes

Each run had six or seven nodes, three etcd members, two controllers and two gateways on one host, with partitions by nftables.
The client records each NBD request, and checks each sector of a reply against a register model. The scripts are not in this repository.

**Barrier.** A reader and a writer use different gateways, and the data is cached. The manager is cut off from all but the reader's gateway,
which is cut off from etcd and the controllers. After the failover, the writer overwrites the data, and the reader then reads it.
In the variants, the loggers are reachable, unreachable, restarted or on the manager's side, or the manager is paused, with or without that gateway.

**Clones.** Four tasks write, trim and zero unaligned ranges that share copy units, and read them through the other gateway. Some trims exceed 1 MiB.
While `status` shows uncopied bytes, the clone's manager, the origin's manager or a logger is killed, paused or loses power. After the copy,
the manager is killed and the whole clone is read. Clones have 48 or 160 MiB, and logs 32 or 128 MiB.

| Run | Faults | Answered requests | Violations | Control: a mutation that the same script catches |
| --- | --- | --- | --- | --- |
| Barrier of the gateway | 21 rounds | 7,635 | 0 | `skip-gateway-barrier`, in the first round |
| Barrier of the manager: the reader's gateway knows no stream | 21 rounds | 630 | 0 | `skip-read-barrier`, in the first round |
| 52 clones | 115 | 28,536 | 0 | `write-clone-before-copy`, in the third clone |
| Two random schedules | 248 faults and commands | 75,712 | 0 | None |

In 35 of the 42 rounds the newer write was acknowledged during the partition, and the reads that followed it waited for the partition's end.
In the other seven, the only other logger was on the manager's side. The write then waited and the reads returned the old data, which is correct.

## Mutations in the fault simulation

| Mutation | Seeds | Caught by |
| --- | --- | --- |
| None | 1 to 300, 637, 2451 | No seed fails |
| `skip-volume-change` | 1 to 300 | 13 |
| `skip-volume-change`, with the former plan checker | 1 to 300 | The same 13, at the same times |
| `delegate-to-sealed-stream` | 1 to 600 | 0. The patch names the unit tests of `manager`, which were not run. `BarrierIsDelegatedOnlyToAnOpenStream` asserts that case. |
| `skip-read-barrier` | 1 to 3,000 | **1**, seed 2451; it was 32 at `5f38e93`. Seed 637 has only a timeout. |

The likely cause of the last row is that most reads now use the gateway's barrier. `tests/mutations/run.sh` still catches the mutation with its default of 3,000 seeds,
but any change of timing can end that. The simulation needs a scenario in which a gateway that knows no stream reads from a deposed manager.

## Changed tests

**"Compare a plan's input with each leader of that instant" is as strict in practice.** With one leader the comparison is the same. The checker now also
covers the plans of a deposed leader, which it skipped. It is weaker in one case: two leaders plan at the same instant, and the stale copy of one
equals the state of the other. A copy that stays stale fails at the next plan. A comparison with only the leader that owns the policy would be exact.

**"Test the import with a small backlog bound over 600 s" is a valid replacement.** The former test was wrong: its result depended on polling.
The configuration, the seed and the limit of 128 MiB/s are those of the first test. Seeds 1, 2, 3, 11 and 12, in MiB/s:

| Duration | Without the last interval of 10 s | With it |
| --- | --- | --- |
| 120 s | 124.2 to 124.6 | 135.7 to 135.9 (four seeds) |
| 600 s | 133.0 to 135.7 | 134.2 to 136.2 |

It is not strictly stronger. It no longer covers the first 300 s, and seed 1 averages 127 MiB/s from 20 to 190 s. It also passes at `9121d32`, where the former test failed.
The oscillation that its comment describes ends after about 200 s with seed 1. The rate then stays at 127 to 131 MiB/s between bursts, so the margin of 5% comes from the bursts.
