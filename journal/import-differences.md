# An import must name what differs in other versions, privileges and indexes

**Problem.** An independent tester (a model) imported from PostgreSQL 18 with no listed difference. A trigger then stored 0 for 2.5, and two functions failed. Another import dropped a role's restrictions and a GIN index without a word.

**Finding the changes.** The differential test of `celldb-sql-types` ran at five times its scale against 13, 14, 16, 17 and 18. It found other values only for `power`, `width_bucket` and the quarter of an interval. 45 queries that were chosen from known changes, and a comparison of `pg_proc`, found the rest of `version_changes.toml`. The list is as complete as those searches.

| Option | Result |
|---|---|
| One difference for any version but 15 | Every such import is refused, and the user learns nothing |
| Implement each version's behaviour | Six variants of the functions, chosen per database |
| Search bound expressions | Exact types, but misses the text of `EXECUTE`, and ties the import to the compiler |
| Search the text of definitions, and print the other changes as notes | Chosen. A false match costs one `--accept`, and a missed one is still named |

**Function bodies.** The check kept only 0A000, because a table may exist only at run time. That hid `uuidv7()` and `RETURNING old`. Every error now counts, which also lists functions that use a caller's temporary table.

**Privileges.** Listing access control entries misses an owner's revoked privilege and memberships. The import asks `has_*_privilege` what each role of the database lacks.

**Large objects.** From version 17, `pg_dump` puts them in the data section, which the import does not read, so they vanished silently.

**Tests.** `check_versions.py` and `check_import.py` in `tests/migration`.

**Constants that are refused at run time.** A function with a look-ahead in a regular expression compiled, so the import exited with 0. A list of the refusing arguments would repeat what each function checks. The binder instead tries each call with its constants and two samples for the other arguments. One sample alone would blame `to_number(s, '999D99')` for its input, and without a control call `encode('a', s)` would be blamed for the sample. A refusal that depends on a row is still not found.

**Rows and dynamic text.** An import still exited with 0 for a view over stored patterns, and for `EXECUTE` of an unsupported statement. It now prepares each constant statement, probes the function names in other strings, and reads each view of the copy for up to 2 s. Comparing each view's rows with the source's was rejected: the clock and an unordered `LIMIT` would give false differences, and the source would run other roles' functions as the URL's role. A function that fails only for some rows is still not found, because its arguments are unknown.
