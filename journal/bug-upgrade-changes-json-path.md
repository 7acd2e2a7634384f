# A fix of `json #> path` made stored indexes stale

**Found by** an independent tester (a model), before a release.

**Symptom.** 84ff84c6 had built an index on `body #>> '{a,b}'` over a `json` document with the key `a` twice. After the upgrade, a search missed the row and its `DELETE` failed with XX001.

**Cause.** PostgreSQL searches all members with a repeated key, and celldb only the last. A fix adopted PostgreSQL's rule, and so changed the result of an immutable operator, on which index entries, partitions and generated columns depend.

**Fix.** That change is undone, because a stale index is worse than the difference. `jsonb` has no repeated keys.

**Second fix.** There are two variants of these functions. An expression of a table has the old one, and so does a statement on a table whose index or partition key follows a path, so that it still matches that expression. Every other statement has PostgreSQL's answer.

At first the variants compared as unequal, and an independent tester (a model) got 42803 from a query whose subquery on an indexed table came between a path and its `GROUP BY` (`groups_by_json_path_beside_a_table_with_a_path_index`).

**Rejected.** A mark on each new definition, with the new rule. A new partition's index would differ from its old parent's, so queries would stop using one of them, and each step of DDL that stores an expression again would have to rebuild its index.

**Open.** Those tables keep the difference. The rules differ only where the old one finds nothing, which suggested three more fixes, none of them built. Searching the index's null entries too would make each look-up in a sparse index a scan. Using the new rule in statements while the index keeps the old one would make the answer depend on the plan. Refusing documents on which the rules differ would reject rows that PostgreSQL stores.

**Tests.** `json_path_of_an_indexed_table_follows_only_the_last_repeated_key`, and the section `repeated json keys` of `uncommon_statements.sql`.
