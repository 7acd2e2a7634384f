//! Derives the order of the commits from the log, by reading the table `commits` after each record.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{DatabaseLog, Engine, EngineOptions, TransactionOptions, run_coroutine};
use celldb_sql_executor::PlanCache;
use celldb_sql_types::{SqlResult, SqlState, TimeZone, format_text};

use crate::cell::DATABASE;

/// Returns the values of `commits.transaction_index` in the order in which `records` add them.
pub async fn read_commit_order(records: Vec<Bytes>) -> Vec<usize> {
    run_coroutine(move || {
        let (engine, mut log) = (Engine::new(EngineOptions::default()), MemoryLog::new());
        let (plans, mut commit_order) = (PlanCache::new(1 << 24), Vec::new());
        for record in records {
            let lsn = log.append(record).unwrap();
            log = log.take_over();
            let indexes = match read_indexes(&engine, &log, &plans) {
                Err(error) if error.state == SqlState::UNDEFINED_TABLE => Vec::new(),
                result => result.unwrap(),
            };
            let known_indexes = BTreeSet::from_iter(commit_order.iter().copied());
            let new_indexes = indexes.iter().filter(|index| !known_indexes.contains(*index));
            commit_order.extend(new_indexes.take(1));
            assert_eq!(indexes.len(), commit_order.len(), "row count of commits at LSN {lsn}");
        }
        commit_order
    })
    .await
}

/// Opens the database as a new owner would.
fn read_indexes(engine: &Engine, log: &Rc<MemoryLog>, plans: &PlanCache) -> SqlResult<Vec<usize>> {
    let database = engine.open_database(DATABASE, log.clone());
    let session = database.open_session(Rc::new(TestContext::default()));
    let (mut transaction, mut rows) = (session.begin(TransactionOptions::default()), Vec::new());
    let result = transaction.get_catalog().and_then(|catalog| {
        let plan = plans.prepare("SELECT transaction_index FROM commits", &[], &catalog)?;
        transaction.execute(&plan, &[], &mut rows)
    });
    drop(transaction);
    database.close();
    let indexes = rows.iter().map(|row| format_text(&row[0], &TimeZone::default()));
    result.map(|_| indexes.map(|index| index.parse().unwrap()).collect())
}
