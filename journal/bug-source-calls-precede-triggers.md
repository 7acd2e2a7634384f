# The calls of an `INSERT`'s source preceded all its triggers

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `INSERT INTO entries SELECT log_amount(amount) FROM ...` wrote the audit rows `call call trigger trigger`, and PostgreSQL `call trigger call trigger`.

**Cause.** The source ran to its end before the first row was inserted.

**Fix.** The source returns the columns that its volatile outputs read, and the outputs are computed just before each insert, as `SET` is in an `UPDATE`, [if their order can show](bug-insert-buffers-function-arguments.md). The scan stays buffered, so no trigger can disturb it.

**Open.** A call stays in the source if it is in `WHERE`, a subquery or a `WITH` query, or beside one that is, or beside a `STABLE` function of the user's. Moving only some calls would reorder them among themselves. Streaming the source instead needs a proof that no trigger writes what it scans, and was not tried. `answer_differs_from_postgres.py` shows the rest.

**Test.** `alternates_outputs_of_source_with_triggers`.
