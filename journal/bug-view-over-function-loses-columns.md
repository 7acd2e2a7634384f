# A view over a function lost or shifted its columns

**Found by** the independent testers of backups and of PostgreSQL's suites (models).

**Symptom.** A view over a function of a composite type kept only its first column. A view over a function of a table's row type did not stop `DROP COLUMN`, and then showed the next column's values.

**Cause.** The stored range listed no columns for a composite type. The columns of a function had no origin, so no dependency was recorded, and a missing column was silently left out.

**Fix.** Ranges of composite types are not bound, because their fields never change. That also repairs the stored views. `record_column_use` records the dependency for the columns of functions, and a cast to a table's row type depends on all its columns.
An older view whose column has been dropped fails with 42703 when it reads that column.

**Limit.** A view that an earlier version stored has no such dependencies until it is created again.

**Test.** `tests/conformance/definition/row_types_and_arbiters.sql`.
