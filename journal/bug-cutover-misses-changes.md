# A cutover missed rebuilt tables, revocations and new settings

**Found by** an independent tester of connectors (a model).

**Symptom.** The command exited with 0. The copy had the old rows of a table that was dropped and created again after the verification, gave a role a revoked privilege, and kept the old time zone.

**Cause.** Only the text of `pg_dump --no-privileges` was compared, which is less than the import copies, and says nothing about a table's identity.

**Fix.** `DefinitionDigest` covers the dump, the access statements, the settings and the populated views, from the same queries that the copy runs. `TableVersions` requires every table to be in the publication, and its name and its rows of `pg_attribute` to be those of the verified snapshot.

**Rejected.** Comparing `relfilenode` would refuse a cutover beside every `TRUNCATE`, which the slot does send. Applying changed privileges to the copy needs a difference of two access lists inside the pause, and could itself be wrong.

**Test.** `check_change_after_verification_prevents_cutover` and `check_access_or_setting_change_prevents_cutover` in `tests/migration/check_live_import.py`.
