# Binary `COPY` refused composite values, and arrays from another database

**Found by** an independent tester of connectors (a model).

**Symptom.** `COPY FROM ... (FORMAT binary)` failed for a column of a composite type, even with celldb's own output, and for an array of an enum from PostgreSQL.

**Cause.** The insert takes a composite value as a parameter of type `text`, so its bytes were read as UTF-8. An array's element OID had to equal the column's, although the OIDs of a user's types differ between databases.

**Fix.** The plan describes the fields of such a column, and the decoder converts the binary value to its text. As in PostgreSQL, OIDs are compared only if both are built in.

**The same mistake elsewhere.** A parameter that is described as a row type failed in the binary format too, and now takes the same path.

**Test.** `loads_row_types_and_the_arrays_of_another_database_in_the_binary_format`.
