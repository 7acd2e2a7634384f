# The keepalive message failed `COPY` in Go's lib/pq

**Found by** an independent tester of clients (a model).

**Symptom.** A `pq.CopyIn` that waited 1.2 s failed with `unknown response during CopyIn: 'S'`.

**Cause.** The gateway's keepalive is a ParameterStatus, and that driver accepts only notices until the ReadyForQuery of a `COPY`.

**Fix.** In that interval the keepalive is a notice, and only a client that has set a keepalive parameter gets it.

**Rejected.** A notice for every client: `psql` and `pg_restore` would print one every 1.2 s of a load.

**Cost.** Without `celldb.keepalive_ms`, a client's socket timeout now limits the wait of a `COPY`, as with PostgreSQL.

**Test.** `sends_no_parameter_status_during_copy`.
