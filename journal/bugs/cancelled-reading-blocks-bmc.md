# A cancelled reading stopped all further readings of a BMC

- **Found by:** The fault simulation, in 2 of 4,000 seeds. Not run on real processes.
- **Symptom:** `node remove --destroyed` of a server with a silent BMC never returned.
- **Cause:** `PowerMeter::PollNode` marks its node as pending. If the caller of `ReadNode` was cancelled during the request,
  as by `power restore` during a shutdown, the mark stayed. That leader never polled the BMC again, and each `ReadNode` waited forever.
- **Fix:** The mark is also removed on cancellation. Both seeds pass with it.
- **Failed attempt:** Starvation by the periodic polls was the first guess. Counting the polls changed neither seed.
- **Cost:** None.
- **Test:** `SilentBmcTimeoutTest`.
