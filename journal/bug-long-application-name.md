# A long `application_name` crashed `db connections`

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** A name of over 65,535 bytes made the command panic.

**Cause.** The table used a text's length as a format width, and the setting had no limit.

**Fix.** The table pads by itself, and the setting is truncated to 63 bytes, as in PostgreSQL.

**Test.** `accepts_text_of_any_length` in `crates/celldb/src/table.rs`, and `lists_and_ends_connections_at_their_limit` in `crates/celldb/tests/operations/connections.rs`.
