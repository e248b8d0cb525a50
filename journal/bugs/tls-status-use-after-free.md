# With TLS, `status` read freed memory

**Finder.** A model tester.

**Symptom.** The leader crashed, or returned heap bytes as the name of a host, while a node was silent.

**Cause.** `ApiCall::certificates` was a span of a list that is replaced every minute, and `status` read it after
waiting for reports.

**Fix.** Each call owns a copy.

**Cost.** One copy of the list for each API call.

**Test.** `ApiTest.StatusKeepsItsCertificatesWhileItWaitsForReports`.
