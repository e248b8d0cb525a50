# An emergency can miss the return of power

**Finder.** A model tester; mostly a regression of the fix of `lagging-bmc-off-trusted`.

**Symptom.** Servers that regain power within 150 s of a leader change, or whose BMC never reported `Off`, are forced
off until `power restore` or the hold time.

**Cause.** Only a server that this leader has confirmed as off is evidence of returned power.

**Fix.** Open. Storing the confirmations was drafted, but not completed. The earlier fix stays, because a boot on
battery is worse.

**Test.** None yet.
