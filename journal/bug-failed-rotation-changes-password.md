# A failed `db rotate-password` had changed a password

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** With a name twice in its list, or a later one in a move, the command changed a password and printed no URL.

**Cause.** It committed one change per name, and stopped at the first refusal.

**Fix.** Names are changed once, and a database in a move refuses the batch before its first change. Cells cannot commit together, so after any other failure the error names the databases whose passwords did change.

**Test.** `prints_only_urls_that_work` in `crates/celldb/tests/operations/credentials.rs`.
