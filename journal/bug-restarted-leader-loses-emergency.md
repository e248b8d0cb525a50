# A restarted leader loses an emergency that began without etcd

**Finder.** A model tester, on real processes.

**Symptom.** etcd was paused, `power emergency` succeeded, and the leader was killed and restarted. In 2 of 7 runs it won
the next election, and booted every server.

**Cause.** From the code: only the standby has a copy of the emergency, and discards it when another process wins.

**Fix.** Open; none was tried. Suggested: the standby sends its copy to the leader of the next term.

**Test.** None; the election is a race.
