# DDL changed the table of a running statement

**Found by** an independent tester (a model).

**Symptom.** A `DELETE` whose function rewrote the table to the same type deleted nothing. A `FOR UPDATE` cursor or loop skipped rows after such a rewrite. The function of a new check inserted a violating row during its validation. `DROP TYPE ... CASCADE` shifted the columns of a deferred trigger's row.

**Cause.** Running statements were compared with the difference of two catalogs, which a change of rows alone leaves empty. The tables that a write reaches through foreign keys omitted the keys to a partition's ancestors.

**Fix.** Each change of a tree first refuses running statements and pending events, and invalidates the transaction's locking queries on that table. A function cannot write a table that its DDL has scanned. See [opened-tables.md](opened-tables.md).

**Test.** `function_cannot_write_table_that_its_ddl_has_read`, `running_write_of_partition_protects_tables_that_refer_to_its_root` and the section `tables_in_use` of `tests/conformance/definition/opened_tables.sql`.
