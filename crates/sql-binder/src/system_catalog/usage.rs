//! The cumulative statistics of the database, of its tables and of its statements.

use std::time::Duration;

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{SqlResult, Value, sql_error};

use super::SystemRelation;
use super::database::DATABASE_OID;
use super::definition::define_relation;
use crate::{STATEMENT_STATISTICS, SessionHost, StatementUsage};

fn to_milliseconds(time: Duration) -> Value {
    Value::Float8(time.as_secs_f64() * 1000.0)
}

fn list_statements(catalog: &Catalog, host: &dyn SessionHost) -> SqlResult<Vec<StatementUsage>> {
    if catalog.find_extension_id(STATEMENT_STATISTICS).is_none() {
        return Err(sql_error!(
            UNDEFINED_TABLE,
            "relation \"{STATEMENT_STATISTICS}\" does not exist"
        )
        .with_hint(format!("Run CREATE EXTENSION {STATEMENT_STATISTICS}.")));
    }
    Ok(host.get_activity_host()?.list_statements(catalog))
}

fn compute_deviation(statement: &StatementUsage) -> Value {
    let count = statement.call_count as f64;
    let mean = statement.total_time.as_secs_f64() * 1000.0 / count;
    Value::Float8((statement.squared_time_sum / count - mean * mean).max(0.0).sqrt())
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_stat_database" 12270 |catalog, host|
    for usage in [host.get_activity_host()?.describe_usage()] => {
        datid: Oid = DATABASE_OID,
        datname: Name = host.get_database_name(),
        numbackends: Int4 = host.get_activity_host()?.list_sessions(catalog)?.len(),
        xact_commit: Int8 = usage.commit_count as i64,
        xact_rollback: Int8 = usage.rollback_count as i64,
        blks_read: Int8 = usage.fetched_page_count as i64,
        blks_hit: Int8, tup_returned: Int8, tup_fetched: Int8,
        tup_inserted: Int8 = usage.row_counts[0] as i64,
        tup_updated: Int8 = usage.row_counts[1] as i64,
        tup_deleted: Int8 = usage.row_counts[2] as i64,
        conflicts: Int8, temp_files: Int8, temp_bytes: Int8, deadlocks: Int8,
        checksum_failures: Int8, checksum_last_failure: Timestamptz,
        blk_read_time: Float8, blk_write_time: Float8, session_time: Float8, active_time: Float8,
        idle_in_transaction_time: Float8, sessions: Int8, sessions_abandoned: Int8,
        sessions_fatal: Int8, sessions_killed: Int8,
        stats_reset: Timestamptz = Value::Timestamptz(usage.start_time),
    }),
    define_relation!(System "pg_stat_usage" 12900 |_, host|
    for usage in [host.get_activity_host()?.describe_usage()] => {
        cpu_time: Float8 = to_milliseconds(usage.running_time),
        xact_commit: Int8 = usage.commit_count as i64,
        fetched_pages: Int8 = usage.fetched_page_count as i64,
        log_bytes: Int8 = usage.log_bytes as i64,
        stored_bytes: Int8 = usage.stored_bytes as i64,
        stats_reset: Timestamptz = Value::Timestamptz(usage.start_time),
    }),
    define_relation!(System "pg_stat_user_tables" 12160 |catalog, host|
    for (table, counts) in {
        let host = host.get_activity_host()?;
        catalog.get_tables().map(move |table| (table, host.get_row_counts(table.id)))
    } => {
        relid: Oid = table.id,
        schemaname: Name = catalog.get_schema_name(table.id),
        relname: Name = &table.name,
        seq_scan: Int8, seq_tup_read: Int8, idx_scan: Int8, idx_tup_fetch: Int8,
        n_tup_ins: Int8 = counts[0] as i64,
        n_tup_upd: Int8 = counts[1] as i64,
        n_tup_del: Int8 = counts[2] as i64,
        n_tup_hot_upd: Int8, n_live_tup: Int8,
        n_dead_tup: Int8 = 0,
        n_mod_since_analyze: Int8, n_ins_since_vacuum: Int8,
        last_vacuum: Timestamptz, last_autovacuum: Timestamptz,
        last_analyze: Timestamptz, last_autoanalyze: Timestamptz,
        vacuum_count: Int8, autovacuum_count: Int8, analyze_count: Int8, autoanalyze_count: Int8,
    }),
    define_relation!(System "pg_stat_statements" 12901 |catalog, host|
    for statement in list_statements(catalog, host)? => {
        userid: Oid = statement.user_id,
        dbid: Oid = DATABASE_OID,
        toplevel: Bool = true,
        queryid: Int8 = statement.query_id,
        query: Text = &statement.text,
        plans: Int8 = 0,
        total_plan_time: Float8 = to_milliseconds(Duration::ZERO),
        calls: Int8 = statement.call_count as i64,
        total_exec_time: Float8 = to_milliseconds(statement.total_time),
        min_exec_time: Float8 = to_milliseconds(statement.min_time),
        max_exec_time: Float8 = to_milliseconds(statement.max_time),
        mean_exec_time: Float8 = to_milliseconds(statement.total_time.div_f64(statement.call_count as f64)),
        stddev_exec_time: Float8 = compute_deviation(&statement),
        rows: Int8 = statement.row_count as i64,
        shared_blks_hit: Int8, shared_blks_read: Int8, shared_blks_dirtied: Int8,
        shared_blks_written: Int8, temp_blks_read: Int8, temp_blks_written: Int8,
        blk_read_time: Float8, blk_write_time: Float8, wal_records: Int8, wal_bytes: Numeric,
    }),
];
