# Drivers mishandled 40001 at a Sync after a Flush

**Found by** the independent tester of clients (a model).

**Symptom.** After a failover or a conflict in an autocommit `executemany(returning=True)`, psycopg's later calls raised
errors although they committed. pg-cursor reported success for a lost `INSERT`, and hung on a lost `SELECT`.

**Cause.** The commit at the Sync failed. psycopg is then off by one result, and pg-cursor ignores the error. In PostgreSQL
only a deferred constraint or `SERIALIZABLE` causes that.

**Fix.** The gateway makes a transient error at that Sync FATAL if the session has statements named `_pg3_*`, or if the
Sync follows the Close of a portal named `C_*`. The latter Sync succeeds if the lost transaction had only read.

**Cost.** These clients lose their connection at such a conflict.

**Open.** psycopg without prepared statements is not recognized. pg-cursor never settles the promise of a failed commit;
only the client's `error` event reports it. No reply avoids that.

**Tests.** `a_transient_error_at_a_sync_ends_only_a_session_of_psycopg` and
`closing_a_lost_cursor_of_pg_cursor_succeeds_or_ends_the_session` in `celldb-session`.
