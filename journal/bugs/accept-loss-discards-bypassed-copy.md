# accept-loss discarded a bypassed home before it confirmed the readable one

- **Found by:** A model's design review.
- **Symptom:** With the readable home erased, the only complete copy was given up.
- **Cause:** `KeepNewestHome` invalidated bypassed homes and replacements first. It also preferred a damaged home to an
  intact one on a failed node.
- **Fix:** It gives up the others only after the kept home has confirmed its watermark, and ranks damage below a
  failure. A bypass also confirms the remaining home; that and the ranking have no test of their own.
- **Cost:** The recovery can wait for a failed node until it returns or is declared destroyed.
- **Tests:** `ReplacementTest.AcceptedLogLossKeepsTheBypassedCopyOfAnErasedHome`.
