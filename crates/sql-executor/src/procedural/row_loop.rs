//! The rows of `FOR ... IN query`, which are computed in the same batches as in PostgreSQL.

use std::sync::Arc;

use celldb_sql_catalog::ResultColumn;
use celldb_sql_parser::ast::procedural::{Command, Target};
use celldb_sql_types::{RowIterator, SqlResult};

use super::Interpreter;
use super::statement::{LimitedSink, Outcome, RowLimit};
use crate::rows::RowBuffer;
use crate::statement::SuspendedQuery;

/// The sizes of the batches in a function. `DO` computes one row at a time.
const FIRST_BATCH_SIZE: usize = 10;
const BATCH_SIZE: usize = 50;

pub(super) struct LoopRows {
    columns: Arc<[ResultColumn]>,
    batch: RowIterator,
    query: Option<SuspendedQuery>,
    has_started: bool,
}

impl Interpreter<'_> {
    pub(super) fn open_loop_rows(&mut self, command: &Command) -> SqlResult<LoopRows> {
        let Outcome { columns, rows, query, .. } = self.run_command(command, RowLimit::Cursor)?;
        Ok(LoopRows {
            columns,
            batch: Box::new(rows.into_iter().map(Ok)),
            query,
            has_started: false,
        })
    }

    /// Returns whether there is another row. If there is none at all, the `targets` become null.
    pub(super) fn assign_next_row(
        &mut self,
        rows: &mut LoopRows,
        targets: &[Target],
    ) -> SqlResult<bool> {
        let is_first = !std::mem::replace(&mut rows.has_started, true);
        let mut row = rows.batch.next();
        if let (None, Some(query)) = (&row, &mut rows.query) {
            let batch_size = match (self.cache_key, is_first) {
                (None, _) => 1,
                (Some(_), true) => FIRST_BATCH_SIZE,
                (Some(_), false) => BATCH_SIZE,
            };
            let mut sink =
                LimitedSink { rows: RowBuffer::default(), limit: RowLimit::Fetch(batch_size) };
            query.fetch_rows(&self.create_environment(), &mut sink)?;
            rows.batch = sink.rows.into_row_iterator();
            row = rows.batch.next();
        }
        let has_row = row.is_some();
        if has_row || is_first {
            self.assign_row(targets, &rows.columns, row.transpose()?.unwrap_or_default())?;
        }
        Ok(has_row)
    }
}
