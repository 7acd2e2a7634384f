# A migration committed without its history row

**Found by** an independent tester (a model), who replayed Flyway's steps in JDBC. Flyway itself was not run. 84ff84c6 does not have the bug, and neither does PostgreSQL at `SERIALIZABLE`.

**Symptom.** The tool looks for its history table in `pg_class` and `pg_namespace`, runs the migration on a second connection, commits that, and then commits the history row. That got 40001, so the next run multiplied each balance by 100 again.

**Cause.** Validation took a writer to depend on more of the catalog than it had used, in five ways. The tester found the first. A replay of 58 kinds of migration, with the queries in Flyway's source, found the next two, and reading the code the last two.

| The writer conflicted with | Example | It now conflicts only with |
|---|---|---|
| Any column of any row of a scanned system relation | `GRANT ... ON ALL TABLES`, `CREATE SCHEMA` | The columns that the plan reads, in the rows that pass the immutable part of the scan's filter |
| A row that the join with `pg_namespace` discards | Another schema gets its own history table | Rows whose schema passes the conditions on `pg_namespace`. Both are evaluated in the catalog that is being validated |
| Any change of a domain, a composite type, an extension or an enum label | `COMMENT ON DOMAIN`; `ALTER DOMAIN` outside a transaction | Types that its names, tables or parameters reach. A view, a function or a policy still counts as using all |
| Any change of the usable schemas in its search path | A migration creates a schema of the path | The same, unless it has only scanned `pg_class` and `pg_namespace` |
| Any DDL, after 1,024 reads | Hundreds of migrations in one transaction | The same, but a read that equals one of the last 8 is not counted |

| Option, rejected by reasoning | Why |
|---|---|
| Run the whole statement again in both catalogs | It can also read tables, call functions and have effects |
| Narrow by the keys of a hash join, as for tables | That narrows only one input, and the planner chooses which |
| Filter by the OID that the schema had | If `pg_class` has no matching row, the join never reads `pg_namespace`, so a new schema with that table would be missed |
| Repeat a query under each search path that has changed | After one move to a later catalog, the path counts as unchanged, and a later table in the new schema would be missed |

**Result.** In the replay, the history row is inserted before the migration commits, after it, or on the same connection, as Liquibase, Alembic and Rails do. No migration commits without it. Six kinds [still get 55P03](bug-new-enum-label-stops-writers.md) and roll back, and five are unsupported.

**Limit.** A migration that changes what the tool has read still conflicts, such as one that renames the history table. So does any new schema, if a query joins `pg_namespace` without a condition on it.

**Tests.** `migration_loses_history_row.py`, `a_writer_conflicts_only_with_a_change_of_a_type_that_it_may_have_used`, and `concurrency/catalog_queries.rs`. That runs each pair of 49 queries and 18 migrations as a cycle, and requires 40001 wherever the query's result has changed.
