# The next run of a killed cutover blocked its source again

**Found by** a developer (a model), as a known issue of live imports.

**Symptom.** A cutover was killed before its confirmation, and the source accepted writes again. When the command was run again, writes got 25006 until it had removed the old triggers.

**Cause.** Without a confirmation, the triggers refuse writes while an advisory lock is held. That was the lock with which every run excludes the others.

**Fix.** The block has a lock of its own, which only the session that creates the triggers takes.

**Test.** `check_failed_cutover_permits_writes` in `tests/migration/check_live_import.py` writes while it holds the lock of a run.
