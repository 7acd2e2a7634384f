//! `LISTEN`, `UNLISTEN` and `NOTIFY`, which a transaction collects for its session to carry out.

use std::rc::Rc;

use celldb_quota::{Charge, STEP_BYTES, charge_running_database};
use celldb_sql_parser::ast::ChannelCommand;
use celldb_sql_parser::lexer::MAX_IDENTIFIER_BYTES;
use celldb_sql_types::{SqlResult, sql_error};
use rpds::List;

use crate::{ExecutorState, TransactionState};

/// PostgreSQL's limit.
const MAX_PAYLOAD_BYTES: usize = 7999;
/// The limit on the commands of one transaction.
const MAX_TOTAL_BYTES: usize = 16 << 20;
/// Covers the name of the channel and the node of the list.
const COMMAND_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Default)]
pub(crate) struct ChannelCommands {
    /// Newest first.
    commands: List<Rc<ChannelCommand>>,
    byte_count: usize,
    /// The whole steps of `byte_count`. A rollback drops the newest, as it does `commands`.
    charges: List<Option<Charge>>,
}

impl TransactionState {
    pub fn count_channel_commands(&self) -> usize {
        self.channel_commands.commands.len()
    }

    /// Returns the commands in the order in which they ran.
    pub fn list_channel_commands(&self) -> Vec<Rc<ChannelCommand>> {
        let mut commands = Vec::from_iter(self.channel_commands.commands.iter().cloned());
        commands.reverse();
        commands
    }
}

impl ExecutorState {
    pub(crate) fn add_channel_command(&self, command: ChannelCommand) -> SqlResult<()> {
        let pending = &mut self.transaction_state.borrow_mut().channel_commands;
        let mut byte_count = pending.byte_count + COMMAND_OVERHEAD_BYTES;
        if let ChannelCommand::Notify { channel, payload } = &command {
            if !(1..=MAX_IDENTIFIER_BYTES).contains(&channel.len())
                || payload.len() > MAX_PAYLOAD_BYTES
            {
                return Err(sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "a channel name must have 1 to {MAX_IDENTIFIER_BYTES} bytes, and a payload \
                     at most {MAX_PAYLOAD_BYTES}"
                ));
            }
            byte_count += payload.len();
        }
        if byte_count > MAX_TOTAL_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the notifications of the transaction exceed {MAX_TOTAL_BYTES} bytes"
            ));
        }
        let step_count = byte_count / STEP_BYTES - pending.byte_count / STEP_BYTES;
        if step_count > 0 {
            pending.charges.push_front_mut(charge_running_database(step_count * STEP_BYTES)?);
        }
        pending.byte_count = byte_count;
        pending.commands.push_front_mut(Rc::new(command));
        Ok(())
    }
}
