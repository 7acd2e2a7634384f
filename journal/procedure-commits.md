# COMMIT in a procedure

A `CALL` or `DO` outside a transaction block can commit, so one statement is several transactions. The rest of celldb assumes
the opposite: the server runs a statement again after a conflict, the gateway sends a request again after a failover, and a
client retries on 40001. Each of these would repeat a committed batch.

The requirement: after its first commit, a call is never repeated and gets no retryable error.

## Ending a transaction under a running interpreter

| Option | Result |
|---|---|
| Replace the transaction under the interpreter, as PostgreSQL does | The interpreter borrows the transaction and its catalog. Nothing could restore the variables, so every conflict after the first commit would fail the call. At the default level, `SERIALIZABLE`, that is common for a backfill beside live traffic |
| Run the interpreter in a coroutine of its own | The same, with a second stack for each call |
| **Unwind into a continuation** | Chosen |

`COMMIT` returns through each enclosing block, loop and call, and each adds its position to a `Continuation`, which also has the
variables. It borrows nothing and can be cloned. So each *segment* between two commits is an ordinary statement in an ordinary
transaction, and one that conflicts or deadlocks runs again from the same continuation. The cost is a copy of the variables for
each commit. An open `FOR` loop computes its remaining rows at the first commit, as in PostgreSQL, and the copies share them.

## Failover

| Option | Result |
|---|---|
| Write the continuation to the log, and resume on the next owner | Makes the interpreter's state a disk format, and a loop's rows have no bound that fits a receipt of 64 KiB |
| A new phase of a request in the gateway's protocol | Needs a gated rollout, and changes the part that decides outcomes |
| **An error reply as the receipt of each commit** | Chosen |

Each commit already stores a receipt, which is the reply that a retry of its request gets. A call stores an error there. If the
owner fails, the next one finds the receipt and sends it instead of running the request. If the call ends normally, the session
sends the real reply. The receipt must be the next reply that the gateway expects, so the call sends nothing before it ends: its
notices wait, up to 1 MiB. The last segment commits at once, not at Sync, where an error would be 40001.

## The SQLSTATE

Drivers and frameworks retry class 40, which includes 40003. 08007 makes pools discard a healthy connection, and 57014 says that
someone cancelled. 2D000 is what PostgreSQL uses for a call that cannot end its transaction, and nothing retries it. It means
that at least one transaction of the call has committed, and possibly all.

The tests are in `crates/session/tests/simulated_cell/procedures.rs`.
