# A change of a group's members ends transactions and session locks

**Found by** a reviewer of the tests (a model), from the code.

**Symptom.** Without any fault, an automatic rebalance ended a session that had an advisory lock and an open transaction with 08006. `celldb config apply` and `celldb remove` change members in the same way.

**Cause.** The map's owner commits a new generation and fences the group's owner, which has taken no hold and migrated no session. Only handoffs and moves do that.

**Not fixed, and not attempted.** The group's owner would have to hold its requests and migrate its sessions before each voluntary `BeginRepair` and each change of page replicas, with a deadline so that a transaction cannot keep a disk full. That is a new exchange between the map's owner and the group's.

**Test.** `tests/known_issues/histories/rebalance_ends_transaction.py` is expected to fail. `reports_aborted_move_out_of_oversized_group` met the same rebalance, and now has disks on which none starts.
