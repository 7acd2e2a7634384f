# `DROP OWNED` of many roles stalled its node

**Found by** an independent tester of limits (a model).

**Symptom.** One `DROP OWNED BY` of 3,000 roles with grants on 100 tables quarantined its database.

**Cause.** It copied every privilege list and every role once for each named role, without a step. `GRANT`, `REVOKE` and a change of the owner also searched the whole list for each grantee.

**Fix.** One pass removes all named grantees from a list, and then follows the grant options of those that have made grants. `GRANT` merges its items through a map. `REVOKE` still scans the list for each of its at most 4,096 grantees, and yields.

**Test.** The shape "roles" of `slices_do_not_grow_and_work_grows_linearly`.
