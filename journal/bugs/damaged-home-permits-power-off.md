# A damaged or outdated home permitted its partner's power-off

**Finder.** A model's design review.

**Symptom.** The only intact home of an awake volume could be powered off, so reads waited for a boot.

**Cause.** Any readable home was a partner.

**Fix.** A partner must be no more damaged or outdated than the home that stops. A cap also takes the server of a
damaged home before that of the intact one.

**Cost.** A shed waits for the verification of an outdated home's partner.

**Test.** `PowerOffTest.DamagedHomePermitsNoPowerOff`, `OutdatedHomePermitsOnlyThePowerOffOfAnotherOutdatedOne` and
`CapSelectionTest.CapKeepsThePartnerOfADamagedHome`.
