# One conflict disabled every value of `config set`

**Finder.** A model tester.

**Symptom.** After a restart with a longer heartbeat interval, no override applied, while `config show` listed them all.

**Cause.** The leader validated the overrides only as a whole, and then neither applied nor published anything.

**Fix.** The leader unsets only an invalid override, records an event with the cause, and publishes the effective
values.

**Cost.** The conflicting value must be set again once the conflict has ended.

**Test.** `SettingsServiceTest.ConflictWithTheNextLeadersSettingsRemovesOnlyThatOverride`.
