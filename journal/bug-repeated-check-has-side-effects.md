# A repeated check advanced a sequence

**Found by** the independent tester of late fixes (a model). No release has it.

**Symptom.** A [buffered check](bug-buffered-check-passes-overdraft.md) that reached `nextval` through a view, a parameter default or a `STABLE` function called it three times for two rows.

**Cause.** The server repeated the check, because it searched only volatile bodies for side effects.

**Fix.** A flag marks the repeated call. `nextval` then returns the session's current value, and notices and `pg_notify` are skipped. A write, `setval`, `set_config`, a signal or a session-level advisory lock ends the call, which counts as changed. No [exception handler](bug-handler-hides-changed-check.md) catches that.

**Test.** `repeats_a_check_without_side_effects`.
