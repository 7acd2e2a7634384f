//! Carries out a transaction's `LISTEN`, `UNLISTEN` and `NOTIFY` when it commits.

use std::collections::HashSet;
use std::rc::Rc;

use celldb_engine::SessionContext;
use celldb_sql_parser::ast::ChannelCommand;
use celldb_sql_types::{SqlResult, sql_error};

use super::Session;
use crate::notifications::Batch;

const MAX_CHANNEL_COUNT: usize = 1000;

impl Session {
    /// Adds the listener before the commit, so that the commit's receipt tells the gateway of it.
    pub(super) fn prepare_listener(&mut self, commands: &[Rc<ChannelCommand>]) -> SqlResult<()> {
        let mut new_channels = HashSet::new();
        for command in commands {
            let ChannelCommand::Listen(channel) = &**command else { continue };
            let add_listener =
                || self.shared.listeners.add_listener(&self.attachment, &self.accounts.memory);
            let channels = self.listener.get_or_insert_with(add_listener).channels.borrow();
            new_channels.extend((!channels.contains(channel)).then_some(channel));
            if channels.len() + new_channels.len() > MAX_CHANNEL_COUNT {
                return Err(sql_error!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "a session can listen on at most {MAX_CHANNEL_COUNT} channels"
                ));
            }
        }
        Ok(())
    }

    pub(super) fn remove_empty_listener(&mut self) {
        self.listener.take_if(|listener| listener.channels.borrow().is_empty());
    }

    /// As in PostgreSQL, subscriptions change first.
    pub(super) fn run_channel_commands(&mut self, commands: &[Rc<ChannelCommand>]) {
        if let Some(listener) = &self.listener {
            let mut channels = listener.channels.borrow_mut();
            for command in commands {
                match &**command {
                    ChannelCommand::Listen(channel) => _ = channels.insert(channel.clone()),
                    ChannelCommand::Unlisten(Some(channel)) => _ = channels.remove(channel),
                    ChannelCommand::Unlisten(None) => channels.clear(),
                    ChannelCommand::Notify { .. } => continue,
                }
                self.attachment.record_channel_change();
            }
        }
        self.remove_empty_listener();

        let mut batch = Batch::default();
        for command in commands {
            if let ChannelCommand::Notify { channel, payload } = &**command {
                batch.add_notification(self.context.get_backend_pid(), channel, payload);
            }
        }
        if !batch.is_empty() {
            let condition =
                self.output.gate.create_condition(self.attachment.engine.get_visible_lsn());
            self.shared.listeners.publish_batch(
                self.attachment.database.get_id(),
                &batch,
                condition,
            );
        }
    }
}
