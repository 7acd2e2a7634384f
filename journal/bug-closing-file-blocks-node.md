# Closing a large temporary file blocked the event loop

**Found by** the independent tester of assumptions (a model).

**Symptom.** Closing two cursors of 1.8 GiB delayed other tenants by half a second.

**Cause.** The kernel frees a file's pages in `close`.

**Fix.** The files of cursors and sorts are closed on a blocking thread, as those of spilled pages were.

**Test.** `drops_on_another_thread` in `crates/engine/src/background_drop.rs` covers the shared function, but not its callers.
