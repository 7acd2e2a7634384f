# A migration file ignored the defaults that the previous file had stored

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With equal histories, one database had a table in `app` and another in `public`, depending on whether both files ran in one attempt.

**Cause.** `DISCARD ALL` between files returns to the defaults of the login.

**Fix.** Each file has its own login. The retry period also starts again with each file.

**Test.** `fleet_migrations::file_gets_defaults_that_earlier_file_has_stored`, in `crates/celldb/tests/operations`.
