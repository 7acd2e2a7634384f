# A role read, wrote and committed after `REVOKE`

**Found by** an independent tester (a model).

**Symptom.** A transaction that had run one query kept its privileges until its end. Its prepared `UPDATE` even changed a row that was inserted after the revocation.

**Cause.** Privileges are a part of the catalog, and a reader keeps the catalog of its snapshot. A first write restarted only if its table had been redefined, which a change of privileges does not do.

**Fix.** Once a statement has its table locks, the executor compares its catalog with the newest one, if DDL has committed between them. It examines only the objects that the statement can reach, for its role and the owners of its views. After a loss, the statement restarts on the newest catalog if it can, and otherwise gets 42501 or 40001. Calls of functions, sequences, `LOCK TABLE` and the session's own role are checked in the same way.

**Rejected.** 40001 for every older transaction after any change of privileges: a `GRANT` in a migration would end each dump and report. Putting the newest privileges into the old catalog: a dump would mix two states again.

**Cost.** One comparison of two integers per statement and call, unless its catalog is outdated.

**Test.** `a_revocation_applies_to_the_next_statement_of_an_open_transaction`.
