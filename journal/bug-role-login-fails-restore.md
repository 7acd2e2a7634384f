# A login attempt made a restore fail

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** While an application kept reconnecting as a SQL role, 5 of 5 restores under the old name failed with "was used, moved or deleted while its pages were being loaded".

**Cause.** The gateway asks the database for a role's password before authentication. That opened the staged database, and an open database accepts no imported pages.

**Fix.** The gateway looks up no role in a staged database, so the login gets 28P01. One change of the map adds and stages a database, so a gateway that knows the name also knows that.

**Test.** `publishes_only_last_of_overlapping_loads_and_discards_failed_one`.
