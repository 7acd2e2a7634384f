# A move between groups closed a database in a full cell

**Found by** the independent tester of operations (a model).

**Symptom.** In a cell at its database limit, an automatic move erased the source, and the map then refused the activation of the copy every second. The database answered again only after another was deleted.

**Cause.** The capacity check left out the copy of a local move, but counted it from its activation on, while the source's entry was still there. It also counted the copy of an aborted move as soon as the next move began, and refused that one.

**Fix.** The check counts distinct names among databases and copies. Only `Prepare` can add one, so no later step can be refused. Exempting `Activate` alone would have left the second case.

**Test.** `finishes_local_move_at_and_above_database_limit` in `crates/placement/tests/placement.rs`.
