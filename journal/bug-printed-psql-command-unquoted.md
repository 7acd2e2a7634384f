# The `psql` line of `celldb dev` could not be pasted

**Found by** the independent tester of applications (a model).

**Symptom.** The shell ended the command at the first `&` of the URL, which lost its timeouts and `sslmode`.

**Cause.** The URL was not quoted.

**Fix.** It is quoted, and so is the path in the next line.

**Test.** Every test in `crates/celldb/tests/operations/dev.rs` passes the printed argument through `sh`.
