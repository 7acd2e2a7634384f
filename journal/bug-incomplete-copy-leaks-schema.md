# An incomplete copy gave its schema to other tenants

**Found by** the independent tester of operations (a model).

**Symptom.** A restore was killed under 0.1.0 before it wrote the header page. After the upgrade, other tenants' new databases listed the copy's tables and ran its functions.

**Cause.** Databases with the same schema fingerprint share SQLite connections. The fingerprint is in the header, and an empty header stood for an empty database, so the copy's connection was pooled under the fingerprint of all empty databases.

**Fix.** Opening a database fails with XX001 if its header is empty although SQLite's schema version is not zero. That also keeps the copy from using an empty database's connection.

Comparing the fingerprint of every new connection with the header's was rejected. The two change in one commit everywhere else, and a false mismatch, for example after a catalog upgrade, would make an intact database unreadable.

**Test.** `refuses_database_that_has_tables_and_no_header`, in the engine's `transactions` suite.
