//! Reads the changes of a slot, for a replication connection or for a SQL function.

use std::rc::Rc;

use celldb_protocol::session::StreamPosition;
use celldb_quota::WorkingMemory;
use celldb_sql_binder::ChangeRequest;
use celldb_sql_types::{PgLsn, RowIterator, SqlResult, Value};

use super::decoder::Decoder;
use super::slots::{FeedView, SlotHold};
use super::{FeedMessage, OutputOptions};
use crate::Session;
use crate::session::SessionState;

/// A batch ends with the chunk that reaches either limit.
const BATCH_BYTES: usize = 256 << 10;
const BATCH_CHUNK_COUNT: usize = 4096;
/// The memory of a message as a row, apart from its data.
const ROW_OVERHEAD_BYTES: usize = 160;

/// The slot is active for as long as this exists. Its methods may block.
pub struct ChangeStream {
    session: Session,
    hold: Rc<SlotHold>,
    decoder: Decoder,
    confirmed_lsn: u64,
    /// `FeedState::lost_slot_count` before the last check of the slot.
    lost_slot_count: u32,
}

impl SessionState {
    /// Returns a decoder for the transactions that end after both `lsn` and the slot's position.
    fn open_decoder(
        &self,
        view: &FeedView,
        slot_name: &str,
        lsn: u64,
        mut options: OutputOptions,
    ) -> SqlResult<Decoder> {
        let slot = view.head.get_valid_slot(slot_name)?;
        let lsn = view.resolve_position(slot, lsn)?;
        if options.publication_ids.is_empty() {
            for name in &options.publication_names {
                options.publication_ids.push(view.catalog.resolve_publication(name)?.id);
            }
        }
        let position = Decoder::find_start(view, lsn.max(slot.confirmed_lsn))?;
        Ok(Decoder::new(position, options, self.context.get_time_zone(), view.catalog.clone()))
    }

    /// Returns the rows of `pg_logical_slot_peek_binary_changes` after `lsn`, and the LSN of their end
    /// if that is later.
    pub fn read_changes(
        &self,
        hold: &SlotHold,
        lsn: u64,
        request: &ChangeRequest,
    ) -> SqlResult<(RowIterator, Option<u64>)> {
        let view = self.open_feed()?;
        let lsn = lsn.max(view.head.get_valid_slot(&hold.name)?.confirmed_lsn);
        let mut decoder =
            self.open_decoder(&view, &hold.name, lsn, OutputOptions::parse(&request.options)?)?;
        let (mut messages, mut memory, mut byte_count) = (Vec::new(), WorkingMemory::default(), 0);
        let mut counted_count = 0;
        while (decoder.position.is_in_transaction || messages.len() < request.max_message_count)
            && decoder.read_chunk(&view, request.max_lsn.0, &mut messages)?
        {
            let new_messages = &messages[std::mem::replace(&mut counted_count, messages.len())..];
            byte_count += new_messages
                .iter()
                .map(|message| message.data.len() + ROW_OVERHEAD_BYTES)
                .sum::<usize>();
            (memory.resize(byte_count)).map_err(|error| {
                error.with_hint("Pass upto_nchanges, or use a replication connection.")
            })?;
            self.interrupt.check()?;
        }
        let rows =
            messages.into_iter().map(move |FeedMessage { lsn, transaction_id, data, .. }| {
                let _charge = &memory;
                Ok(vec![
                    Value::Lsn(PgLsn(lsn)),
                    Value::Int(transaction_id.into()),
                    Value::Bytea(data),
                ])
            });
        Ok((Box::new(rows), Some(decoder.position.lsn).filter(|&end_lsn| end_lsn > lsn)))
    }
}

impl Session {
    /// Implements `START_REPLICATION`. A stream that an earlier owner has begun continues from `resumed_position`.
    pub fn open_stream(
        &self,
        slot_name: &str,
        start_lsn: PgLsn,
        options: OutputOptions,
        resumed_position: Option<StreamPosition>,
    ) -> SqlResult<ChangeStream> {
        self.run_feed_operation(|| {
            let lost_slot_count = self.0.database.feed.lost_slot_count.get();
            let hold = match resumed_position {
                Some(_) => self.0.acquire_local_slot(slot_name)?,
                None => self.0.acquire_slot(slot_name)?,
            };
            let view = self.0.open_feed()?;
            let lsn = resumed_position.map_or(start_lsn.0, |position| position.lsn);
            let mut decoder = self.0.open_decoder(&view, slot_name, lsn, options)?;
            if let Some(position) = resumed_position {
                if decoder.position.lsn > position.lsn {
                    return Err(celldb_sql_types::sql_error!(
                        OBJECT_IN_USE,
                        "another session has advanced replication slot \"{slot_name}\""
                    ));
                }
                decoder.position = position;
            }
            let confirmed_lsn = view.head.get_slot(slot_name)?.confirmed_lsn;
            Ok(ChangeStream {
                session: self.clone(),
                hold,
                decoder,
                confirmed_lsn,
                lost_slot_count,
            })
        })
    }
}

impl ChangeStream {
    pub fn get_position(&self) -> StreamPosition {
        self.decoder.position
    }

    pub fn get_publication_ids(&self) -> &[u32] {
        &self.decoder.options.publication_ids
    }

    /// Returns whether the consumer has yet to confirm something that it has been sent.
    pub fn has_unconfirmed_changes(&self) -> bool {
        self.confirmed_lsn < self.decoder.position.lsn
    }

    /// Returns whether [`read_batch`](Self::read_batch) would have no message and no error. It does not block.
    pub fn is_at_end(&self) -> bool {
        let feed = &self.session.0.database.feed;
        feed.end_lsn.get() == Some(self.decoder.position.lsn)
            && feed.lost_slot_count.get() == self.lost_slot_count
    }

    /// Returns the next messages. They must wait at the output gate. An error ends the stream.
    pub fn read_batch(&mut self) -> SqlResult<Vec<FeedMessage>> {
        let Self { session, hold, decoder, lost_slot_count, .. } = self;
        session.run_feed_operation(|| {
            let current_count = session.0.database.feed.lost_slot_count.get();
            let (view, mut messages, mut byte_count) = (session.0.open_feed()?, Vec::new(), 0);
            view.head.get_valid_slot(&hold.name)?;
            *lost_slot_count = current_count;
            for _ in 0..BATCH_CHUNK_COUNT {
                let old_count = messages.len();
                if byte_count >= BATCH_BYTES
                    || !decoder.read_chunk(&view, u64::MAX, &mut messages)?
                {
                    break;
                }
                byte_count +=
                    messages[old_count..].iter().map(|message| message.data.len()).sum::<usize>();
                session.0.interrupt.check()?;
            }
            Ok(messages)
        })
    }

    /// Records that the consumer has stored everything up to `lsn`.
    pub fn confirm_position(&mut self, lsn: u64) -> SqlResult<()> {
        let (session, sent_lsn) = (&self.session, self.decoder.position.lsn);
        session.run_feed_operation(|| {
            if lsn > sent_lsn {
                let view = session.0.open_feed()?;
                view.resolve_position(view.head.get_valid_slot(&self.hold.name)?, lsn)?;
            }
            if lsn.min(sent_lsn) > self.confirmed_lsn {
                session.0.commit_confirmation(&self.hold, lsn.min(sent_lsn))?;
                self.confirmed_lsn = lsn.min(sent_lsn);
            }
            Ok(())
        })
    }
}
