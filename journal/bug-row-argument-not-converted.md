# A row argument kept the types of its expressions

**Found by** the independent tester of SQL answers (a model).

**Symptom.** `SELECT post_entry(ROW(100, DATE '2024-03-01', ...))` stored an integer in a `numeric` column and a day count in a `timestamptz` column. The table became unreadable, and a unique key was bypassed. A row with too few fields caused a panic.

**Cause.** The binder converted only an untyped literal to a parameter's row type. The interpreter trusted the declared type, and the storage codec wrote whatever representation it got.

**Fix.** Every argument for a row type goes through the cast: field by field for a constructor or a subquery's row, and through its text otherwise. Two checks stop the same mistake from elsewhere: the table writer refuses a value that does not have its column's representation, and selecting a field checks that it exists and has its type.

The check is in the table writer and not in the codec, which also encodes the intermediate values of queries. Every row passes the writer, and a harmless mismatch in a query must not become an error.

**Test.** `row_arguments` in `tests/conformance/definition/typed_rows_and_triggers.sql`.
