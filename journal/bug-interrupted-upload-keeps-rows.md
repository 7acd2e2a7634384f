# An interrupted upload kept a deleted database's rows

**Found by** the independent tester of backups (a model).

**Symptom.** A log node was killed during an upload to a directory. The file `KEY#1` stayed after the database had expired.

**Cause.** `object_store` hides such files from its listings, and expiry deletes only listed keys.

**Fix.** Each check deletes the temporary files of pages, changes and segments that are older than the window, and all those of an expired database.

**Test.** `restore::retention::deletes_interrupted_uploads_of_expired_database`, in `crates/celldb/tests/operations`.
