//! The inputs of a function or a cast other than its arguments.

use crate::{CaseMapping, ContextSnapshot, EnumType, SqlError, SqlResult, TimeZone, Timestamp};

/// What text input depends on: the session's time zone, and the meaning of `'now'`.
pub trait TimeContext {
    fn get_time_zone(&self) -> TimeZone;
    fn get_transaction_time(&self) -> Timestamp;
}

/// Everything outside its arguments that a function or a cast may read.
pub trait Context: TimeContext {
    fn get_statement_time(&self) -> Timestamp;
    fn get_clock_time(&self) -> Timestamp;
    fn fill_random_bytes(&self, bytes: &mut [u8]);
    fn get_case_mapping(&self) -> CaseMapping;
    fn find_enum(&self, oid: u32) -> Option<&EnumType>;
    fn create_snapshot(&self) -> ContextSnapshot;
}

#[derive(Clone, Debug)]
pub struct FixedTimeContext {
    pub time_zone: TimeZone,
    pub transaction_time: Timestamp,
}

impl TimeContext for FixedTimeContext {
    fn get_time_zone(&self) -> TimeZone {
        self.time_zone.clone()
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.transaction_time
    }
}

pub(crate) fn get_enum(context: &dyn Context, oid: u32) -> SqlResult<&EnumType> {
    let create_error = || SqlError::internal(format_args!("no enum has OID {oid}"));
    context.find_enum(oid).ok_or_else(create_error)
}

pub(crate) fn generate_random_bytes<const N: usize>(context: &dyn Context) -> [u8; N] {
    let mut bytes = [0; N];
    context.fill_random_bytes(&mut bytes);
    bytes
}
