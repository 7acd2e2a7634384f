//! The pending reply of a request: the only path from a session to its client.

use std::collections::VecDeque;
use std::rc::Rc;

use celldb_engine::block_on;
use celldb_protocol::Round;
use celldb_protocol::sequence_values::SequenceValues;
use celldb_protocol::session::{Progress, Reply, Retry, StateChange};
use celldb_quota::{Account, Charge};
use celldb_sql_types::{SqlResult, Timestamp};

use crate::attachment::Attachment;
use crate::gate::OutputGate;
use crate::settings::Values;

/// Output is sent in replies of about this size.
pub const FULL_REPLY_BYTES: usize = 64 << 10;
/// A session waits while more than this many bytes are unacknowledged.
const WINDOW_BYTES: usize = 9 * FULL_REPLY_BYTES;

/// Enough for a payment or a point look-up without reallocation.
pub const INITIAL_BUFFER_BYTES: usize = 1024;

pub struct Output {
    /// Whole PostgreSQL messages that have not been sent.
    pub buffer: Vec<u8>,
    /// The position that the request has reached at the end of `buffer`.
    pub progress: Progress,
    pub gate: OutputGate,
    /// The number of replies sent for the request, by all its attempts.
    pub reply_count: u32,
    /// The committed settings at the end of `buffer`. A reply carries only their last version.
    pub settings: Rc<Values>,
    /// The version that the gateway has.
    saved_settings: Rc<Values>,
    /// What the gateway has once it has applied `progress`.
    pub sequence_values: SequenceValues,
    /// The length of `buffer` at the start of the last transaction that can be restarted.
    pub earlier_bytes: usize,
    pub has_held_cursor: bool,
    /// See [`Reply::begin_time`].
    pub begin_time: Option<Timestamp>,
    /// See [`Reply::has_only_reads`], which also depends on `gate`.
    pub has_only_reads: bool,
    /// The sizes of the latest replies of the request, which the gateway may still hold.
    unread_sizes: VecDeque<usize>,
    unread_charge: Charge,
    attachment: Rc<Attachment>,
}

/// A point to which pending output can be rolled back.
#[derive(Clone)]
pub struct OutputMark {
    reply_count: u32,
    buffer_length: usize,
    change_count: usize,
    /// Without its changes.
    progress: Progress,
    settings: Rc<Values>,
    sequence_values: SequenceValues,
}

impl Output {
    pub fn new(attachment: Rc<Attachment>, account: &Account, settings: Rc<Values>) -> Self {
        Self {
            buffer: Vec::new(),
            progress: Progress::default(),
            gate: OutputGate::default(),
            reply_count: 0,
            saved_settings: Rc::clone(&settings),
            settings,
            sequence_values: SequenceValues::default(),
            earlier_bytes: 0,
            has_held_cursor: false,
            begin_time: None,
            has_only_reads: false,
            unread_sizes: VecDeque::new(),
            unread_charge: account.create_charge(),
            attachment,
        }
    }

    pub fn begin_request(&mut self, arrival_round: Round, retry: Option<Retry>) {
        self.gate.begin_request(arrival_round);
        self.buffer.reserve(INITIAL_BUFFER_BYTES.saturating_sub(self.buffer.len()));
        self.reply_count = retry.map_or(0, |retry| retry.reply_count);
        self.progress.message_offset = retry.map_or(0, |retry| retry.message_offset);
    }

    /// Declares that the gateway has `settings`, or gets them with the pending progress.
    pub fn restore_settings(&mut self, settings: &Rc<Values>) {
        (self.settings, self.saved_settings) = (Rc::clone(settings), Rc::clone(settings));
    }

    /// Returns the change that the next reply adds to those of `progress`.
    pub fn find_settings_change(&self) -> Option<StateChange> {
        self.settings.find_change(&self.saved_settings)
    }

    /// Adds the changes of `currval` and `lastval` to the progress. `is_committing` is whether the
    /// progress takes effect only together with the commit of the open transaction.
    pub fn record_sequence_values(&mut self, is_committing: bool) {
        let values = self.attachment.engine.get_sequence_values(is_committing);
        self.progress.changes.extend(values.find_change(&self.sequence_values));
        self.sequence_values = values;
    }

    pub fn create_mark(&self) -> OutputMark {
        OutputMark {
            reply_count: self.reply_count,
            buffer_length: self.buffer.len(),
            change_count: self.progress.changes.len(),
            progress: Progress { changes: Vec::new(), ..self.progress },
            settings: Rc::clone(&self.settings),
            sequence_values: self.sequence_values.clone(),
        }
    }

    /// Returns whether nothing after `mark` has been sent.
    pub fn can_roll_back(&self, mark: &OutputMark) -> bool {
        mark.reply_count == self.reply_count
    }

    /// Discards everything after `mark`. Returns `false` if some of it has already been sent.
    pub fn roll_back(&mut self, mark: OutputMark) -> bool {
        if !self.can_roll_back(&mark) {
            return false;
        }
        self.buffer.truncate(mark.buffer_length);
        let mut changes = std::mem::take(&mut self.progress.changes);
        changes.truncate(mark.change_count);
        self.progress = Progress { changes, ..mark.progress };
        (self.settings, self.sequence_values) = (mark.settings, mark.sequence_values);
        true
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FULL_REPLY_BYTES
    }

    /// Flushes the buffer if the row that begins at `row_offset` has filled it. Discards a large row
    /// and fails, if the database has too much unread output.
    pub fn finish_row(&mut self, row_offset: usize) -> SqlResult<()> {
        if self.buffer.len() < self.earlier_bytes + FULL_REPLY_BYTES {
            return Ok(());
        }
        if self.buffer.len() - row_offset > FULL_REPLY_BYTES
            && let Err(error) = self.charge_buffer()
        {
            self.buffer.truncate(row_offset);
            return Err(error);
        }
        self.flush(true)
    }

    /// Sends a partial reply, and blocks while the client is too far behind. If the database has too
    /// much unread output, the client must read all of it.
    pub fn flush(&mut self, is_cancellable: bool) -> SqlResult<()> {
        let window_bytes = if self.charge_buffer().is_ok() { WINDOW_BYTES } else { 0 };
        self.unread_sizes.push_back(self.buffer.len());
        block_on(self.send_reply(false))?;
        while self.get_unread_bytes() > window_bytes {
            self.unread_sizes.pop_front();
        }
        let read_count = self.reply_count - self.unread_sizes.len() as u32;
        self.attachment.wait_for_acknowledgement(read_count, is_cancellable)?;
        self.unread_charge.shrink_to(self.get_unread_bytes());
        Ok(())
    }

    /// Flushes only the output before `mark`, which stays valid, as does `later_mark`. Returns whether
    /// there was any. No receipt may have been committed since `mark`.
    pub fn flush_before(
        &mut self,
        mark: &mut OutputMark,
        later_mark: Option<&mut OutputMark>,
        is_cancellable: bool,
    ) -> SqlResult<bool> {
        if mark.reply_count != self.reply_count || mark.buffer_length == 0 {
            return Ok(false);
        }
        let buffer = self.buffer.split_off(mark.buffer_length);
        let changes = self.progress.changes.split_off(mark.change_count);
        let (progress, settings) =
            (Progress { changes, ..self.progress }, Rc::clone(&self.settings));
        let sequence_values = self.sequence_values.clone();
        self.roll_back(mark.clone());
        let result = self.flush(is_cancellable);
        if let Some(later_mark) = later_mark {
            later_mark.reply_count = self.reply_count;
            later_mark.buffer_length -= mark.buffer_length - self.buffer.len();
            later_mark.change_count -= mark.change_count - self.progress.changes.len();
        }
        *mark = self.create_mark();
        self.buffer.extend(buffer);
        let changes = [std::mem::take(&mut self.progress.changes), progress.changes].concat();
        (self.progress, self.settings) = (Progress { changes, ..progress }, settings);
        self.sequence_values = sequence_values;
        result.map(|()| true)
    }

    fn charge_buffer(&mut self) -> SqlResult<()> {
        self.unread_charge.resize(self.get_unread_bytes() + self.buffer.len())
    }

    fn get_unread_bytes(&self) -> usize {
        self.unread_sizes.iter().sum()
    }

    /// Moves the engine's record of a live read to the gate.
    fn collect_live_read(&mut self) {
        if self.attachment.engine.take_live_read() {
            self.gate.record_live_read();
        }
    }

    /// The live reads of the transaction still gate the pending output, but do not count as reads of
    /// the next transaction.
    pub fn finish_transaction(&mut self, is_committed: bool) {
        self.collect_live_read();
        self.gate.finish_transaction(is_committed);
    }

    /// Sends the pending output once the gate allows it. It fails only if the attachment closes.
    pub async fn send_reply(&mut self, is_last: bool) -> SqlResult<()> {
        self.collect_live_read();
        let lsn = match self.gate.finish_content() {
            true => self.attachment.engine.get_visible_lsn(),
            false => self.attachment.engine.get_dependency_lsn(),
        };
        if let Some(condition) = self.gate.get_condition(lsn) {
            self.attachment.wait_for_quorum(condition).await?;
            self.gate.confirm(condition);
        }

        self.progress.changes.extend(self.find_settings_change());
        self.saved_settings = Rc::clone(&self.settings);
        let data = std::mem::take(&mut self.buffer).into();
        let progress =
            Progress { changes: std::mem::take(&mut self.progress.changes), ..self.progress };
        (self.reply_count, self.earlier_bytes) = (self.reply_count + 1, 0);
        if is_last {
            self.unread_sizes.clear();
            self.unread_charge.shrink_to(0);
        }
        let has_held_cursor = self.has_held_cursor;
        let begin_time = self.begin_time.map(|time| time.0);
        let has_only_reads = is_last && self.has_only_reads && !self.gate.has_live_read();
        self.attachment
            .send_reply(Reply {
                data,
                progress,
                has_held_cursor,
                begin_time,
                has_only_reads,
                is_last,
            })
            .await
    }
}
