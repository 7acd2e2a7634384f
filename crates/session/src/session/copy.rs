//! The message flow of `COPY`. The formats are in [`crate::copy`].

use std::rc::Rc;

use celldb_engine::SessionContext;
use celldb_postgres_wire::backend::{self, CopyResponse, EmptyMessage};
use celldb_postgres_wire::frontend::FrontendMessage;
use celldb_protocol::session::Phase;
use celldb_quota::WorkingMemory;
use celldb_sql::{CommandTag, Plan, compile_row_insert, compile_row_insert_completion};
use celldb_sql_parser::ast::{CopyOption, CopyTarget, Statement};
use celldb_sql_types::{SqlResult, sql_error};

use super::commit::{Completion, Position};
use super::{MessageSpan, Session};
use crate::attachment::StatementTimer;
use crate::copy::{CopyDecoder, CopyEncoder, CopyOptions};
use crate::rows::DiscardSink;

/// A `COPY FROM` in progress. Its data may arrive in any number of requests.
pub struct CopyIn {
    plan: Rc<Plan>,
    decoder: CopyDecoder,
    /// For the incomplete row that `decoder` keeps between requests.
    input_memory: WorkingMemory,
    row_count: u64,
    pub timer: Option<StatementTimer>,
    /// The text of the Query message, and the index of the statement after the `COPY`.
    pub remaining_query: Option<(String, u32)>,
}

impl Session {
    pub(super) fn run_copy_out(
        &mut self,
        query: &Statement,
        options: &[CopyOption],
    ) -> SqlResult<Completion> {
        let plan = self.compile_statement(query)?;
        if !plan.returns_rows() {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "COPY query must have a RETURNING clause"
            ));
        }
        let options = CopyOptions::parse(options, plan.get_columns(), CopyResponse::Out)?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        self.output.gate.record_plan(&plan);
        let mut encoder = CopyEncoder::begin(
            &mut self.output,
            options,
            plan.get_columns(),
            self.context.get_time_zone(),
        )?;
        let CommandTag { row_count, .. } = transaction.execute(&plan, &[], &mut encoder)?;
        encoder.finish();
        backend::write_empty(&mut self.output.buffer, EmptyMessage::CopyDone);
        Ok(Completion::Command(CommandTag { command: "COPY", row_count }))
    }

    pub(super) fn begin_copy_in(
        &mut self,
        target: &CopyTarget,
        options: &[CopyOption],
    ) -> SqlResult<Completion> {
        let plan =
            self.compile_on_locked_schema(|_, catalog| compile_row_insert(target, catalog))?;
        if self.block.get_modes().is_read_only {
            return Err(sql_error!(
                READ_ONLY_SQL_TRANSACTION,
                "cannot execute COPY FROM in a read-only transaction"
            ));
        }
        let options = CopyOptions::parse(options, plan.get_columns(), CopyResponse::In)?;
        let column_count = plan.get_columns().len();
        backend::write_copy_response(
            &mut self.output.buffer,
            CopyResponse::In,
            options.get_wire_format(),
            column_count,
        );
        let decoder =
            CopyDecoder::new(options, plan.get_columns().to_vec(), self.get_time_context());
        self.copy = Some(Box::new(CopyIn {
            plan,
            decoder,
            input_memory: WorkingMemory::new(&self.accounts.memory),
            row_count: 0,
            timer: None,
            remaining_query: None,
        }));
        Ok(Completion::Silent)
    }

    pub(super) fn handle_copy_message(
        &mut self,
        mut copy: Box<CopyIn>,
        message: FrontendMessage<'_>,
        span: MessageSpan,
    ) -> SqlResult<()> {
        match message {
            FrontendMessage::CopyData(data) => {
                copy.decoder.add_input(data)?;
                self.insert_copied_rows(&mut copy)?;
                copy.input_memory.resize(copy.decoder.get_memory_bytes())?;
            }
            FrontendMessage::CopyDone => return self.finish_copy_in(*copy, span),
            FrontendMessage::CopyFail(reason) => {
                return Err(sql_error!(QUERY_CANCELED, "COPY from stdin failed: {reason}"));
            }
            // Drivers send these after the statement, without knowing that it is a COPY.
            FrontendMessage::Sync | FrontendMessage::Flush => {}
            _ => {
                return Err(sql_error!(
                    PROTOCOL_VIOLATION,
                    "unexpected message type during COPY from stdin"
                ));
            }
        }
        self.copy = Some(copy);
        Ok(())
    }

    fn insert_copied_rows(&mut self, copy: &mut CopyIn) -> SqlResult<()> {
        let transaction = self.block.access_database(&mut self.output.gate)?;
        let mut row = Vec::new();
        while self.attachment.engine.run_preemptible(|| copy.decoder.read_row(&mut row))? {
            let tag = transaction
                .execute(&copy.plan, &row, &mut DiscardSink)
                .map_err(|error| copy.decoder.locate_error(error))?;
            copy.row_count += tag.row_count.unwrap_or_default();
        }
        Ok(())
    }

    fn finish_copy_in(&mut self, mut copy: CopyIn, span: MessageSpan) -> SqlResult<()> {
        copy.decoder.end_input();
        self.insert_copied_rows(&mut copy)?;
        let final_checks = compile_row_insert_completion(copy.plan.get_catalog())?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        transaction.execute(&final_checks, &[], &mut DiscardSink)?;
        let completion =
            Completion::Command(CommandTag { command: "COPY", row_count: Some(copy.row_count) });
        let phase = self.output.progress.phase;
        if phase == Phase::CopyExecute {
            return self.complete_statement(
                completion,
                Position { message_offset: span.next_offset, phase: Phase::Ready },
                false,
            );
        }
        let next = Position { message_offset: self.output.progress.message_offset, phase };
        self.complete_statement(completion, next, copy.remaining_query.is_none())?;
        drop(copy.timer);
        match copy.remaining_query {
            Some((text, statement_index)) => self.run_query(&text, statement_index)?,
            None => self.write_ready_for_query(),
        }
        Ok(())
    }
}
