# The feed sent `regclass` values as OIDs

**Found by** an independent tester (a model) of connectors.

**Symptom.** A subscriber stored celldb's numbers, which mean other objects there.

**Cause.** The values were stored in binary, and formatted without a catalog.

**Fix.** The commit stores the qualified names, and marks the column as text in the stored description, which earlier releases understand.

**Rejected.** Looking names up in the decoder would give a consumer that is behind the names after later renames, and numbers for dropped objects.

**Test.** `check_object_names` in `tests/drivers/check_change_feed.py`.
