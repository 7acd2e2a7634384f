//! The collations under which stored values compare as they do in PostgreSQL.

use std::cmp::Ordering;

use super::composite;
use super::storage::decode_interval;
use crate::interrupt::run_uninterrupted;
use crate::{Category, Cost, Interval, Jsonb, Type, numeric, run_with_cost};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collation {
    Binary,
    /// Ignores trailing spaces, for `char(n)`.
    Rtrim,
    Citext,
    AsciiCitext,
    Numeric,
    Interval,
    Jsonb,
    /// Arrays and records.
    Composite,
}

impl Collation {
    /// The collations that a connection must register.
    pub const CUSTOM: [Collation; 6] = [
        Self::Numeric,
        Self::Interval,
        Self::Jsonb,
        Self::Composite,
        Self::Citext,
        Self::AsciiCitext,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Binary => "BINARY",
            Self::Rtrim => "RTRIM",
            Self::Citext => "pg_citext",
            Self::AsciiCitext => "pg_ascii_citext",
            Self::Numeric => "pg_numeric",
            Self::Interval => "pg_interval",
            Self::Jsonb => "pg_jsonb",
            Self::Composite => "pg_composite",
        }
    }

    /// Compares two stored values. A collation cannot fail, so malformed text has some position.
    #[inline]
    pub fn compare(self, left: &[u8], right: &[u8]) -> Ordering {
        let to_str = |bytes| std::str::from_utf8(bytes).unwrap_or_default();
        let compare_keys = |data_type: Type| {
            data_type
                .get_comparison_key(to_str(left))
                .cmp(&data_type.get_comparison_key(to_str(right)))
        };
        // Parsing fails after a cancellation, and a wrong order would stay in the tree that is being changed.
        let compare_parsed = |compare: fn(&str, &str) -> Ordering| {
            let cost = Cost::of_stored_parts(left) + Cost::of_stored_parts(right);
            run_with_cost(cost, || run_uninterrupted(|| compare(to_str(left), to_str(right))))
        };
        match self {
            Self::Binary => left.cmp(right),
            Self::Rtrim => compare_keys(Type::Bpchar),
            Self::Citext => compare_keys(Type::Citext),
            Self::AsciiCitext => compare_keys(Type::AsciiCitext),
            Self::Numeric => numeric::compare_formatted(left, right),
            Self::Interval => {
                let get_span = |bytes| decode_interval(to_str(bytes)).map(Interval::get_span);
                get_span(left).cmp(&get_span(right))
            }
            Self::Jsonb => {
                compare_parsed(|left, right| match (Jsonb::parse(left), Jsonb::parse(right)) {
                    (Ok(left), Ok(right)) => left.compare(&right),
                    (left, right) => left.is_ok().cmp(&right.is_ok()),
                })
            }
            Self::Composite => compare_parsed(composite::compare),
        }
    }
}

impl Type {
    pub fn get_collation(self) -> Collation {
        match self {
            Type::Bpchar => Collation::Rtrim,
            Type::Numeric => Collation::Numeric,
            Type::Interval => Collation::Interval,
            Type::Jsonb => Collation::Jsonb,
            Type::Array(_) | Type::Record => Collation::Composite,
            Type::Citext => Collation::Citext,
            Type::AsciiCitext => Collation::AsciiCitext,
            _ if self.get_category() == Category::Range => Collation::Composite,
            _ => Collation::Binary,
        }
    }
}
