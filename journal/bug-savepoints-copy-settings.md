# Savepoints kept uncounted copies of the settings

**Found by** the independent tester of overload (a model).

**Symptom.** A session with 500 kB of settings and a loop of `SAVEPOINT; SET LOCAL` exhausted each compute node in turn. A script of 3,000 `SET` transactions produced a reply of 410 MB, which reset the link without end.

**Cause.** Each `SET` copied all names and values, each savepoint kept its version, and each commit added a copy to the pending reply.

**Fix.** Versions share their texts. A savepoint is charged to its database for what the previous one does not have, and gets 53200 beyond the share. A reply carries only the last version.

**Test.** `savepoints_share_unchanged_settings_and_are_charged_for_changed_ones` and `a_reply_carries_the_settings_once` in `crates/session/tests/simulated_cell/settings.rs`.
