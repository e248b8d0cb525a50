# A leader change can lose an emergency that began without etcd

**Finder.** A model tester.

**Symptom.** `power emergency` succeeded while etcd was paused. The leader was then paused, and etcd resumed. The next
leader had no emergency, and booted every server.

**Cause.** The standby copies an unsaved emergency, but `Election::RecordRenewal` discarded it at any renewal, because the
leader could then store a restore. A resumed etcd can still execute a renewal that it had queued. The standby's own claim
of the term had the same effect if it was applied but timed out.

**Fix.** Each change of the emergency increments `PowerOrderRecord::version`, and the copy carries its version. The next
leader adopts the copy unless etcd has that version or a later one.

**Cost.** One more field in a record and in a message. A copy from an older leader has no version, and a renewal still
discards it.

**Test.** `ShutdownTest.*DoesNotDiscardAnUnsavedEmergency` are deterministic, and
`CopyOfAnUnsavedEmergencyDoesNotSupersedeItsRestore` guards the opposite error.
`test_successor_continues_an_emergency_that_began_while_etcd_was_paused` showed the race in 1 of 3 runs.
