# A call directly after an answered one hid a broken link

**Finder.** The simulation: seed 82, of a development build.

**Symptom.** A volume with a snapshot took no write for 33 s, and no link was reported.

**Cause.** `SamplingNetwork` watched one call to each peer in 500 ms. The link broke after that call, and the only later
one was a background read with a long timeout.

**Fix.** A pending later call succeeds an answered sample.

**Cost.** One reference count for each call.

**Test.** `LinkMonitorTest.UnansweredCallDirectlyAfterAnAnsweredOneMakesItsPeerASuspect`.
