# `db disconnect` failed at the connection limit

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** An application that had leaked all its connections made `db connections` and `db disconnect` fail with 53300.

**Cause.** The commands log in as the database's owner, and no connection was reserved.

**Fix.** An owner's login with the `application_name` `celldb_operator` may exceed each limit by two. A tenant that uses the name takes its own reserve, and at a full gateway that of the others.

**Test.** `lists_and_ends_connections_at_their_limit` in `crates/celldb/tests/operations/connections.rs`.
