# The README named the wrong gate

**Finder.** A model tester.

**Symptom.** The quick start said that a slow window fails a gate of its simulation. The failed gate is
`max_disk_cycles_per_day`.

**Cause.** The sentence was outdated.

**Fix.** It names that gate.

**Cost.** None.

**Test.** None. The finding's script expects the former sentence's gate, and so still fails.
