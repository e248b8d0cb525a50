# A cap can leave both homes in maintenance off

**Finder.** A model tester.

**Symptom.** A cap powered off both homes of a sleeping volume while they were in maintenance. Reads hung after `power
restore`.

**Cause.** The plan sheds such a server as if it could boot it again.

**Fix.** Open. None was attempted.

**Test.** None yet.
