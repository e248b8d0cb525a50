# A late move adds a third home after the replicas were lowered

**Finder.** Fault seed 150012434, at `78ce5ef`.

**Symptom.** `volume set-replicas` raises the count to 3 and lowers it to 2 again. The volume then keeps three homes for each run, and their space. No data is lost.

**Cause.** The policy's thread had planned the third homes, and `RepairScheduler::CommitMoves` stored them 30 ms after the decrease. It does not compare a move that adds a home with the current replica count.

**Fix.** Open: `CommitMoves` must drop such a move. By reading, repeating `volume set-replicas NAME 2` removes the extra homes.

**Test.** `test_move_that_was_planned_before_a_decrease_of_the_replicas_adds_no_home` is expected to fail.
