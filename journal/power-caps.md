# What a cap gives up, and in which order

## Problem

Under a hard cap every boot needs a power-off first, so a plan that is merely slow without a cap can
deadlock with one.

## Findings

The first two came from reading the planner, and each has a unit test.

- **A draining last home.** The planner treated a draining node as already off and planned its partner. The
  controller would not let it go before the partner had booted, nor boot the partner before it had gone.
  Under a cap, a draining node now counts as a powered home.
- **One slot, many backlogs.** Among nodes with urgent backlogs the running one was preferred, and new
  writes kept it urgent. A node whose backlog is younger than 30 s (2 minutes in the run below) now yields to the oldest backlog.
  This gained nothing measurable in a 6-hour 20% shed (24 servers, 3% load, `512M` logs, seeds 1 to 3): both
  versions refused no write and had the same p99, because routine turns already rotated the slot.
- **Second homes** with the fewest reads are shed first. Its effect alone was not measured.
- **Watt caps** assumed half-busy disks, which a load peak would exceed. They now assume that every disk with
  homes is active. The price is unused headroom: a 793 W cap on 10 real nodes peaked at 641 W.
- **Failed reads in `power-cut`** looked like a recovery bug. They are reads issued at the start of an outage
  that lasts longer than `manager.request_timeout_seconds`. At 5% load, seed 1 had 3 with a warning and 101
  without; with the timeout at 1,200 s it had none. The default was left alone. At full load the
  unwarned run also failed reads after recovery, which this does not explain.

## Refused writes in a 15-minute shed

A trace on 10 servers with `64M` logs, which fill in about 4 minutes, has two 30% sheds. The changes are
cumulative; none was measured alone, and other commits landed between the rows.

| Change | Refused writes |
| --- | --- |
| None: the only free slot had become a log host, and full logs cannot be drained | 8,721 |
| Under a cap, keep logs and managers off nodes that serve no volume | 8,315 |
| Hold one more reserve server if the logs would fill within an hour | 4,701 |
| Treat every backlog as urgent once one log is 90% full | 4,619 |
| Protect repair targets (a wrong guess, removed again) | 3,024 |
| Never exchange a logger for a reclaim turn | 3,655 |
| Let a turn finish: nodes were powered off 3 s after their boot for the next one | 0 |

The last cause was found by printing the planner's ranks, after two guesses from the event log.

## A shed that waits for a drain

`solar-day` seed 2 at `96e2c72`: the 19:30 shed reported 120.2 s, which is the command's timeout, not the
length of the drain. A former core node was draining, and the cap planner counted it as off. It now counts
a node with streams as powered, so a boot or a node without logs goes first.

Predicting each drain's length was rejected: full logs, spin-ups and repairs decide it as often as its
size. The planner instead waits 15 s and then takes a node without logs, even a busy one.

| Why a drain was slow | Change | Effect of that change alone |
| --- | --- | --- |
| Re-logging went by volume offset, so each batch swept the whole log | Re-log in log order | 16 MiB of scattered writes: 1.73 s to 0.62 s. A 1.2 GiB drain shared by 20 volumes did not improve (shed of 32 s before, 38 s after, with other changes): about 40 MB/s |
| The disks of a draining node spun down after 5 s | Keep them spinning during a shed | `ShedDuringARepairDrainsIntoSmallLogs`: 38 s to under 30 s |
| The remaining logs were full, and the node that could reclaim them had powered off first | Defer its power-off | The same test: 2 of 12 sheds never finished, then none |

The first version of the deferral also waited for drains that the cap did not need: 30.6 s instead of 7.1 s.

## A cap without a free slot

A shed of exactly the reserve leaves only servers that are being read. Archive reads then timed out, and the
cap lasted only as long as the logs. A reserve of 40% leaves a slot, but took 6.79 kWh of disk energy
instead of 6.18 in the first 12.7 hours of `solar-day`.
The chosen design takes the slot of a busy server as a last resort.

The test load was two generated 8-hour traces (30 and 60 requests/s) and `office-week` at 1% and 3% load, on
4 to 24 servers, with sheds at random times. The rows are cumulative.

| Change | Measured |
| --- | --- |
| None | 6 servers, `512M` logs, 3-hour sheds: 85,750 refused writes. 24 servers, 50% sheds: 3,353 failed reads |
| Exchange a busy server | 114,948 refused, since every server held full logs; 67 failed reads |
| Free one server of logs at 45% fill | No refused write in that run |
| Another change deferred planned drains into logs over 70% full | 167,551 refused; none once the slot's drain counted as urgent |

Wrong guesses:

- **Exchange for every read that would fail.** In `solar-day` at full load no read failed, but 2 of 10 sheds had an
  exchange, which raised their read p99 to 90 s and 156 s. The stalled reads are now bounded, so at peak
  load an archive read early in a shed still fails.
- **Let the server with homes hold the logs.** A home that booted for its turn displaced a logger whose full
  logs could not drain, and the slot was lost for 68 minutes. Roles are now fixed while the logs fill.
- **Trust each report.** The drain hands managers over, and a new manager reports no waiting read, which
  cancelled the exchange.

A cap of two machines cannot exchange: a record stays in two logs until every home has it.

## Failures under a cap

A crashed server was forced off for its partners. At a cap of two, two replacements then filled the cap while
the recovery needed the failed servers. It is now reset in its own slot, which takes one boot as well, and
keeps the slot if the other member of one of its streams is down too.

## The cap checker

It found three ways to exceed a met cap, each in fewer than 1 seed of 1,000: a boot admitted by metered watts
while other servers were idle, a power-on command retried after a new cap, and spin-ups that began before a
watt cap. Its first version also raised false alarms when a cap was cleared and set again between two samples.

## The request timeout

It restarted with each manager. A write now carries its age. Refusing every expired write that had to wait
cost 7,427 writes after the outage of `power-cut`, because logs were short of space for a few seconds. An
expired write is now refused only after a minute without space, and none is. Reads now fail at the timeout
in any outage: in `power-cut-unwarned`, about 16,800 instead of 1,500.

## A livelock after full logs

After a 50% shed with `64M` logs, writes stalled for 20 minutes beyond the cap, with logs that were reported
full and held no live byte. The first guess, a recovery without log space, was wrong. Queued appends count
toward a log's fill, so the planner replaced a log on every plan. Managers then sealed the stream and sent
the same records to the next log: 40,000 streams for one volume. With at least 1 s between changes of a log
group, two 3-hour runs refused no write instead of 11,387 and 1,703.

## Log hosts that serve no volume

A cap drained them at once, to free their slots. With two serving nodes and half-full `64M` logs, the records
of three hosts did not fit, and all three stayed `draining` for the rest of the cap. Of 200 random small
clusters with logs down to `1M`, 25 missed a target, with 83,743 refused writes. Keeping hosts whose records do
not fit left 23 and 79,531. Also logging on every node but the slot left 22 and 74,621. Most of the rest have
a cap of two machines, or logs of at most `16M`.

## A crashed logger that never returned

With 9 nodes, a logger crashed while a cap of 3 was being applied, and was forced off because 4 servers were
still powered. Its partner then crashed too, so two recoveries needed it. They waited 67 model minutes, until
`power restore`. The first guess, that the cap made no room for it, was wrong: the policy's cap was 2, but all
three running servers counted as undrainable.

| Option | Result |
| --- | --- |
| Power off a running logger without a drain | Rejected: it violates P3. |
| Boot above the cap | Rejected: the cap is hard. |
| **Reset a crashed logger in its slot, also above a machine cap that is not met yet** | The machine count does not rise. A boot adds watts, so a watt cap still forces it off. |
| **Ignore the empty streams that the recovering manager has opened** | They made every new log host undrainable. Those servers can now be exchanged. |

A needed server that never booted held its slot forever. It now releases it for 15 minutes from the second
failed boot on. The reset backoff of at most 4 minutes would leave its replacement little time after a boot.

## A shed with unreachable servers

On 600 nodes a shed took 81 s instead of 17. My first guess, the avoidance of slow nodes, was wrong. Six servers had been lost with their BMCs,
so they counted as powered, but the policy's cap made room for such a server only after an attempt to reset it had ended. The new leader began those attempts
30 s after its election, and each waited for two BMC requests with a timeout of 70 s. The last drains started 151 s after the election. In the run
before, the attempts had ended before the shed. A failed server whose BMC is silent or unusable now takes its slot at once.

In the same run a server booted twice in 100 s. For its first 10 minutes a node has the demand of the shed reserve, which hid its catch-up, so the cap
took it first. Once it was off, the catch-up outranked the reserve, and it was exchanged for another server. Under a cap a catch-up now counts on a running node too.
