# `accept-loss` discarded a newer home that was in maintenance

**Finder.** A model, by reading the code.

**Symptom.** The lost records had reached only a home whose server was being serviced. The recovery kept the older home,
and so gave up writes that still existed.

**Cause.** `KeepNewestHome` ranked any absent home below a running one.

**Fix.** A home that may return ranks by its watermark, and the recovery waits for it.

**Cost.** The command waits until the node returns, its repair delay passes, or it is declared destroyed.

**Test.** `LogLossTest.AcceptedLossWaitsForANewerHomeThatMayReturn`.
