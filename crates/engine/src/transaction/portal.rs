//! Queries that compute each row when it is fetched.

use std::sync::Arc;

use celldb_sql_executor::{Plan, RowSink};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::WriteMark;

use super::output::StatementOutput;
use super::statement::may_lock_rows;
use super::{Transaction, TransactionContext};

/// It is valid until its transaction ends, or rolls back to an earlier savepoint.
pub struct Portal {
    /// Absent after an error.
    query: Option<celldb_sql_executor::Portal>,
    /// Present until the first fetch.
    opening: Option<Opening>,
}

/// What a restart needs to open the query again.
struct Opening {
    plan: Arc<Plan>,
    parameters: Vec<Value>,
    write_mark: WriteMark,
}

impl Transaction {
    /// Takes the snapshot of a query, whose rows [`fetch_rows`](Self::fetch_rows) then computes.
    pub fn open_portal(&mut self, plan: &Arc<Plan>, parameters: &[Value]) -> SqlResult<Portal> {
        self.run_plan(plan, parameters, |context, plan| {
            let query = Some(celldb_sql_executor::Portal::open(plan, parameters, context)?);
            let opening = may_lock_rows(plan).then(|| Opening {
                plan: plan.clone(),
                parameters: parameters.to_vec(),
                write_mark: context.rows.get_write_mark(),
            });
            Ok(Portal { query, opening })
        })
    }

    /// Returns the number of rows, which is below the fetch limit of `sink` only at the end.
    ///
    /// The first fetch restarts like any statement, unless the query would then see writes that its
    /// transaction has made since it was opened.
    pub fn fetch_rows(&mut self, portal: &mut Portal, sink: &mut dyn RowSink) -> SqlResult<u64> {
        self.run_top_level(false, |context| {
            let write_mark = context.rows.get_write_mark();
            let opening = portal.opening.take().filter(|opening| opening.write_mark == write_mark);
            let mut first_query = portal.query.take();
            context.run_statement(|| {
                portal.query = None;
                let mut query = match (first_query.take(), &opening) {
                    (Some(query), _) => query,
                    (None, Some(opening)) => opening.open_query(context)?,
                    (None, None) => return Err(context.rows.create_conflict_error()),
                };
                if opening.is_none() {
                    context.rows.forbid_restart();
                }
                let mut output = StatementOutput::new(context, sink, opening.is_some());
                let row_count = query.fetch_rows(context, &mut output)?;
                portal.query = Some(query);
                output.flush_rows().map(|()| row_count)
            })
        })
    }
}

impl Opening {
    fn open_query(&self, context: &TransactionContext) -> SqlResult<celldb_sql_executor::Portal> {
        let mut plan = self.plan.clone();
        context.plan_updater.update_plan(&mut plan, &context.read_catalog()?)?;
        celldb_sql_executor::Portal::open(&plan, &self.parameters, context)
    }
}
