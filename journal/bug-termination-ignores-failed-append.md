# A termination ignored the failure of its append

**Found by** an independent reviewer (a model), by reading.

**Symptom.** None was observed. A takeover would forget that a proxy's session had been terminated.

**Cause.** `record_termination` discarded the error.

**Fix.** It closes the database, so the `pg_terminate_backend` fails instead of reporting success.

**Rejected.** A retry could never succeed: a full disk admits a header, so the append fails only for a handle that is closed or fenced.

**Test.** `failed_append_of_termination_closes_database`.
