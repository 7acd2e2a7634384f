# Drivers mishandled 40001 at a Sync after a Flush

**Found by** the independent tester of clients (a model).

**Symptom.** After a failover or a conflict in an autocommit `executemany(returning=True)`, psycopg's later calls raised
errors although they committed. pg-cursor reported success for a lost `INSERT`, and hung on a lost `SELECT`.

**Cause.** The commit at the Sync failed. psycopg is then off by one result, and pg-cursor ignores the error. In PostgreSQL
only a deferred constraint or `SERIALIZABLE` causes that.

**Fix.** The gateway makes a transient error FATAL if it answers a Sync that ends an implicit transaction after a
Flush, and only Close and Flush messages precede that Sync. The Sync succeeds if the lost transaction had only read.

**A failed attempt.** The first version recognized the two drivers by the names `_pg3_*` and `C_*`. It missed psycopg without
prepared statements, and postgres.js, whose cursor reported success for a lost `INSERT` and whose next query got no rows.
The second version required no Flush, which `random_message_sequences_leave_the_session_usable` rejected.
The third ended the connections of node-postgres's `rows` option too, which handles the error, and its programs exited with an
unhandled `error` event. The independent tester of this fix (a model) found that. Its messages differ from those of the other
three drivers, so it is exempt.

**Cost.** Every other client loses its connection at such a conflict, as `conflict_at_sync_ends_connection.py` shows.

**No narrower rule is safe.** psycopg 3.3.11 with libpq 18 still has the defect, also against PostgreSQL 15. After a deferred constraint had failed the Sync of one `executemany(returning=True)`, the next four such calls all raised errors, and all four rows were committed. A retry loop would pay each of them again.

| Rule considered | Why not |
|---|---|
| End only psycopg's connection | It sends Parse, Bind, Describe, Execute and Flush through libpq, like any other user of its pipeline mode |
| Send the error, and end the connection if the next request looks confused | That request is an ordinary pipeline |
| Run the transaction again at the Sync | The client has its rows, and a new run returns other ids |
| Let the transaction win once it has been flushed | The other writer would wait for this client, or fail in its place. A payment that the server repeats today would then depend on an idle connection |

**Open.** pg-cursor never settles the promise of a failed commit; only the client's `error` event reports it. A
`break` out of a postgres.js cursor does not wait for the Sync, so it hides a failed commit. No reply avoids either.

**Tests.** `bare_syncs`, `a_transient_error_at_a_sync_ends_the_session` and
`closing_a_lost_cursor_of_pg_cursor_succeeds_or_ends_the_session` in `celldb-session`.
