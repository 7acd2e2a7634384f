# A buffered balance check passed an overdraft

**Found by** the independent tester of SQL answers (a model). A model that compared neighbouring forms with PostgreSQL found the last three rows.

**Symptom.** A volatile check ran for all rows before the first debit, so two requests of 60 committed against a balance of 100.

| Form | Cause | Fix |
|---|---|---|
| `row_number() OVER ()` above the check | SQLite's window reads the next row before it returns one | The virtual table `scan_number` numbers the rows instead |
| A lateral debit in a subquery or `WITH` query | The first `FROM` item was a coroutine only at the top level | It is one at every level. A query with a volatile subquery is never flattened, so it stays the outer loop |
| `LEFT JOIN LATERAL` with a filter | The join counted as reorderable | A lateral function cannot precede its argument |
| The check in `VALUES` | `VALUES` was always materialized | It is a coroutine too |
| A set-returning function in the select list | Its `CROSS JOIN` counted as reorderable | It does not |
| A lateral debit in an operand of `UNION` or a correlated subquery | The same as in a subquery | The same |
| `lag`, `first_value`, `nth_value`, `rank` or `dense_rank` with `OVER ()`, and `row_number` in a subquery of an expression or above a source with `ORDER BY` | SQLite buffers the input, and `scan_number` cannot restart its count | 0A000 if a later call or trigger changes a table that the check has read |

Where the debit is in a trigger or reads a `WITH` query, the rows are still buffered, and the existing check of call order now sees the conflict: 0A000 for one payer, and success for different ones.

**Cost.** The refusal in the last row is by table, so it also applies to different payers.

**Tests.** `check_sees_the_debits_of_earlier_rows`, `refuses_buffered_check_that_would_miss_a_debit` and `numbers_rows_before_outer_conditions_branches_and_offsets`.

## Joins and sorts

If the check is in an operand of a join, or below `DISTINCT`, `ORDER BY`, `GROUP BY` or an ordered window, PostgreSQL's plan decides whether it sees earlier rows. With `FROM due, other_table` PostgreSQL made 1 debit and celldb 6. With the check in the `WHERE` of a join PostgreSQL made 3 and celldb 1. So no fixed order gives PostgreSQL's answer, and a refusal by table or row would include batches that are right.

**Fix.** The calls of such a check are recorded, and matched with the later writes in their order. After each write, the unmatched calls that have read the written row run again. If a result has changed, the next result row's write to that row gets 0A000. Different payers are accepted, and so is one payer whose balance covers all requests.

**Failed attempt.** Comparing only the function's result refused `get_balance(payer) >= amount` for every repeated payer. The inequality around the call is now repeated too.

**Cost.** Of 1,280 generated statements, none with different payers or enough funds is newly refused. 36 are refused that overdraw in PostgreSQL too. A batch of 20,000 checked debits takes two to three times as long. Some [covered batches](bug-covered-batch-is-refused.md) are refused.

**Open.** Not detected:

- A check that writes a row in the same call, or that the statement also calls between its writes. `answer_differs_from_postgres.py` shows the latter.
- A threshold on a balance that a subquery outputs, if the balance keeps its sign. `answer_differs_from_postgres.py` shows it.
- Debits through a different function for each row, or in another order than the checks.
- Calls beyond 64 MiB of records. After 10,000 repeated calls, a write repeats only the next four.

**Tests.** `refuses_buffered_check_only_if_a_debit_changes_its_result` and `matches_a_joining_check_with_the_rows_that_have_changed_its_result`.
