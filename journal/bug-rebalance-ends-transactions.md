# A change of a group's members ends transactions and session locks

**Found by** a review of the tests (by a model), from the code.

**Symptom.** Without any fault, an automatic rebalance ended a session that had an advisory lock and an open transaction with 08006. `celldb config apply` and `celldb remove` change members in the same way.

**Cause.** The map's owner commits a new generation and fences the group's owner, which has taken no hold and migrated no session. Only handoffs and moves did that.

**Fix.** The map's owner announces each change that can wait. The group's owner finds a moment without open transactions and migrates its sessions, as in a drain, and then replies and holds new transactions for up to 2 s. The steps of the repair are unchanged, so a lost or late message costs only availability.

Keeping the transactions across the two generations was rejected by reasoning: the new epoch's markers take the LSNs of uncommitted records, on which open snapshots and cached pages depend.

**Cost.** Each such change starts up to 60 s later, or 90 s if the owner does not reply.

**What remains.** A transaction that outlasts those 60 s gets 40001, as in a drain. It must not keep a disk full or a replica missing.

**Test.** `rebalance_keeps_transactions_and_session_locks` in the `operations` suite.
