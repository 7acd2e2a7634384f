# A full archive was never expired

**Found by** the independent tester of the operator's tools (a model).

**Symptom.** The store had no free block. A database whose deletion had left the window stayed, and no commit was archived.

**Cause.** Each check began by storing a head, and that failure ended the writer.

**Fix.** A writer that ends with an error of the store expires the objects of the stored head, at most once per check interval. The store's clock is unknown without a write, so the cell's time alone sets the window. A later check accepts that the bases before the first needed one are gone.

**Test.** `restore::retention::expires_deleted_database_while_store_is_full`, in `crates/celldb/tests/operations`.
