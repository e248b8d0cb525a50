# `status` counted a home that its manager had just found erased

**Finder.** The fault simulation: seeds 103008054 and 103009157 at `9e2bd77`. Not run on real processes.

**Symptom.** One copy too many, until the manager had stored the home as unreadable.

**Cause.** A report has one verified boot for each disk. An invalidated home with watermark 0, or another empty home of
that disk, set it to the current boot. The leader applied that to the stored home, which was still readable.

**Fix.** A disk is reported as unverified while the manager has given up a home there that is stored as readable. With that,
both traces at `9e2bd77` first differ at the violation, and pass.

**Cost.** One lookup for each home in a report.

**Test.** `UnverifiedCopyTest.InvalidatedHomeThatIsStoredAsReadableIsNotVerified`, which failed without the fix.
