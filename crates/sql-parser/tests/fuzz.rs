//! Seeded mutation fuzzing: every input gives a tree or a positioned client error, never a panic.

use celldb_sql_parser::lexer::Lexer;
use celldb_sql_parser::parse_statements;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// One valid statement per line, which together use most of the grammar.
const STATEMENTS: &str = include_str!("statements.sql");
const ITERATION_COUNT: usize = 100_000;

/// Mutates each statement's pieces with pieces of all statements, and checks the result.
fn fuzz(seed: u64, split: fn(&str) -> Vec<&str>, separator: &str) {
    let mut random = StdRng::seed_from_u64(seed);
    let statements: Vec<_> = STATEMENTS.lines().map(split).collect();
    let all_pieces = statements.concat();
    for _ in 0..ITERATION_COUNT {
        let mut pieces = statements.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..=pieces.len());
            let removed_count = *[0, 1, 1, 3, pieces.len()].choose(&mut random).unwrap();
            let inserted_count = random.random_range(0..3);
            let insertion = all_pieces.choose_multiple(&mut random, inserted_count).copied();
            pieces.splice(start..pieces.len().min(start + removed_count), insertion);
        }
        check_result(&pieces.join(separator));
    }
}

fn check_result(text: &str) {
    match parse_statements(text) {
        // The text of a statement, which plan caches use as a key, parses to the same tree.
        Ok(statements) => statements.into_iter().for_each(|parsed| {
            assert_eq!(parse_statements(parsed.text), Ok(vec![parsed]), "{text}");
        }),
        Err(error) => {
            let class = &error.state.as_str()[..2];
            assert!(["42", "0A", "22"].contains(&class), "{text}: {error}");
            let positions = 1..=text.chars().count() as u32 + 1;
            assert!(
                error.position.is_some_and(|index| positions.contains(&index)),
                "{text}: {error}"
            );
        }
    }
}

#[test]
fn parses_the_unmodified_statements() {
    for statement in STATEMENTS.lines() {
        assert_eq!(parse_statements(statement).expect(statement).len(), 1);
    }
}

#[test]
fn handles_mutated_tokens() {
    fuzz(
        1,
        |text| Lexer::new(text).flatten().map(|token| &text[token.start..token.end]).collect(),
        " ",
    );
}

#[test]
fn handles_mutated_characters() {
    fuzz(2, |text| text.split_inclusive(|_| true).collect(), "");
}
