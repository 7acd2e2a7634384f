# A stable function of a cursor read old rows with a new catalog

**Found by** an independent tester (a model).

**Symptom.** After `date` had become `timestamp`, a `FETCH` returned 2000-01-01 for 2026-02-01. A new index, column or partition gave XX001.

**Cause.** Each fetch passed the newest catalog to its functions, so that a volatile one maintains the newest indexes. A stable one shares the cursor's command, and so its snapshot.

**Fix.** A running plan keeps the catalog with which its command began. A function that shares the command keeps it too, even across its own transaction's DDL, and a volatile one loads the current one.

**Test.** `a_stable_function_of_a_cursor_keeps_the_catalog_of_the_cursor`.
