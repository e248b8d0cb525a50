# `node restart` of a dead server raises the limit of a shed

**Finder.** A model tester, on real processes.

**Symptom.** One of six hosts was dead, and a shed of 30% left three on. `node restart` of the dead one raised the cap to four.

**Cause.** From the code: `IsInOutage` does not accept `kBooting`, so `ExpireCaps` stores a return of power.

**Fix.** Open; none was tried. Suggested: count only a heartbeat, or a BMC that reports `On`, as a return.

**Test.** None; a draft in virtual time did not show it.
