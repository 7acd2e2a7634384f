# `db move` printed a URL with a wrong password

**Found by** the independent tester of operations (a model).

**Symptom.** After a change of `control.secret`, the URL of a moved database failed to log in.

**Cause.** The command derived the password without the comparison with the verifier that `db url` makes.

**Fix.** Both make it. The command then says that the move has finished and its URL is unknown, and fails.

**Test.** `prints_only_urls_that_work` in `crates/celldb/tests/operations/credentials.rs`.
