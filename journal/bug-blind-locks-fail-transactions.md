# Blind locks made transactions fail that PostgreSQL commits

**Found by** the independent testers of transactions and applications, and the design review (models).

**Symptoms.**
- `UPDATE ... WHERE id = 1 AND status = 'open'` got 40001 beside an update of `status`.
- So did a credit followed by `INSERT ... SELECT balance ... RETURNING`.
- Transfers that locked their accounts in one order got 40P01 in 43% of cases.

**Causes.** An update was blind if it did not observe its *own* columns, although another blind update
could change the others. Blind locks were upgraded only before a statement that writes no row. And a
transaction whose blind lock had been revoked waited for it while it held later locks, which reversed
the client's order.

**Fix.** An update is blind only if it observes nothing but unique keys. Blind locks are upgraded before
any other statement that reads a table, and before any ordinary row or key lock. Only a transaction's last
locks are therefore blind. Before it waits to regain one, it gives up the later ones, so it always holds
a prefix of its locks in the client's order.

**Rejected.** Waiting instead of revoking, which deadlocks two transactions that both upgrade.

**Cost.** A credit is exclusive unless only other blind updates, or inserts without keys and sequences,
follow it.

**Tests.** `blind_updates` in the engine's `transactions` suite.
