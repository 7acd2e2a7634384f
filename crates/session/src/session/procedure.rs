//! `CALL` and `DO` outside a transaction block, which can commit. See `journal/procedure-commits.md`.
//!
//! Such a call is a series of segments, each with a transaction of its own. After the first one:
//!
//! 1. The call is never repeated. The receipt of each commit is an error reply, which a retry of the
//!    request finds. The session sends no reply before the call ends, so that receipt is always the
//!    next reply that the gateway expects.
//! 2. It gets no retryable error. A segment that conflicts runs again from its [`Continuation`].

use std::sync::Arc;

use celldb_engine::SessionContext;
use celldb_postgres_wire::backend::Severity;
use celldb_postgres_wire::is_retryable_state;
use celldb_protocol::session::Phase;
use celldb_sql_executor::{CommandTag, Continuation, Plan, RowSink, Segment};
use celldb_sql_types::{SqlError, SqlResult, SqlState, Value, sql_error};

use super::Session;
use super::commit::{Completion, Position};
use crate::rows::Destination;

/// The notices of further segments are dropped.
const MAX_NOTICE_BYTES: usize = 1 << 20;

/// The outcome of a segment, and the output parameters after the last one.
type SegmentResult = (Segment, Option<Vec<Value>>);

impl Session {
    pub(super) fn run_non_atomic_call(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        destination: &mut Destination,
    ) -> SqlResult<CommandTag> {
        let mut notices = Vec::new();
        let result = self.run_segments(plan, parameters, &mut notices);
        self.output.buffer.append(&mut notices);
        let (tag, outputs) = result?;
        if let Some(row) = outputs {
            // The progress is still inside the call, so even a large row must not cause a flush.
            let earlier_bytes = std::mem::replace(&mut self.output.earlier_bytes, usize::MAX / 2);
            let (columns, time_zone) = (Some(plan.get_columns()), self.context.get_time_zone());
            let result =
                destination.open_sink(&mut self.output, columns, time_zone).write_row(&row);
            self.output.earlier_bytes = earlier_bytes;
            result?;
        }
        Ok(tag)
    }

    fn run_segments(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        notices: &mut Vec<u8>,
    ) -> SqlResult<(CommandTag, Option<Vec<Value>>)> {
        // Until its first transaction has ended, the call is an ordinary statement.
        let mut result = self.run_segment(plan, parameters, None, notices)?;
        loop {
            let continuation = match result {
                (Segment::Finished(tag), outputs) => return Ok((tag, outputs)),
                (Segment::Suspended(continuation), _) => continuation,
            };
            result =
                self.retry_segment(plan, parameters, &continuation, notices).map_err(|error| {
                    let is_retryable = is_retryable_state(error.state.as_str().as_bytes());
                    if is_retryable { create_partial_call_error(&error) } else { error }
                })?;
        }
    }

    /// Runs the segment that begins at `continuation`, until it does not conflict.
    fn retry_segment(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        continuation: &Continuation,
        notices: &mut Vec<u8>,
    ) -> SqlResult<SegmentResult> {
        let (modes, notice_bytes) = (self.block.get_modes(), notices.len());
        self.restart_count = 0;
        loop {
            self.attachment.engine.set_restart_point();
            self.block.begin_implicit();
            self.block.record_statement();
            self.context.settings.borrow_mut().transaction_modes = Some(modes);
            let error = match self.run_segment(plan, parameters, Some(continuation), notices) {
                Err(error) => error,
                result => return result,
            };
            self.attachment.check_open()?;
            let is_conflict =
                self.is_conflict(&error) || error.state == SqlState::DEADLOCK_DETECTED;
            if !is_conflict || !self.should_restart() {
                return Err(error);
            }
            notices.truncate(notice_bytes);
            self.roll_back_for_restart()?;
        }
    }

    /// Runs one segment, and ends its transaction unless it is the only one.
    fn run_segment(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        continuation: Option<&Continuation>,
        notices: &mut Vec<u8>,
    ) -> SqlResult<SegmentResult> {
        let transaction = self.block.access_database(&mut self.output.gate)?;
        self.output.gate.record_plan(plan);
        let result = transaction.execute_segment(plan, parameters, continuation);
        self.context.take_time_zone_change();
        let result = result?;
        let end = match &result.0 {
            Segment::Suspended(next) => Some(next.end),
            Segment::Finished(_) if continuation.is_some() => None,
            Segment::Finished(_) => return Ok(result),
        };
        let modes = self.block.get_modes();
        self.collect_notices(notices);
        if end.is_none_or(|end| end.is_commit) {
            let completion = Completion::PartialCall { is_first: continuation.is_none() };
            self.context.is_committing_inside_call.set(end.is_some());
            let commit_result =
                self.commit_transaction(completion, self.find_failure_position(), None);
            self.context.is_committing_inside_call.set(false);
            commit_result?;
            self.collect_notices(notices);
            self.finish_commit();
        } else {
            self.roll_back_transaction();
        }
        if end.is_some_and(|end| end.is_chained) {
            self.context.settings.borrow_mut().transaction_modes = Some(modes);
        }
        self.record_progress();
        Ok(result)
    }

    fn collect_notices(&self, notices: &mut Vec<u8>) {
        if notices.len() >= MAX_NOTICE_BYTES {
            return self.context.discard_notices();
        }
        self.context.write_notices(notices);
        if notices.len() >= MAX_NOTICE_BYTES {
            let warning = sql_error!(
                WARNING,
                "the notices of this call exceed {MAX_NOTICE_BYTES} bytes, so further ones are dropped"
            );
            self.context.add_notice(Severity::Warning, warning);
            self.context.write_notices(notices);
        }
    }

    /// Returns where the request continues after an error of the running statement.
    fn find_failure_position(&self) -> Position {
        let phase = match self.output.progress.phase {
            Phase::Query { .. } => Phase::QUERY_END,
            _ => Phase::SkipToSync,
        };
        Position { message_offset: self.output.progress.message_offset, phase }
    }
}

/// Replaces the retryable error `cause` of a call that has committed.
pub(super) fn create_partial_call_error(cause: &SqlError) -> SqlError {
    sql_error!(INVALID_TRANSACTION_TERMINATION, "the call was interrupted after it had committed")
        .with_detail(format!("The cause is SQLSTATE {}: {}.", cause.state, cause.message))
        .with_hint(
            "Its earlier transactions remain committed. Check them before you call it again.",
        )
}
