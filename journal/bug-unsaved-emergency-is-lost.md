# A leader change can lose an emergency that began without etcd

**Finder.** A model tester.

**Symptom.** `power emergency` succeeded while etcd was paused. The leader was then paused, and etcd resumed. The next
leader had no emergency, and booted every server.

**Cause.** Only by reading: the standby copies an unsaved emergency, but `Election::RecordRenewal` discards it at any
renewal, because the leader could then store a restore. A resumed etcd can still execute a renewal that it had queued.

**Fix.** Open. None was attempted. Keeping the copy could revive an emergency after its restore, so the standby must be
able to order the two.

**Test.** `test_successor_continues_an_emergency_that_began_while_etcd_was_paused` is expected to fail. The mark is not
strict, because the bug is a race: it showed in 1 of 3 runs.
