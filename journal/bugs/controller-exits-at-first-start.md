# The documented first start ended the controllers

**Found** by a model tester. Controllers exited with code 2 and recommended `--allow-unverified-etcd` while the third
member had not started.

**Cause.** The check assumed that such a member has no name. A member of the initial cluster has a name, but no client
URL.

**Fix.** The check skips a member without client URLs. It repeats every minute, so it covers that member once it runs.
There is no cost.

**Test.** `test_controller_runs_before_the_third_etcd_member_has_started` fails at d4f34c0.
