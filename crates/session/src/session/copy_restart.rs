//! Runs a `COPY FROM` outside a transaction block again after a conflict. Its data spans requests, so
//! the session keeps it.

use celldb_quota::{Account, WorkingMemory};
use celldb_sql_parser::ast::{CopyOption, CopyTarget};
use celldb_sql_types::{SqlError, SqlResult};

use super::Session;
use super::copy::{CopyIn, RowLoader};

/// A larger `COPY` is not repeated. By then it is usually pinned, and so has no conflicts.
const MAX_KEPT_BYTES: usize = 8 << 20;
/// The decoder takes the kept data in parts of this size, as it would from a client.
const CHUNK_BYTES: usize = 64 << 10;

pub(super) struct CopyRestart {
    target: CopyTarget,
    options: Vec<CopyOption>,
    data: Vec<u8>,
    memory: WorkingMemory,
    /// The transaction has been rolled back. It runs again once it need not wait for the client.
    conflict: Option<SqlError>,
}

impl CopyRestart {
    pub fn new(target: &CopyTarget, options: &[CopyOption], memory: &Account) -> Self {
        let (target, options) = (target.clone(), options.to_vec());
        Self {
            target,
            options,
            data: Vec::new(),
            memory: WorkingMemory::new(memory),
            conflict: None,
        }
    }

    /// Returns `false` if `data` does not fit.
    fn append_data(&mut self, data: &[u8]) -> bool {
        let length = self.data.len() + data.len();
        let has_space =
            length <= MAX_KEPT_BYTES && self.memory.resize(length.next_power_of_two()).is_ok();
        if has_space {
            self.data.extend_from_slice(data);
        }
        has_space
    }
}

impl Session {
    pub(super) fn receive_copy_data(&mut self, copy: &mut CopyIn, data: &[u8]) -> SqlResult<()> {
        let Some(restart) = &mut copy.restart else {
            return self.load_rows(&mut copy.loader, data);
        };
        if !restart.append_data(data) {
            self.run_copy_step(copy, |session, loader| session.load_rows(loader, data))?;
            copy.restart = None;
        } else if restart.conflict.is_none()
            && let Err(error) = self.load_rows(&mut copy.loader, data)
        {
            restart.conflict = Some(self.roll_back_copy(error)?);
        }
        Ok(())
    }

    /// Runs `step` after all earlier data, and repeats both after a conflict.
    pub(super) fn run_copy_step(
        &mut self,
        CopyIn { loader, restart, .. }: &mut CopyIn,
        step: impl Fn(&mut Self, &mut RowLoader) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Some(restart) = restart else { return step(self, loader) };
        let (reply_count, output_length) = (self.output.reply_count, self.output.buffer.len());
        let mut result = restart.conflict.take().map_or_else(|| step(self, loader), Err);
        while let Err(error) = result {
            let conflict = self.roll_back_copy(error)?;
            // A commit that has failed leaves the notices of its run.
            if self.output.reply_count == reply_count {
                self.output.buffer.truncate(output_length);
            }
            let new_loader = self.create_row_loader(&restart.target, &restart.options);
            // The rollback has released the table, and the data is encoded for its former columns.
            if new_loader
                .as_ref()
                .is_ok_and(|new| new.plan.get_columns() != loader.plan.get_columns())
            {
                return Err(conflict);
            }
            result = new_loader.and_then(|new_loader| {
                *loader = new_loader;
                restart
                    .data
                    .chunks(CHUNK_BYTES)
                    .try_for_each(|data| self.load_rows(loader, data))?;
                step(self, loader)
            });
        }
        Ok(())
    }

    /// Begins a new transaction and returns `error` if that is a conflict. Fails with any other.
    fn roll_back_copy(&mut self, error: SqlError) -> SqlResult<SqlError> {
        self.attachment.check_open()?;
        if !self.is_conflict(&error) || !self.should_restart() {
            return Err(error);
        }
        self.roll_back_for_restart()?;
        self.block.begin_implicit();
        self.block.record_statement();
        Ok(error)
    }
}
