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

**Open.** If the check is in an operand of a join with a table, below `DISTINCT`, or below an ordered window, PostgreSQL's plan decides whether it sees earlier rows. Both directions showed: with `FROM due, other_table` PostgreSQL made 1 debit and celldb 6, and with the check in the `WHERE` of a join PostgreSQL made 3 and celldb 1. Below `DISTINCT`, 4ea0cca made 6 like PostgreSQL's hash aggregate, and celldb now makes 1. So no fixed order gives PostgreSQL's answer, and the refusal by table would include joins with different payers, which are right. Neither was implemented. `answer_differs_from_postgres.py` shows the join.

**Tests.** `check_sees_the_debits_of_earlier_rows`, `refuses_buffered_check_that_would_miss_a_debit` and `numbers_rows_before_outer_conditions_branches_and_offsets`.
