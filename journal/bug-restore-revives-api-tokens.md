# A restore of the API's database revived revoked tokens

**Found by** a review of the manual (a model), which documented it.

**Symptom.** A token that was revoked after the restored state was accepted again.

**Cause.** A revocation deletes a row, and the restore brings the row back.

**Fix.** Before a copy is published as `celldb_api`, the restore also rebuilds that database's last state, and deletes every token that it lacks. If the last state is not known to be complete, no token is kept.

**Rejected.** Signing tokens with the database's identity would invalidate all of them at every restore, also where the archive proves which are valid.

**Test.** `api::restore_keeps_revoked_tokens_revoked`, in `crates/celldb/tests/operations`.
