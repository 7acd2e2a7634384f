# A failover or a handoff cost a session more than it had to

**Found by** the independent tester of histories (a model).

| Symptom | Cause | Fix | Test in `crates/session/tests/simulated_cell/handoffs.rs` |
|---|---|---|---|
| After a failover, `ROLLBACK AND CHAIN` used the default modes, so a `SERIALIZABLE` retry lost an update | The gateway saved the modes only of a block without statements | It saves those of every block, and the failover's error keeps them | `a_chained_transaction_has_the_modes_of_one_that_a_failover_has_ended` |
| An autocommit statement with 50 KB of text and 50 KB of output got its rows and then 40001 | A statement whose conversions are written out is saved with its whole text. That overflowed the receipt, so the rows left before the commit | The reply to the Parse leaves first. Only in this case does a restart not repeat the Parse | `a_long_rewritten_statement_with_a_long_result_takes_effect_once` |
| The return from a relay dropped cursors `WITH HOLD` | The gateway did not know of them | Each reply says whether there is one | `the_return_from_a_relay_waits_for_a_held_cursor` |
| A request got "Several compute nodes failed" after handoffs | The next owner's claim can overtake the previous one's `Detached` | A late `Detached` withdraws the count. An attempt that would be quarantined first waits for it, while the previous owner answers pings, for at most `failure_timeout_ms` | `a_handoff_does_not_count_as_a_failure_of_the_owner` |

An ordinary error still returns to the default modes, as in PostgreSQL 15. A gateway cannot tell an owner that is cut off from one that has crashed, so that still counts.

A failover between a caught error and `ROLLBACK TO SAVEPOINT` was suspected of letting a part of the transaction commit. It does not: `a_failover_before_a_rollback_to_a_savepoint_commits_no_part_of_the_transaction`.

`a_request_that_outlives_two_owners_is_resolved_but_not_run_again` now resets the connection, because a crashed owner sends no `Detached`, and waits 250 ms instead of 50 before each failover. Its assertions are unchanged.
