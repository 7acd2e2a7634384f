//! Exact results that need no PostgreSQL server. The differential tests cover far more inputs.

#[allow(dead_code, reason = "the generators serve the other test programs")]
mod support;

use celldb_sql_types::Type::{self, *};
use celldb_sql_types::{
    EnumType, FieldTypes, Implementation, LabelPosition, SlidingAccumulator, SqlResult, SqlState,
    StoredValue, TimeZone, Value, apply_typmod, build_record, cast_value, decode_storage,
    encode_storage, format_text, resolve_function, resolve_operator,
};
use support::{ENUM_OID, TestContext};

/// Resolves and calls a function or an operator in New York. Returns its text or SQLSTATE.
fn evaluate(name: &str, arguments: &[(&str, Type)]) -> String {
    let mut context = TestContext::default();
    context.time_zone = TimeZone::parse_setting("america/new_york").unwrap();
    let types: Vec<_> = arguments.iter().map(|(_, data_type)| *data_type).collect();
    let resolve =
        if name.starts_with(char::is_alphabetic) { resolve_function } else { resolve_operator };
    let result = resolve(name, &types).and_then(|call| {
        let convert = |(&(text, source), &target)| {
            cast_value(context.parse_literal(text, source)?, source, target, &context)
        };
        let values = arguments
            .iter()
            .zip(&call.argument_types)
            .map(convert)
            .collect::<SqlResult<Vec<_>>>()?;
        call.function.call(&values, &context)
    });
    result.map_or_else(
        |error| error.state.to_string(),
        |value| format_text(&value, &context.time_zone),
    )
}

#[test]
fn arithmetic_is_exact_or_fails() {
    assert_eq!(evaluate("+", &[("2147483647", Int4), ("1", Int2)]), "22003");
    assert_eq!(evaluate("+", &[("2147483647", Int4), ("1", Int8)]), "2147483648");
    assert_eq!(evaluate("/", &[("-9223372036854775808", Int8), ("-1", Int4)]), "22003");
    assert_eq!(evaluate("%", &[("1.5", Numeric), ("0", Int4)]), "22012");
    assert_eq!(evaluate("*", &[("49.99", Numeric), ("0.029", Unknown)]), "1.44971");
    assert_eq!(evaluate("/", &[("1.0", Numeric), ("3", Int4)]), "0.33333333333333333333");
    assert_eq!(evaluate("round", &[("1.005", Numeric), ("2", Int4)]), "1.01");
    assert_eq!(evaluate("round", &[("2.5", Float8)]), "2");
    assert_eq!(evaluate("power", &[("1.05", Numeric), ("12", Int4)]), "1.7958563260221292");
    let max_small = i128::MAX.to_string();
    assert_eq!(
        evaluate("+", &[(&max_small, Numeric), ("0.01", Numeric)]),
        format!("{max_small}.01")
    );
}

/// PostgreSQL 15 overflows for some of these, so the differential tests omit them.
#[test]
fn width_bucket_is_correct_or_fails_for_extreme_arguments() {
    for (value, low, high, count, expected) in [
        ("0.5", "0", "1", "2147483647", "1073741824"),
        ("2", "0", "1", "2147483647", "22003"),
        ("0.5", "0", "1", "-2147483648", "2201G"),
        ("1e300", "0", "1e301", "2147483647", "214748365"),
        ("0", "-1e308", "1e308", "10", "6"),
        ("-9e307", "1e308", "-1e308", "10", "10"),
    ] {
        for data_type in [Float8, Numeric] {
            let arguments =
                [(value, data_type), (low, data_type), (high, data_type), (count, Int4)];
            assert_eq!(evaluate("width_bucket", &arguments), expected, "{arguments:?}");
        }
    }
}

#[test]
fn unresolved_calls_distinguish_invalid_from_unsupported() {
    assert_eq!(evaluate("round", &[("1", Float8), ("2", Int4)]), "42883");
    assert_eq!(evaluate("=", &[("1", Text), ("1", Int4)]), "42883");
    assert_eq!(evaluate("+", &[("2024-01-01", Date), ("1", Unknown)]), "42725");
    assert_eq!(evaluate("ifnull", &[("1", Int4), ("1", Int4)]), "42883");
    assert_eq!(evaluate("to_tsvector", &[("a", Text)]), "0A000");
    assert_eq!(evaluate("btrim", &[("a", Bytea), ("a", Bytea)]), "0A000");
    assert_eq!(evaluate("substring", &[("ab", Text), ("a|ab", Text)]), "0A000");
}

#[test]
fn time_arithmetic_follows_the_local_calendar() {
    let before_transition = ("2024-03-09 12:00", Timestamptz);
    assert_eq!(evaluate("+", &[before_transition, ("1 day", Interval)]), "2024-03-10 12:00:00-04");
    assert_eq!(
        evaluate("+", &[before_transition, ("24 hours", Interval)]),
        "2024-03-10 13:00:00-04"
    );
    assert_eq!(
        evaluate("+", &[("2024-01-31", Date), ("1 month", Interval)]),
        "2024-02-29 00:00:00"
    );
    assert_eq!(
        evaluate("date_trunc", &[("day", Text), ("now", Timestamptz)]),
        "2024-03-10 00:00:00-05"
    );
    assert_eq!(evaluate("date", &[("yesterday", Timestamp)]), "2024-03-09");
    assert_eq!(evaluate("localtimestamp", &[]), "2024-03-10 01:30:00");
    assert_eq!(evaluate("age", &[("2023-01-01", Timestamp)]), "1 year 2 mons 9 days");
}

#[test]
fn generated_uuid_has_its_version_and_variant() {
    assert_eq!(evaluate("gen_random_uuid", &[]), "ffffffff-ffff-4fff-bfff-ffffffffffff");
}

#[test]
fn limits_fail_before_they_exhaust_memory_or_stack() {
    assert_eq!(evaluate("repeat", &[("ab", Text), ("2000000000", Int4)]), "54000");
    assert_eq!(evaluate("jsonb_typeof", &[(&"[".repeat(100_000), Jsonb)]), "54001");
    assert_eq!(evaluate("abs", &[("1e999999999", Numeric)]), "22003");
}

#[test]
fn assignment_truncates_only_spaces() {
    let assign = |text: &str, data_type: Type| {
        let typmod = data_type.encode_typmod(&[3]).unwrap();
        apply_typmod(text.into(), data_type, typmod, false).map_err(|error| error.state)
    };
    assert_eq!(assign("ééé  ", Varchar), Ok("ééé".into()));
    assert_eq!(assign("é", Bpchar), Ok("é  ".into()));
    assert_eq!(assign("abcd", Varchar), Err(SqlState::STRING_DATA_RIGHT_TRUNCATION));
}

#[test]
fn stored_forms_never_change() {
    let context = TestContext::default();
    let text = |content: &'static str| StoredValue::Text(content.into());
    for (input, data_type, expected) in [
        ("t", Bool, StoredValue::Integer(1)),
        ("-10.50", Numeric, text("-10.50")),
        ("NaN", Float8, StoredValue::Blob(vec![].into())),
        ("2000-01-02", Date, StoredValue::Integer(1)),
        ("2000-01-01 01:00:01+01", Timestamptz, StoredValue::Integer(1_000_000)),
        ("1 year -2 days 3 us", Interval, text("12 -2 3")),
        (r#"{"bb":1,"c":[1.0]}"#, Jsonb, text(r#"{"c": [1.0], "bb": 1}"#)),
        ("authorized", Enum(ENUM_OID), StoredValue::Integer(1 << 24)),
        ("{1.0,NULL}", Numeric.get_array_type().unwrap(), text("T1700,3:1.0N1700,0:")),
    ] {
        let value = context.parse_literal(input, data_type).unwrap();
        assert_eq!(encode_storage(&value, data_type, &context), Ok(expected), "{input}");
    }
}

#[test]
fn nested_record_round_trips_through_storage() {
    let context = TestContext::default();
    let array = Value::Array(vec![Value::Null, Value::Int(1)]);
    let array_type = Int4.get_array_type().unwrap();
    let inner = build_record([("a b".to_owned(), array_type, array)]).unwrap();
    let fields = [("inner".to_owned(), Record, inner), ("empty".to_owned(), Text, "".into())];
    let record = build_record(fields).unwrap();
    let stored = encode_storage(&record, Record, &context).unwrap();
    let mut decoded = decode_storage(stored, Record, &context).unwrap();
    let types = vec![vec![(Record, Some(1)), (Text, None)], vec![(array_type, None)]];
    decoded.set_field_types(&FieldTypes(types));
    assert_eq!(decoded, record);
    assert_eq!(format_text(&record, &context.time_zone), r#"("(""{NULL,1}"")","")"#);
}

#[test]
fn inserted_enum_labels_keep_existing_ranks() {
    let mut status = EnumType::new("status".to_owned(), &["a".to_owned(), "z".to_owned()]).unwrap();
    let original = status.get_labels().to_vec();
    for index in 0..24 {
        status.add_label(&index.to_string(), LabelPosition::After("a")).unwrap();
    }
    let labels = status.get_labels();
    assert!(labels.is_sorted_by(|left, right| left.rank < right.rank));
    assert_eq!([&labels[0], &labels[25]], [&original[0], &original[1]]);
    let mut add_label = |text| status.add_label(text, LabelPosition::After("a")).unwrap_err().state;
    assert_eq!(add_label("z"), SqlState::DUPLICATE_OBJECT);
    assert_eq!(add_label("24"), SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn sliding_sum_has_the_scale_of_its_current_rows() {
    let context = TestContext::default();
    let sum = resolve_function("sum", &[Numeric]).unwrap().function;
    let Implementation::Aggregate(create_accumulator) = sum.implementation else {
        panic!("{sum:?}")
    };
    let mut window = SlidingAccumulator::new(create_accumulator);
    for text in ["0.125", "1.5", "2"] {
        window.add_row(vec![context.parse_literal(text, Numeric).unwrap()], &context).unwrap();
    }
    for expected in ["3.625", "3.5", "2", ""] {
        assert_eq!(
            format_text(&window.get_result(&context).unwrap(), &context.time_zone),
            expected
        );
        window.remove_oldest_row();
    }
}

#[test]
fn groups_are_extracted_only_from_unambiguous_matches() {
    let extract = |text, pattern| evaluate("regexp_match", &[(text, Text), (pattern, Text)]);
    assert_eq!(extract("EUR 12.50", r"^(EUR|USD) (\d+)(\.\d+)?$"), "{EUR,12,.50}");
    assert_eq!(extract("a-b-c", "(.*)-(.*)"), "{a-b,c}");
    assert_eq!(extract("abcd", "(a|ab)(c|bcd)(d*)"), "0A000");
    assert_eq!(extract("aaa", "(a+)+"), "0A000");
}

#[test]
fn a_binary_xid8_is_never_negative() {
    let error = celldb_sql_types::parse_binary(&(1u64 << 63).to_be_bytes(), Xid8).unwrap_err();
    assert_eq!(error.state, SqlState::FEATURE_NOT_SUPPORTED);
}
