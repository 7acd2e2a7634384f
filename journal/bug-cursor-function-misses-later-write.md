# A function in a cursor misses a write between fetches

**Found by** the independent tester of clients (a model).

**Symptom.** A cursor, a portal or a `FOR` loop over `SELECT get_balance(id) ...` returns the balances from before the transaction's writes between two fetches. In PostgreSQL a volatile function runs at the fetch and sees them.

**Cause.** A cursor computes all its rows at once.

**Open.** No fix was implemented. A refusal by table would include loops that change only the rows already fetched, which are right. It needs the rows that each call has read, as `unfetched_rows.rs` has for locks.

**Test.** `answer_differs_from_postgres.py` shows it for `FOR`, and is expected to fail.
