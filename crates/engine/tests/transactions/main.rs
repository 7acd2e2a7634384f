//! Tests of transactions through the public interface, on virtual time.

mod harness;

mod blind_updates;
mod cold_reads;
mod database_lock;
mod dependencies;
mod durability;
mod early_guards;
mod fairness;
mod freed_pages;
mod functions;
mod large_transactions;
mod limits;
mod locked_transfers;
mod narrowed_reads;
mod old_snapshots;
mod ordered_inputs;
mod partitions;
mod postgres;
mod preemption;
mod random_histories;
mod random_ledgers;
mod read_committed;
mod repetition_bounds;
mod row_locks;
mod serializable;
mod stall_limit;
mod table_locks;
