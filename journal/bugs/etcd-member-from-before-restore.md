# One etcd member from before a restore overwrote the other two

**Found** by a model tester. The member won the election with its higher Raft term, and undid every commit since the
restore.

**Cause.** etcd derives the same cluster ID and member IDs at each bootstrap, and the admission compared only IDs and
log positions.

**Fix.** The admission reads `cluster-id` and `restore` from the member's database and write-ahead log. The member
counts as empty if the quorum has other values, or, at a cold start, if no waiting member shares them and one has a
later restore or two agree. A member without `cluster-id` is not judged, because it may only lag.

A new `--initial-cluster-token` for each bootstrap was not built. Separate hosts have no shared input from which to
derive it, and clusters that were already restored would stay exposed.

**Limit.** A member that keeps running through the whole restore passes no admission. If it takes over, the
[`HistoryGuard`](restore-after-old-member.md) stops the cluster.

**Cost.** Two more requests in each attempt of an admission.

**Test.** `test_member_from_before_a_restore_is_replaced`. At d4f34c0 its cold start never ends. Its other case has too
short a history for a takeover, and checks only that the admission recognizes the member.
