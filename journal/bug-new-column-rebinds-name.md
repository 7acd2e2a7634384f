# A new column changed the meaning of a query without a conflict

**Found by** an independent tester (a model), in a review of [narrower conflicts with DDL](bug-unrelated-ddl-fails-commit.md).

**Symptom.** A writer ran `EXISTS (SELECT * FROM savings NATURAL JOIN notes)`, or a subquery of `savings` that named an outer column `note`. A migration that missed the writer's row added `savings.note`, which changed that result. Both transactions of the cycle committed.

**Cause.** Validation knew the columns that a statement had found, but not those whose absence it relied on. A `*` had hidden that, because it conflicted with any new column. With `SELECT 1`, the conflict was always missed.

**Fix.** The binder records an id for each pair of a name and a relation that it has searched without finding that column. A table that gains the name, by `ADD` or `RENAME`, conflicts. This covers outer columns, variables, whole rows, output names in `GROUP BY`, and names that become ambiguous, also in `USING`. A `NATURAL JOIN` uses all columns of its inputs. After 64 ids, a statement conflicts with any new column of the searched relation, because each execution copies the ids into a list with a linear search.

**Rejected.** Counting the `*` of `EXISTS` again leaves the other forms open. Always using the whole row type would fail each function with a variable beside any `ADD COLUMN` of its table.

**Cost.** Not timed. A serializable statement records more ids if it has variables, outer references or unqualified columns of a join. A stored view's names cannot change their meaning, but may conflict too.

**Test.** `a_writer_conflicts_with_a_new_column_that_rebinds_a_name`.
