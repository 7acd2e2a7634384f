//! Seeded text inputs of every type: mostly valid, with boundary values and common mistakes.

use celldb_sql_types::Type;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::{ENUM_LABELS, ENUM_OID};

pub const SCALAR_TYPES: [Type; 21] = {
    use Type::*;
    [
        Bool,
        Int2,
        Int4,
        Int8,
        Numeric,
        Float4,
        Float8,
        Text,
        Varchar,
        Bpchar,
        Name,
        Bytea,
        Uuid,
        Date,
        Time,
        Timestamp,
        Timestamptz,
        Interval,
        Json,
        Jsonb,
        Enum(ENUM_OID),
    ]
};

pub fn choose_type(random: &mut StdRng) -> Type {
    let data_type = *SCALAR_TYPES.choose(random).unwrap();
    if random.random_ratio(1, 6) { data_type.get_array_type().unwrap() } else { data_type }
}

/// Returns a sample from the list `name` of `literals.txt`.
pub fn choose_sample(name: &str, random: &mut StdRng) -> String {
    let lines = include_str!("literals.txt").lines();
    let lists = lines.filter_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    let samples: Vec<_> = lists.flat_map(|list| list.split(" | ")).collect();
    samples.choose(random).expect(name).replace("<empty>", "")
}

pub fn generate_literal(data_type: Type, random: &mut StdRng) -> String {
    use Type::*;
    let is_random = random.random_bool(0.5);
    let list_name = match data_type {
        Bool => "bool",
        Int2 | Int4 | Int8 if random.random_ratio(1, 8) => "integer_edge",
        Int2 | Int4 | Int8 | Oid => "integer",
        Numeric | Float4 | Float8 if is_random => return generate_decimal(random),
        Numeric => "numeric",
        Float4 | Float8 => "float",
        Xid8 => return random.random_range(0..4).to_string(),
        Bytea => "bytea",
        Uuid => "uuid",
        Inet => "inet",
        PgSnapshot => {
            return format!("{}:5:{}", random.random_range(0..7), random.random_range(1..6));
        }
        PgLsn => {
            return format!("{:X}/{:X}", random.random_range(0..3), random.random_range(0..20));
        }
        Date if is_random => return generate_date(random),
        Date => "date",
        Time => "time",
        Timestamp | Timestamptz if random.random_ratio(1, 5) => "special_time",
        Timestamp | Timestamptz => {
            let (date, time) = (generate_literal(Date, random), choose_sample("time", random));
            let offset = if is_random { choose_sample("offset", random) } else { String::new() };
            return format!("{date} {time}{offset}");
        }
        Interval if is_random => return generate_interval(random),
        Interval => "interval",
        Json | Jsonb => "json",
        Jsonpath => "jsonpath",
        _ if let Some(subtype) = data_type.get_subtype() => return generate_range(subtype, random),
        Enum(_) => return (*ENUM_LABELS.choose(random).unwrap()).to_owned(),
        Array(_) if random.random_ratio(1, 5) => "array_text",
        Array(element) => {
            return generate_array(random, |random| generate_literal(element.get_type(), random));
        }
        _ => "text",
    };
    choose_sample(list_name, random)
}

pub fn generate_array(random: &mut StdRng, generate: impl Fn(&mut StdRng) -> String) -> String {
    let element_count = random.random_range(0..4);
    let generate_element = |_| match random.random_ratio(1, 10) {
        true => "NULL".to_owned(),
        false => format!("\"{}\"", generate(random).replace('\\', "\\\\").replace('"', "\\\"")),
    };
    format!("{{{}}}", (0..element_count).map(generate_element).collect::<Vec<_>>().join(","))
}

fn generate_range(subtype: Type, random: &mut StdRng) -> String {
    let [lower, upper] = [(); 2].map(|()| match random.random_ratio(1, 6) {
        true => String::new(),
        false => format!("\"{}\"", generate_literal(subtype, random)),
    });
    let brackets = *["[)", "[]", "()", "(]"].choose(random).unwrap();
    format!("{}{lower},{upper}{}", &brackets[..1], &brackets[1..])
}

fn generate_decimal(random: &mut StdRng) -> String {
    let max_length = *[3, 3, 6, 12, 45].choose(random).unwrap();
    let mut generate_digits = || -> String {
        let length = random.random_range(0..=max_length);
        (0..length).map(|_| *b"001234567899".choose(random).unwrap() as char).collect()
    };
    let (integer, fraction) = (generate_digits(), generate_digits());
    format!("{}0{integer}.{fraction}", if random.random_ratio(1, 4) { "-" } else { "" })
}

fn generate_date(random: &mut StdRng) -> String {
    let year = random.random_range(1980..2050);
    format!("{year}-{:02}-{:02}", random.random_range(1..=12), random.random_range(1..=31))
}

fn generate_interval(random: &mut StdRng) -> String {
    let mut generate_part = |unit| format!("{} {unit}", random.random_range(-400..400));
    let parts = ["months", "days", "hours", "seconds", "microseconds"].map(&mut generate_part);
    parts.into_iter().filter(|_| random.random_bool(0.6)).collect::<Vec<_>>().join(" ")
}
