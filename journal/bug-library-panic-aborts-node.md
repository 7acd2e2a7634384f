# A panic in a library aborted the node

**Found by** the independent tester of SQL answers (a model).

**Symptom.** One `SELECT` with a short `ROW(...)` argument aborted its owner and the next one, and quarantined the database.

**Cause.** The panic hook decided by the panic's source file. `Vec::swap_remove` reports a file of the standard library, which was not among those of the SQL crates.

**Fix.** A panic outside the workspace counts as its caller's. The caller is SQL code if the coroutine is inside `run_preemptible` and not inside a method of the statement's `Host`. A wrapper around the host sets that flag, because the host changes state that other sessions share, and its panics must still abort. The flag is saved when a coroutine is suspended. A lint makes the wrapper list every method.

A backtrace would name the caller too, but resolving it takes longer than a node keeps its groups.

**Test.** `crates/session/tests/panics.rs`.
