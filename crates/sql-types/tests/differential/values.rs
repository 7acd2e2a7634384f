//! Input, output, casts, type modifiers and sort order.

use std::hash::{DefaultHasher, Hasher};

use celldb_sql_types::{
    SqlError, SqlState, Type, Value, apply_typmod, cast_value, compare_values, encode_storage,
    find_cast, hash_value, select_common_type, write_binary,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::oracle::{Oracle, format_constant, format_type};
use crate::support::literals::{choose_type, generate_literal};
use crate::support::{compare_stored, scale_count};

impl Oracle {
    /// Returns a valid value and the SQL constant for it.
    pub fn generate_value(&mut self, data_type: Type) -> (Value, String) {
        loop {
            let text = generate_literal(data_type, &mut self.random);
            if let Ok(value) = self.context.parse_literal(&text, data_type) {
                return (value, format_constant(Some(&text), data_type));
            }
        }
    }

    /// Calls `check_case` with random types, in changing time zones.
    fn run_cases(base_count: u64, check_case: impl Fn(&mut Self, Type)) {
        Self::run_test(|oracle| {
            for index in 0..scale_count(base_count) {
                if index % 100 == 99 {
                    oracle.change_time_zone();
                }
                let data_type = choose_type(&mut oracle.random);
                check_case(oracle, data_type);
            }
        });
    }
}

#[test]
fn text_input_and_output_match() {
    Oracle::run_cases(5000, |oracle, data_type| {
        let text = generate_literal(data_type, &mut oracle.random);
        let actual = oracle.context.parse_literal(&text, data_type).map(|value| vec![value]);
        oracle.check(&format!("SELECT {}", format_constant(Some(&text), data_type)), actual);
    });
}

#[test]
fn binary_output_matches() {
    Oracle::run_cases(2000, |oracle, data_type| {
        let (value, constant) = oracle.generate_value(data_type);
        // The binary format holds the OID of an enum, and an unspecified scale of an infinity.
        if constant.contains("status[]") || constant.contains("Infinity") {
            return;
        }
        let sql = format!("SELECT typsend FROM pg_type WHERE oid = pg_typeof({constant})");
        let send_function = oracle.query(&sql).unwrap().remove(0).unwrap();
        let mut bytes = Vec::new();
        let actual =
            write_binary(&value, data_type, &mut bytes).map(|()| vec![Value::Bytea(bytes)]);
        oracle.check(&format!("SELECT {send_function}({constant})"), actual);
    });
}

#[test]
fn casts_match() {
    Oracle::run_cases(10_000, |oracle, source| {
        let target = choose_type(&mut oracle.random);
        let (value, constant) = oracle.generate_value(source);
        let actual = match find_cast(source, target) {
            Some(_) => cast_value(value, source, target, &oracle.context).map(|value| vec![value]),
            None => Err(SqlError::new(SqlState::CANNOT_COERCE, "no cast")),
        };
        oracle.check(&format!("SELECT ({constant})::{}", format_type(target)), actual);
    });
}

#[test]
fn common_types_match() {
    Oracle::run_cases(2000, |oracle, first| {
        let types = [first, choose_type(&mut oracle.random)];
        let actual =
            select_common_type(&types, "COALESCE").map(|result| vec![describe_type(result)]);
        let arguments = types.map(|data_type| format_constant(None, data_type)).join(", ");
        oracle.check(&format!("SELECT pg_typeof(coalesce({arguments}))"), actual);
    });
}

/// Returns the result of `pg_typeof`.
pub fn describe_type(data_type: Type) -> Value {
    Value::Text(data_type.to_string().replace("enum", "status"))
}

#[test]
fn type_modifiers_match() {
    Oracle::run_cases(3000, |oracle, _| {
        use Type::*;
        let types = [Numeric, Numeric, Varchar, Bpchar, Time, Timestamp, Timestamptz, Interval];
        let data_type = *types.choose(&mut oracle.random).unwrap();
        let mut arguments = vec![oracle.random.random_range(1..10)];
        arguments.extend((data_type == Numeric).then(|| oracle.random.random_range(-2..8)));
        let typmod = data_type.encode_typmod(&arguments).unwrap();
        let (value, constant) = oracle.generate_value(data_type);
        let type_name = data_type.format_with_typmod(typmod);
        let actual = apply_typmod(value, data_type, typmod, true);
        let sql = format!(
            "SELECT ({constant})::{type_name}, format_type({}, {typmod})",
            data_type.get_oid()
        );
        oracle.check(&sql, actual.map(|value| vec![value, Value::Text(type_name)]));
    });
}

#[test]
fn order_matches_in_memory_and_in_storage() {
    Oracle::run_cases(5000, |oracle, data_type| {
        if !data_type.is_comparable() {
            return;
        }
        let ((left, left_sql), (right, right_sql)) =
            (oracle.generate_value(data_type), oracle.generate_value(data_type));
        let context = &oracle.context;
        let ordering = compare_values(&left, &right, data_type, context).unwrap();
        let [left_stored, right_stored] =
            [&left, &right].map(|value| encode_storage(value, data_type, context).unwrap());
        assert_eq!(
            compare_stored(&left_stored, &right_stored, data_type),
            ordering,
            "{left_sql}, {right_sql}"
        );
        let compute_hash = |value| {
            let mut hasher = DefaultHasher::new();
            hash_value(value, data_type, &mut hasher);
            hasher.finish()
        };
        assert!(
            ordering.is_ne() || compute_hash(&left) == compute_hash(&right),
            "{left_sql}, {right_sql}"
        );
        let actual = vec![Value::Bool(ordering.is_lt()), Value::Bool(ordering.is_eq())];
        oracle.check(
            &format!("SELECT {left_sql} < {right_sql}, {left_sql} = {right_sql}"),
            Ok(actual),
        );
    });
}
