# LIKE of a namesake copied no key, check or index

**Found by** the independent tester of PostgreSQL's regression suites (a model).

**Symptom.** With the path `merchant, public`, `CREATE TABLE payments (LIKE payments INCLUDING ALL)` succeeded, and the new table accepted duplicate keys.

**Cause.** The source was resolved a second time after the new table existed, and the new table then hid it.

**Fix.** Sources are resolved once, before the table is added. The same mistake was in two more places: a column lost its domain if the new table had the domain's name, and a copied default was printed with names that the new table could hide. Domains are resolved with the column's type, and copied defaults are fully qualified.

**Test.** `like_namesake` in `tests/conformance/definition/typed_rows_and_triggers.sql`.
