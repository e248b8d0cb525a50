# `spindown-enable` saved `--take-over` for every boot

**Finder.** A model tester.

**Symptom.** After a later boot, an outdated directory displaced the node's current one.

**Cause.** The script removed only `--bootstrap` and `--destroyed-member` from the saved arguments.

**Fix.** It removes `--take-over` too.

**Cost.** An existing `node.env` keeps the flag; the changelog has the step.

**Test.** `tests/cli/test_enable.py`.
