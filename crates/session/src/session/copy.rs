//! The message flow of `COPY`. The formats are in [`crate::copy`].

use std::sync::Arc;

use celldb_engine::SessionContext;
use celldb_postgres_wire::Format;
use celldb_postgres_wire::backend::{self, CopyResponse};
use celldb_postgres_wire::frontend::FrontendMessage;
use celldb_protocol::session::{Phase, Progress};
use celldb_quota::WorkingMemory;
use celldb_sql_executor::{CommandTag, Plan, compile_row_insert, compile_row_insert_completion};
use celldb_sql_parser::ast::{CopyOption, CopyTarget, Statement};
use celldb_sql_types::{SqlResult, Value, sql_error};

use super::commit::{Completion, Position};
use super::copy_restart::CopyRestart;
use super::{MessageSpan, Session};
use crate::attachment::StatementTimer;
use crate::copy::{CopyDecoder, CopyEncoder, CopyOptions};
use crate::rows::DiscardSink;

/// Rows of a database that is not cached are decoded in batches, whose pages are fetched together.
const MAX_BATCH_ROW_COUNT: usize = 32;
const MAX_BATCH_BYTES: usize = 64 << 10;

/// A `COPY FROM` in progress. Its data may arrive in any number of requests.
pub struct CopyIn {
    pub(super) loader: RowLoader,
    /// Present while the statement can run again after a conflict.
    pub(super) restart: Option<CopyRestart>,
    pub timer: Option<StatementTimer>,
    /// The text of the Query message, and the index of the statement after the `COPY`.
    pub remaining_query: Option<(String, u32)>,
}

/// One run of a `COPY FROM`.
pub(super) struct RowLoader {
    pub plan: Arc<Plan>,
    decoder: CopyDecoder,
    wire_format: Format,
    /// For the incomplete row that `decoder` keeps between requests.
    input_memory: WorkingMemory,
    row_count: u64,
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
        Ok(Completion::CopyOut { row_count })
    }

    pub(super) fn begin_copy_in(
        &mut self,
        target: &CopyTarget,
        options: &[CopyOption],
    ) -> SqlResult<Completion> {
        let loader = self.create_row_loader(target, options)?;
        backend::write_copy_response(
            &mut self.output.buffer,
            CopyResponse::In,
            loader.wire_format,
            loader.plan.get_columns().len(),
        );
        let restart =
            (!self.is_in_block()).then(|| CopyRestart::new(target, options, &self.accounts.memory));
        self.copy = Some(Box::new(CopyIn { loader, restart, timer: None, remaining_query: None }));
        Ok(Completion::Silent)
    }

    pub(super) fn create_row_loader(
        &mut self,
        target: &CopyTarget,
        options: &[CopyOption],
    ) -> SqlResult<RowLoader> {
        let plan =
            self.compile_on_locked_schema(|_, catalog| compile_row_insert(target, catalog))?;
        if self.block.get_modes().is_read_only && !plan.changes_only_temporary_tables() {
            return Err(sql_error!(
                READ_ONLY_SQL_TRANSACTION,
                "cannot execute COPY FROM in a read-only transaction"
            ));
        }
        let options = CopyOptions::parse(options, plan.get_columns(), CopyResponse::In)?;
        let wire_format = options.get_wire_format();
        let decoder =
            CopyDecoder::new(options, plan.get_columns().to_vec(), self.get_time_context());
        let input_memory = WorkingMemory::new(&self.accounts.memory);
        Ok(RowLoader { plan, decoder, wire_format, input_memory, row_count: 0 })
    }

    pub(super) fn handle_copy_message(
        &mut self,
        mut copy: Box<CopyIn>,
        message: FrontendMessage<'_>,
        span: MessageSpan,
    ) -> SqlResult<()> {
        match message {
            FrontendMessage::CopyData(data) => self.receive_copy_data(&mut copy, data)?,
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

    pub(super) fn load_rows(&mut self, loader: &mut RowLoader, data: &[u8]) -> SqlResult<()> {
        loader.decoder.add_input(data)?;
        self.insert_copied_rows(loader)?;
        loader.input_memory.resize(loader.decoder.get_memory_bytes())
    }

    fn insert_copied_rows(&mut self, loader: &mut RowLoader) -> SqlResult<()> {
        let transaction = self.block.access_database(&mut self.output.gate)?;
        let engine = &self.attachment.engine;
        let (mut rows, mut locations) = (Vec::new(), Vec::new());
        loop {
            let batch_size = if engine.should_prefetch() { MAX_BATCH_ROW_COUNT } else { 1 };
            // A decoding error follows the errors of the earlier rows.
            let (mut has_row, mut byte_count) = (Ok(true), 0);
            while locations.len() < batch_size && byte_count < MAX_BATCH_BYTES {
                if rows.len() == locations.len() {
                    rows.push((loader.plan.clone(), Vec::new()));
                }
                let (_, row) = &mut rows[locations.len()];
                has_row = engine.run_preemptible(|| loader.decoder.read_row(row));
                let Ok(true) = has_row else { break };
                byte_count += row.iter().map(Value::get_size).sum::<usize>();
                locations.push(loader.decoder.get_location());
            }
            if locations.len() > 1 {
                engine.prefetch_pages(&rows[..locations.len()])?;
            }
            for ((plan, row), location) in rows.iter_mut().zip(locations.drain(..)) {
                let tag = transaction
                    .execute(plan, row, &mut DiscardSink)
                    .map_err(|error| location.locate_error(error))?;
                loader.row_count += tag.row_count.unwrap_or_default();
                row.clear();
            }
            if !has_row? {
                return Ok(());
            }
        }
    }

    fn finish_copy_in(&mut self, mut copy: CopyIn, span: MessageSpan) -> SqlResult<()> {
        let Progress { message_offset, phase, .. } = self.output.progress;
        let (next, is_last) = match phase {
            Phase::CopyExecute => (
                Position { message_offset: span.next_offset, phase: Phase::Ready },
                span.is_before_sync,
            ),
            _ => (Position { message_offset, phase }, copy.remaining_query.is_none()),
        };
        self.run_copy_step(&mut copy, |session, loader| {
            let completion = session.finish_rows(loader)?;
            session.complete_statement(completion, next, is_last)
        })?;
        drop(copy.timer);
        match copy.remaining_query {
            Some((text, statement_index)) => self.run_query(&text, statement_index)?,
            None if phase == Phase::CopyExecute => {}
            None => self.write_ready_for_query(),
        }
        Ok(())
    }

    fn finish_rows(&mut self, loader: &mut RowLoader) -> SqlResult<Completion> {
        loader.decoder.end_input();
        self.insert_copied_rows(loader)?;
        let final_checks = compile_row_insert_completion(&loader.plan)?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        transaction.execute(&final_checks, &[], &mut DiscardSink)?;
        Ok(Completion::Command(CommandTag { command: "COPY", row_count: Some(loader.row_count) }))
    }
}
