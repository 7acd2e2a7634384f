# A function in a cursor misses a write between fetches

**Found by** the independent tester of clients (a model).

**Symptom.** A cursor, a portal or a `FOR` loop over `SELECT get_balance(id) ...` returns the balances from before the transaction's writes between two fetches. In PostgreSQL a volatile function runs at the fetch and sees them.

**Cause.** A cursor computes all its rows at once.

**Failed attempt.** A prototype for `FOR` logged the rows that each volatile call read, and gave 0A000 at a fetch whose call had read a row written since. It stopped an overdraft and accepted distinct payers. It also refused a loop over `is_covered(payer)` with a repeated payer and enough funds, which is right without it, so it was dropped.

**Open.** The call has to run again at the fetch, together with the expression around it. The session serves explicit cursors and portals from stored rows, without an executor, so nothing was tried for them. Calling the function in the loop body or in its own statement gives PostgreSQL's answer.

**Test.** `answer_differs_from_postgres.py` shows it for `FOR`, and is expected to fail.
