//! Fills the materialized views of a copy.

use anyhow::anyhow;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::progress::ProgressReporter;

/// Runs the `REFRESH` `statements` of views that are all unpopulated. No catalog shows that one view
/// reads another through a function, so a view that meets an unpopulated one is tried again later.
/// Returns an error for each view that meets one until the end.
pub async fn refresh_views(
    target: &Client,
    mut statements: Vec<String>,
) -> anyhow::Result<Vec<anyhow::Error>> {
    let mut progress = ProgressReporter::new();
    loop {
        let (statement_count, mut errors) = (statements.len(), Vec::new());
        for statement in std::mem::take(&mut statements) {
            progress.report(format_args!("{statement}"));
            let Err(error) = target.batch_execute(&statement).await else { continue };
            let is_deferred = error.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
            let error = anyhow!(error).context(format!("cannot run {statement}"));
            if !is_deferred {
                return Err(error);
            }
            errors.push(error);
            statements.push(statement);
        }
        if statements.len() == statement_count {
            return Ok(errors);
        }
    }
}
