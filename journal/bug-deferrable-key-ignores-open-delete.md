# A deferrable key did not wait for an open delete

**Found by** an independent tester (a model).

**Symptom.** An insert that repeated the key of a row which an open transaction had deleted got 23505 at once. PostgreSQL waits, and then succeeds.

**Cause.** A deferred check knows only the key, and tests the first row that has it. That can be the old row. The conflicting row is then the new one, whose lock never makes its own transaction wait.

**Fix.** The check waits for the writers of both rows. Preferring a row that the transaction has written would miss the case in which that row is gone again, and another of its ranges overlaps the old one.

**Test.** `deferrable_constraint_waits_for_the_open_removal_of_an_equal_key`.
