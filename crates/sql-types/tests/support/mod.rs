//! A fixed context and seeded generators of values, shared by the test programs.

pub mod literals;

use std::cmp::Ordering;

use celldb_sql_types::{
    CaseMapping, Context, ContextSnapshot, EnumType, SqlResult, StoredValue, TimeContext, TimeZone,
    Timestamp, Type, Value, cast_value,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub const ENUM_OID: u32 = 20_000;
pub const ENUM_LABELS: [&str; 3] = ["pending", "authorized", "captured"];

pub struct TestContext {
    pub time_zone: TimeZone,
    enum_type: EnumType,
}

impl Default for TestContext {
    fn default() -> Self {
        let enum_type = EnumType::new("status".to_owned(), &ENUM_LABELS.map(str::to_owned));
        Self { time_zone: TimeZone::default(), enum_type: enum_type.unwrap() }
    }
}

impl TestContext {
    pub fn parse_literal(&self, text: &str, data_type: Type) -> SqlResult<Value> {
        cast_value(text.into(), Type::Unknown, data_type, self)
    }
}

impl TimeContext for TestContext {
    fn get_time_zone(&self) -> TimeZone {
        self.time_zone.clone()
    }

    /// 2024-03-10 06:30:00 UTC.
    fn get_transaction_time(&self) -> Timestamp {
        Timestamp::from_unix_micros(1_710_052_200_000_000)
    }
}

impl Context for TestContext {
    fn get_statement_time(&self) -> Timestamp {
        self.get_transaction_time()
    }

    fn get_clock_time(&self) -> Timestamp {
        self.get_transaction_time()
    }

    fn fill_random_bytes(&self, bytes: &mut [u8]) {
        bytes.fill(0xff);
    }

    fn get_case_mapping(&self) -> CaseMapping {
        CaseMapping::Ascii
    }

    fn find_enum(&self, oid: u32) -> Option<&EnumType> {
        (oid == ENUM_OID).then_some(&self.enum_type)
    }

    fn create_snapshot(&self) -> ContextSnapshot {
        unreachable!("these tests have no workers")
    }
}

fn read_number(variable: &str, default: u64) -> u64 {
    std::env::var(variable).map_or(default, |text| text.parse().expect(variable))
}

/// Returns a generator seeded from `CELLDB_TEST_SEED`, and prints the seed.
pub fn create_random() -> StdRng {
    let seed = read_number("CELLDB_TEST_SEED", 1);
    println!("CELLDB_TEST_SEED={seed}");
    StdRng::seed_from_u64(seed)
}

/// Returns `base_count` times `CELLDB_TEST_SCALE`.
pub fn scale_count(base_count: u64) -> u64 {
    base_count * read_number("CELLDB_TEST_SCALE", 1)
}

/// Compares non-null stored values as an index does under the collation of `data_type`.
pub fn compare_stored(left: &StoredValue, right: &StoredValue, data_type: Type) -> Ordering {
    use StoredValue::*;
    match (left, right) {
        (Integer(left), Integer(right)) => left.cmp(right),
        (Real(left), Real(right)) => left.partial_cmp(right).unwrap(),
        (Text(left), Text(right)) => {
            data_type.get_collation().compare(left.as_bytes(), right.as_bytes())
        }
        (Blob(left), Blob(right)) => left.cmp(right),
        _ => matches!(left, Blob(_)).cmp(&matches!(right, Blob(_))),
    }
}
