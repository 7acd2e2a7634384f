//! A [`Context`] that can move to another thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::{CaseMapping, Context, EnumType, TimeContext, TimeZone, Timestamp};

/// What a function that is not volatile may read.
#[derive(Clone)]
pub struct ContextSnapshot {
    pub enums: Vec<(u32, EnumType)>,
    pub case_mapping: CaseMapping,
    pub time_zone: TimeZone,
    pub transaction_time: Timestamp,
    pub statement_time: Timestamp,
    /// Set when the time zone or a time is read.
    pub is_session_dependent: Arc<AtomicBool>,
}

impl ContextSnapshot {
    fn read_session_value<T: Clone>(&self, value: &T) -> T {
        self.is_session_dependent.store(true, Ordering::Relaxed);
        value.clone()
    }
}

impl TimeContext for ContextSnapshot {
    fn get_time_zone(&self) -> TimeZone {
        self.read_session_value(&self.time_zone)
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.read_session_value(&self.transaction_time)
    }
}

impl Context for ContextSnapshot {
    fn get_statement_time(&self) -> Timestamp {
        self.read_session_value(&self.statement_time)
    }

    fn get_clock_time(&self) -> Timestamp {
        unreachable!("a volatile function was offloaded")
    }

    fn fill_random_bytes(&self, _bytes: &mut [u8]) {
        unreachable!("a volatile function was offloaded")
    }

    fn get_case_mapping(&self) -> CaseMapping {
        self.case_mapping
    }

    fn find_enum(&self, oid: u32) -> Option<&EnumType> {
        self.enums.iter().find(|(candidate, _)| *candidate == oid).map(|(_, enum_type)| enum_type)
    }

    fn create_snapshot(&self) -> ContextSnapshot {
        self.clone()
    }
}
