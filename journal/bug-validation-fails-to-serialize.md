# A validation got 40001 at READ COMMITTED

**Found by** a comparison of the manual's promises with those of the second release (by a model).

**Symptom.** `VALIDATE CONSTRAINT` in a transaction block failed if the check's function wrote rows, and another
transaction had changed the table meanwhile.

**Cause.** A validation reads one version without stopping writers. A write needs the newest version, to which a running
scan cannot move, and a pinned transaction could not undo the statement.

**Fix.** The validation runs under a savepoint of the overlay. It then starts again, and locks what it reads.

**Test.** `validation_whose_function_writes_runs_again_if_its_table_has_changed`.
