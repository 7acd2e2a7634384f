# Lowering the archive interval made earlier times unrestorable

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** After `archive_interval_ms` went from 12 s to 1 s, earlier times got "the archive has no state between".

**Cause.** A restore took its tolerance from the current configuration.

**Fix.** A head records until when the rounds have had each tolerance. A restore uses the highest one since its target. Times that an earlier release archived still need a copy of the old configuration.

**Test.** `restore::retention::restores_times_of_longer_interval_after_it_was_lowered`, in `crates/celldb/tests/operations`.
