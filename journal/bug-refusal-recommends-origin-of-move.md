# A refused restore recommended a `--source-cell` that failed too

**Found by** the independent tester of the changes to the restore (a model).

**Symptom.** A database moved to cell2, which was then rebuilt without its archive. The restore recommended `--source-cell cell1`, and with that option failed with "the database moved to cell2".

**Cause.** The message named the cell whose archive has the database, but the state at a move is restored only for its destination.

**Fix.** It names the destination, if there is one.

**Test.** `recommends_destination_of_database_that_moved_to_lost_history` in the `operations` suite.
