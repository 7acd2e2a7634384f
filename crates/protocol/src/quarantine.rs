//! What the cell map records about databases that have made their owners fail.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::BootId;

/// A compute node's own report that it failed while it ran one database's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Crash {
    /// The failed process, which counts once however often it reports.
    pub boot: BootId,
    pub cause: CrashCause,
    /// By the clock of that process.
    pub unix_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CrashCause {
    /// A panic, a failed allocation or a memory fault.
    Abort,
    Stall,
    MemoryExhaustion,
    /// No node has failed: an operator has suspended the database.
    Suspension,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CrashRecord {
    pub last_crash: Crash,
    /// No node runs the requests of a quarantined database.
    pub is_quarantined: bool,
}

impl fmt::Display for CrashCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Abort => "an abort",
            Self::Stall => "a stalled event loop",
            Self::MemoryExhaustion => "memory exhaustion",
            Self::Suspension => "a suspension",
        })
    }
}
