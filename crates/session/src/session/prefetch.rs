//! Fetches the pages of a pipeline's statements together, before the first takes a lock.

use std::rc::Rc;
use std::sync::Arc;

use celldb_postgres_wire::frontend::{Bind, FrontendMessage};
use celldb_postgres_wire::split_frame;
use celldb_protocol::session::Phase;
use celldb_sql_executor::Plan;
use celldb_sql_types::{SqlResult, Value};

use super::Session;
use super::statements::{Command, PreparedStatement};

/// Bounds the parameters that are decoded twice.
const MAX_LOOKAHEAD_BYTES: usize = 8 << 10;

impl Session {
    pub(super) fn should_prefetch(&self) -> bool {
        self.attachment.engine.should_prefetch() && self.output.progress.phase == Phase::Ready
    }

    /// `messages` start with the `Bind` that has just run. Returns the length of those that need no
    /// further call.
    pub(super) fn prefetch_pipeline(&mut self, messages: &[u8]) -> SqlResult<usize> {
        let (binds, length) = self.list_data_binds(messages);
        if binds.len() > 1 {
            let _timer = self.start_statement_timer();
            let decode_bind = |(statement, bind): (Rc<_>, _)| self.decode_bind(&statement, bind);
            let statements: Vec<_> = binds.into_iter().map_while(decode_bind).collect();
            self.attachment.engine.prefetch_pages(&statements)?;
        }
        Ok(length)
    }

    /// Stops at the first message that may end the transaction or redefine a statement.
    fn list_data_binds<'a>(
        &self,
        messages: &'a [u8],
    ) -> (Vec<(Rc<PreparedStatement>, Bind<'a>)>, usize) {
        let messages = &messages[..messages.len().min(MAX_LOOKAHEAD_BYTES)];
        let (mut binds, mut length) = (Vec::new(), 0);
        while let Ok(Some(frame)) = split_frame(&messages[length..]) {
            match FrontendMessage::decode(frame) {
                Ok(FrontendMessage::Bind(bind)) => {
                    match self.statements.get_statement(bind.statement) {
                        Ok(statement) if matches!(statement.command, Command::Data) => {
                            binds.push((statement, bind))
                        }
                        _ => break,
                    }
                }
                Ok(FrontendMessage::Describe(_) | FrontendMessage::Execute { .. }) => {}
                _ => break,
            }
            length += frame.get_encoded_length();
        }
        (binds, length)
    }

    /// An error is reported when the message itself runs.
    fn decode_bind(
        &mut self,
        statement: &PreparedStatement,
        bind: Bind<'_>,
    ) -> Option<(Arc<Plan>, Vec<Value>)> {
        let plan = self.find_plan(statement).ok()??;
        let parameters =
            self.decode_parameters(bind, plan.get_parameter_types(), Some(&plan)).ok()?;
        Some((plan, parameters))
    }
}
