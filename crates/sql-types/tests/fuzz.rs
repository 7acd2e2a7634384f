//! Seeded fuzzing of the codecs and the functions: no input may panic, and every accepted value
//! must survive a round trip through each format.

mod support;

use celldb_sql_types::{
    Implementation, SqlState, StoredValue, Type, Value, compare_values, decode_storage,
    encode_storage, format_text, list_functions, parse_binary, write_binary,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use support::literals::{choose_sample, choose_type, generate_literal};
use support::{TestContext, compare_stored, create_random, scale_count};

/// Deletes, inserts, repeats or truncates at up to three positions.
fn mutate<T: Copy>(items: &mut Vec<T>, alphabet: &[T], random: &mut StdRng) {
    for _ in 0..random.random_range(0..=3) {
        let start = random.random_range(0..=items.len());
        let end = random.random_range(start..=items.len());
        match random.random_range(0..5) {
            0 => _ = items.drain(start..end.min(start + 1)),
            1 => items.truncate(end),
            2 => _ = items.splice(start..start, items[start..end].to_vec()),
            _ => _ = items.splice(start..end.min(start + 1), alphabet.choose(random).copied()),
        }
    }
}

fn mutate_text(text: &str, random: &mut StdRng) -> String {
    let alphabet: Vec<char> = "0199 -+.:,/_\\\"{}[]()eTPxué%$*?|^".chars().collect();
    let mut characters = text.chars().collect();
    mutate(&mut characters, &alphabet, random);
    characters.into_iter().collect()
}

fn assert_round_trips(value: &Value, data_type: Type, context: &TestContext) {
    let text = format_text(value, &context.time_zone);
    let reparsed =
        context.parse_literal(&text, data_type).unwrap_or_else(|error| panic!("{text}: {error}"));
    assert_eq!(format_text(&reparsed, &context.time_zone), text);

    let mut bytes = Vec::new();
    write_binary(value, data_type, &mut bytes).unwrap();
    assert_eq!(parse_binary(&bytes, data_type).as_ref(), Ok(value));

    let stored = encode_storage(value, data_type, context).unwrap();
    assert!(compare_stored(&stored, &stored, data_type).is_eq());
    let decoded = decode_storage(stored, data_type, context).unwrap();
    assert_eq!(format_text(&decoded, &context.time_zone), text);
    assert!(compare_values(&decoded, value, data_type, context).unwrap().is_eq());
}

#[test]
fn mutated_text_is_rejected_or_round_trips() {
    let (context, mut random) = (TestContext::default(), create_random());
    for _ in 0..scale_count(100_000) {
        let data_type = choose_type(&mut random);
        let text = mutate_text(&generate_literal(data_type, &mut random), &mut random);
        match context.parse_literal(&text, data_type) {
            Ok(value) => assert_round_trips(&value, data_type, &context),
            Err(error) => assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{text}"),
        }
    }
}

#[test]
fn mutated_binary_is_rejected_or_round_trips() {
    let (context, mut random) = (TestContext::default(), create_random());
    for _ in 0..scale_count(50_000) {
        let data_type = choose_type(&mut random);
        let text = generate_literal(data_type, &mut random);
        let Ok(value) = context.parse_literal(&text, data_type) else { continue };
        let mut bytes = Vec::new();
        write_binary(&value, data_type, &mut bytes).unwrap();
        mutate(&mut bytes, &[0, 1, 2, 0x40, 0x7f, 0x80, 0xc0, 0xff], &mut random);
        // An enum label is validated only when it is stored.
        if let Ok(value) = parse_binary(&bytes, data_type)
            && encode_storage(&value, data_type, &context).is_ok()
        {
            assert_round_trips(&value, data_type, &context);
        }
    }
}

#[test]
fn mutated_storage_does_not_panic() {
    let (context, mut random) = (TestContext::default(), create_random());
    for _ in 0..scale_count(50_000) {
        let data_type = choose_type(&mut random);
        let text = generate_literal(data_type, &mut random);
        let Ok(value) = context.parse_literal(&text, data_type) else { continue };
        if let StoredValue::Text(original) = encode_storage(&value, data_type, &context).unwrap() {
            let mutated = mutate_text(&original, &mut random);
            let compare = |left: &str, right: &str| {
                data_type.get_collation().compare(left.as_bytes(), right.as_bytes())
            };
            let _ = compare(&original, &mutated);
            let _ = decode_storage(StoredValue::Text(mutated.into()), data_type, &context);
        }
    }
}

#[test]
fn functions_do_not_panic_on_mutated_arguments() {
    const TEXT_LISTS: [&str; 12] = [
        "text",
        "field",
        "zone",
        "time_template",
        "input_template",
        "formatted_time",
        "number_template",
        "formatted_number",
        "like",
        "regex",
        "format",
        "json_key",
    ];
    let (context, mut random) = (TestContext::default(), create_random());
    let generate_argument = |data_type: Type, random: &mut StdRng| loop {
        let text = match data_type {
            Type::Text => choose_sample(TEXT_LISTS.choose(random).unwrap(), random),
            _ => generate_literal(data_type, random),
        };
        if let Ok(value) = context.parse_literal(&mutate_text(&text, random), data_type) {
            return value;
        }
    };
    for function in list_functions() {
        let Implementation::Scalar(call) = function.implementation else { continue };
        let has_pseudo_type =
            function.parameter_types.iter().any(|t| t.get_category() == Type::Any.get_category());
        // These would spend the test's time on results of many megabytes.
        if has_pseudo_type || ["repeat", "lpad", "rpad"].contains(&function.name) {
            continue;
        }
        for _ in 0..scale_count(100) {
            let types = function.parameter_types.iter();
            let arguments: Vec<_> =
                types.map(|data_type| generate_argument(*data_type, &mut random)).collect();
            if let Err(error) = call(&arguments, &context) {
                assert_ne!(
                    error.state,
                    SqlState::INTERNAL_ERROR,
                    "{}({arguments:?})",
                    function.name
                );
            }
        }
    }
}
