//! Sends one transaction in one of the styles that applications use.

use std::fmt::Display;
use std::time::Duration;

use celldb_checker::Outcome;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::postgres::{BEGIN, COMMIT, Connection, QueryError, Statement, StatementResult};

/// An interactive client sometimes waits up to this long between statements.
const MAX_THINK_TIME: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    /// One round trip without BEGIN and COMMIT: the Sync commits.
    Implicit,
    /// One round trip with BEGIN and COMMIT.
    Pipelined,
    /// One round trip per statement.
    Interactive,
}

pub struct TransactionSender<'a> {
    connection: &'a mut Connection,
    pub random: &'a mut SmallRng,
    pub style: Style,
    /// The results that have arrived, without those of BEGIN and COMMIT.
    pub results: Vec<StatementResult>,
    /// The outcome if the transaction ends now.
    pub outcome: Outcome,
    statement_count: usize,
}

impl<'a> TransactionSender<'a> {
    pub fn new(connection: &'a mut Connection, random: &'a mut SmallRng) -> Self {
        let styles = [Style::Implicit, Style::Pipelined, Style::Interactive, Style::Interactive];
        let style = styles[random.random_range(0..styles.len())];
        Self {
            connection,
            random,
            style,
            results: Vec::new(),
            outcome: Outcome::Aborted,
            statement_count: 0,
        }
    }

    /// Runs `statement` if the style is interactive, and otherwise queues it.
    pub async fn execute(
        &mut self,
        statement: Statement,
        parameters: &[&dyn Display],
    ) -> Result<(), QueryError> {
        if self.statement_count == 0 && self.style != Style::Implicit {
            self.connection.queue(BEGIN, &[])?;
        }
        self.statement_count += 1;
        self.connection.queue(statement, parameters)?;
        if self.style == Style::Interactive {
            self.receive_results().await?;
            if self.random.random_ratio(1, 8) {
                tokio::time::sleep(MAX_THINK_TIME.mul_f64(self.random.random())).await;
            }
        }
        Ok(())
    }

    /// Commits, except that an interactive client sometimes rolls back.
    pub async fn finish(&mut self) -> Result<(), QueryError> {
        if self.style == Style::Interactive && self.random.random_ratio(1, 16) {
            return self.connection.query("ROLLBACK").await.map(drop);
        }
        if self.style != Style::Implicit {
            self.connection.queue(COMMIT, &[])?;
        }
        let result = self.receive_results().await;
        self.outcome = match &result {
            Ok(()) => Outcome::Committed,
            Err(error) if error.is_outcome_unknown() => Outcome::Unknown,
            Err(_) => Outcome::Aborted,
        };
        result?;
        if self.results.len() != self.statement_count {
            let tags: Vec<_> = self.results.iter().map(|result| &result.tag).collect();
            let message = format!("{} statements returned the tags {tags:?}", self.statement_count);
            return Err(QueryError::WrongAnswer(message));
        }
        Ok(())
    }

    async fn receive_results(&mut self) -> Result<(), QueryError> {
        let results = self.connection.sync().await?.into_iter();
        self.results
            .extend(results.filter(|result| result.tag != "BEGIN" && result.tag != "COMMIT"));
        Ok(())
    }
}
