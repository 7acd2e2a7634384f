//! Checks the history of one database for strict serializability.
//!
//! A history is what clients sent and received, with times from one clock. The checks are sound:
//! every reported anomaly is a real violation. This crate does no I/O.

pub mod bank;
mod graph;
pub mod list_append;

use std::fmt;

use serde::{Deserialize, Serialize};

/// What the client learned about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Committed,
    /// The server returned a definite error, or the client never sent COMMIT.
    Aborted,
    /// The transaction may have committed, or may commit at any later time.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction<Body> {
    /// A time before the first byte was sent, in nanoseconds.
    pub start_ns: u64,
    /// A time after the outcome was received, in nanoseconds.
    pub end_ns: u64,
    pub outcome: Outcome,
    pub body: Body,
}

/// Names that start with G follow Adya's thesis, "Weak Consistency" (1999).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AnomalyKind {
    /// A read returned a value that no transaction wrote.
    GarbageRead,
    /// One write took effect twice.
    DuplicateWrite,
    /// G1a: a write of an aborted transaction is visible.
    AbortedRead,
    /// G1b: a read returned only a part of another transaction's writes to one key.
    IntermediateRead,
    /// A transaction did not read its own writes, or read them before making them.
    InternalInconsistency,
    /// Two reads of one key imply different orders of its writes.
    IncompatibleOrder,
    /// G0: a cycle of write-write dependencies.
    WriteCycle,
    /// G1c: a cycle of write-write and write-read dependencies.
    CircularInformationFlow,
    /// G-single: a cycle with one anti-dependency, such as a lost update or a read skew.
    SingleAntiDependency,
    /// G2: a cycle with several anti-dependencies, such as a write skew.
    AntiDependencyCycle,
    /// A cycle that includes real-time order, such as a stale read.
    RealTimeCycle,
    /// An acknowledged write is absent from the final state.
    LostWrite,
    /// Balances are negative, do not sum to the total, or differ from the transfers.
    WrongBalances,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Anomaly {
    pub kind: AnomalyKind,
    /// Refers to the transaction at index `i` of the history as `Ti`.
    pub description: String,
}

impl fmt::Display for Anomaly {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.description)
    }
}
