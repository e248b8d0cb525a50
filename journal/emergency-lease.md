# An emergency is a lease

**Problem.** Two defaults booted servers on battery. An emergency that began without etcd was forgotten if every controller that
knew it stopped (`LeaderWithoutACopyBootsNoServer` was an expected failure). And the hold time ended any emergency 600 s after its
deadline, however long the battery lasted. Only the sender knows that the mains are still down.

| Option | Outcome |
| --- | --- |
| `power emergency` keeps running and repeats its request | Rejected as the default: the command is documented to return, and UPS scripts rely on that. It is `--renewal foreground`. |
| Renew only with a new option | Rejected: existing scripts would keep the unsafe default. |
| The command forks a detached process that renews | Chosen. A script needs no change. |
| Also delete the standby's copy and the detection of returned power, about 300 lines | Rejected. A single `POST` is documented to survive a failover without etcd, and a renewing process dies with the UPS's host. Without the detection, servers that regain power would be forced off while a forgotten sender renews. |

**What keeps a stale sender from shutting down a healthy cluster.** The order record marks each sender's request as ended when its
source is restored or the emergency ends, and refuses its renewals from then on. If the emergency was never stored, a leader whose
host has booted since the request refuses it too. The sender exits at the first refusal.

**The first boots of a term.** A renewal must reach a new leader before that boots a server. The worst case is about 5 s: one
monitor interval, and two searches for the leader with two silent controllers each. Waiting in every term would add that to any read
that needs a boot during a failover, so the leader waits 6 s only if no server runs. In the middle of a shutdown it can still command a
boot, which the renewal aborts within seconds.

**Cost.** One etcd write a second during an emergency. If the UPS reports no return of the mains and the servers never lose power,
the cluster stays off until `power restore`; `--renewal none` gives the earlier behaviour.

**Test.** `EmergencyRenewalTest`, and `test_emergency_outlasts_its_hold_time_only_with_renewals` on real processes.
