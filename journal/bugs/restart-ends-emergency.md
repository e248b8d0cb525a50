# A waiting restart ended an emergency

- **Found by:** A model tester, on real processes. A model's design review found the other instances, and a regression
  test the restarted controller.
- **Symptom:** A `node restart` that waited for a cap booted its server during an emergency, and all others followed on
  battery.
- **Cause:** Boots did not recheck their conditions after a wait, and any change of the estimate `IsPowered` counted as
  returned power. So did the restart of a controller process.
- **Fix:** `CheckBootAllowed` runs directly before each power-on, and a graceful restart is confirmed again after its
  wait. Returned power needs a reading or a heartbeat of a server that was confirmed off, or a boot of the controller's
  host.
- **Cost:** A restart of the controller process alone no longer ends an emergency.
- **Test:** `ShutdownTest.WaitingRestartBootsNoServerInAnEmergency`, `EndOfMaintenanceDoesNotEndAnEmergency` and
  `WaitingRestartTest.*`, which failed without the fix, and `RestartOfTheControllerProcessAloneDoesNotEndAnEmergency`.
