# Functions with side effects ran as no plan of PostgreSQL runs them

**Found by** the recorded tests, which listed four outcomes as known differences.

| Case | Cause | Fix |
|---|---|---|
| `pay(id) NOT IN (query without rows)` paid every row | The operands were computed before the query | With a volatile operand, the hashed query is first searched for nulls, which gives false only if it is empty. A correlated query evaluates the operand for each of its rows |
| A `FOR` loop of `DO` in a block computed each row late | Only functions fetched in batches | Every call that cannot commit does |
| `UPDATE ... SET result = debit(amount)` seemed to debit another row | Both servers debit row 1. The check had no `ORDER BY`, and PostgreSQL moves an updated row to the end | The check sorts |
| `SELECT (SELECT pay(id)) ... ORDER BY note LIMIT 2` seemed to call in another order | All notes are null, and PostgreSQL's heap returns these equal rows as 2, 1. Both servers call in the order of their result | The case asserts that, and that rows 1 and 2 are paid |

**Rejected.** Copying the order in which PostgreSQL's heap returns equal keys. SQL does not define it, and it changes with the limit and with `work_mem`.

**Test.** tests/recorded/side_effects.sql and evaluation_order.sql.
