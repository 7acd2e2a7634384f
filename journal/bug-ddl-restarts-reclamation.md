# Dropped data stayed on disk while the database ran DDL

**Found by** the independent tester of storage (a model).

**Symptom.** After `DROP TABLE` of 100 MB, the page file kept its size as long as a session created temporary tables.

**Cause.** Any reservation of pages ended the pass that zeroes freed pages, and the next pass began again with the same ones.

**Fix.** A reservation excludes only its own pages from the pass.

**Test.** `zeroes_pages_beside_frequent_schema_changes`, in the engine's `transactions` suite.
