# An index on the whole row was built from nulls

**Found by** a comparison with PostgreSQL, during the fix of the whole row in generated columns.

**Symptom.** `CREATE INDEX ... WHERE orders IS NOT NULL` lacked the existing rows, and a `DELETE` got XX001. An update did not move a row whose partition key used the whole row. After a rename of the table, a check on the whole row failed every write, and a column with the table's name silently replaced it.

**Cause.** The columns of an expression were those that its text names, and the text has the table's name.

**Fix.** Such an index or key uses all columns, and a rename rewrites the text. Adding or dropping a column under such a key, and a clash of the two names, give 0A000.

**Test.** `refuses_changes_of_the_meaning_of_a_whole_row` and the section `whole_rows` of `tests/conformance/definition/opened_tables.sql`.
