# A query's conditions ran before the row policy

**Found by** an independent tester of privileges (a model).

**Symptom.** `WHERE reference::int = 17` failed with another merchant's value in the message, on a partitioned table, and with an inverted index under `OR`.

**Cause.** "The policy comes first" was the order of a list, which each access path had to restore. The policy's call reads the row id only to stay tied to its scan, so the partitioned scan moved it above the leaves with the other readers of the row id. The search of an inverted index did not sort its filter.

**Fix.** All access paths build their scan with one function, which sorts the filter, and the leaves keep the policy. The translation notes which scans have policies, and `verify_plan` fails a statement in which one of them does not test the policy first.

**Cost.** One walk over each new plan.

**Test.** The section `access_paths` of `tests/conformance/definition/row_security.sql`, and `queries_under_policies_return_equal_rows`, which runs the check on generated queries and plans.
