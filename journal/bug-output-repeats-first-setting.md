# An output repeated the setting of the first row

**Found by** a model that compared the neighbours of another fix with PostgreSQL.

**Symptom.** `SELECT set_config('app.tenant', id::text, true), current_setting('app.tenant') FROM tenants` returned the first id in the second column of every row. So did a `STABLE` function that reads the setting.

**Cause.** SQLite computes a deterministic call without columns once.

**Fix.** In a query that may call `set_config`, such a call in a select list is made for each row.

**Open.** In `WHERE` it is still made once, because an index may search by it, as in PostgreSQL's index scan. A read behind more than two levels of `STABLE` functions is not recognized.

**Test.** `output_reads_the_setting_of_its_own_row`.
