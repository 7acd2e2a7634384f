//! Syntax trees and errors of the parser, compared with the grammar of PostgreSQL.

use celldb_sql_parser::ast::{ExprKind, Literal, SessionStatement, Statement};
use celldb_sql_parser::{
    MAX_NESTING_DEPTH, MAX_TOKEN_COUNT, parse_expression, parse_query, parse_statements,
    parse_type_name, quote_identifier,
};

/// Returns the SQLSTATE, the position and the message of the error for `text`.
fn get_error(text: &str) -> (String, u32, String) {
    let error = parse_statements(text).expect_err(text);
    (error.state.to_string(), error.position.expect(text), error.message.clone())
}

#[test]
fn applies_operator_precedence() {
    for (text, expected) in [
        ("1 + 2 * 3 - 4", "(1 + (2 * 3)) - 4"),
        ("2 ^ 3 ^ 2", "(2 ^ 3) ^ 2"),
        ("-a ^ 2", "(-a) ^ 2"),
        ("-a::int", "-(a::int)"),
        ("'n' || 1 + 2", "'n' || (1 + 2)"),
        ("a ->> 'k' = b", "(a ->> 'k') = b"),
        ("NOT a = b IS NULL", "NOT ((a = b) IS NULL)"),
        ("a OR b AND NOT c", "a OR (b AND (NOT c))"),
        ("a BETWEEN 1 AND 2 AND c", "(a BETWEEN 1 AND 2) AND c"),
        ("a = b LIKE c || d", "a = (b LIKE (c || d))"),
        ("a + b AT TIME ZONE 'UTC'", "a + (b AT TIME ZONE 'UTC')"),
        ("a IS NOT DISTINCT FROM b + 1", "a IS NOT DISTINCT FROM (b + 1)"),
        ("a=-1", "a = (-1)"),
        ("a OPERATOR(pg_catalog.+) b * c", "a + (b * c)"),
    ] {
        assert_eq!(parse_expression(text), parse_expression(expected), "{text}");
    }
}

#[test]
fn rewrites_special_syntax() {
    for (text, expected) in [
        ("a != b", "a <> b"),
        ("a NOT ILIKE b ESCAPE c", "a !~~* pg_catalog.like_escape(b, c)"),
        ("a NOT IN (SELECT 1)", "NOT a = ANY (SELECT 1)"),
        ("EXTRACT(YEAR FROM a)", "pg_catalog.extract('year', a)"),
        ("POSITION(a IN b)", "pg_catalog.position(b, a)"),
        ("SUBSTRING(a FOR 2)", "pg_catalog.substring(a, 1, 2)"),
        ("TRIM(LEADING 'x' FROM a)", "pg_catalog.ltrim(a, 'x')"),
        ("INTERVAL '3' DAY", "'3 day'::interval"),
        ("TIMESTAMP(3) WITH TIME ZONE 'x'", "CAST('x' AS pg_catalog.timestamptz(3))"),
    ] {
        assert_eq!(parse_expression(text), parse_expression(expected), "{text}");
    }
    assert_eq!(parse_type_name("char"), parse_type_name("pg_catalog.bpchar(1)"));
    assert_eq!(parse_type_name("float(24) ARRAY"), parse_type_name("pg_catalog.float4[]"));
}

#[test]
fn groups_queries() {
    for (text, expected) in [
        (
            "SELECT 1 UNION SELECT 2 INTERSECT SELECT 3",
            "SELECT 1 UNION (SELECT 2 INTERSECT SELECT 3)",
        ),
        ("SELECT 1 EXCEPT SELECT 2 UNION SELECT 3", "(SELECT 1 EXCEPT SELECT 2) UNION SELECT 3"),
        ("(SELECT 1 LIMIT 1) ORDER BY 1", "SELECT 1 ORDER BY 1 LIMIT 1"),
        ("SELECT ((SELECT 1) + 2)", "SELECT (SELECT 1) + 2"),
        ("SELECT (((SELECT 1)) UNION SELECT 2)", "SELECT (SELECT 1 UNION SELECT 2)"),
        ("SELECT * FROM ((SELECT 1) a CROSS JOIN b)", "SELECT * FROM (SELECT 1) a CROSS JOIN b"),
        ("SELECT * FROM a JOIN b JOIN c ON x ON y", "SELECT * FROM a JOIN (b JOIN c ON x) ON y"),
        ("TABLE a OFFSET 1 ROW FETCH FIRST ROW ONLY", "SELECT * FROM a LIMIT 1 OFFSET 1"),
    ] {
        assert_eq!(parse_query(text).expect(text), parse_query(expected).expect(expected));
    }
}

#[test]
fn decodes_literals() {
    let string = |text: &str| Literal::String(text.to_owned());
    for (text, expected) in [
        (r"'it''s \n'", string(r"it's \n")),
        (r"E'a\tb\x41\101\u00e9\uD83D\uDE00\é\''", string("a\tbAAé😀é'")),
        ("'a' -- comment\n'b'", string("ab")),
        ("$tag$a'$$b$tag$", string("a'$$b")),
        ("/* a /* nested */ comment */ 007", Literal::Integer(7)),
        ("-9223372036854775808", Literal::Integer(i64::MIN)),
        ("9223372036854775808", Literal::Numeric("9223372036854775808".to_owned())),
        ("- -.5e-3", Literal::Numeric(".5e-3".to_owned())),
    ] {
        assert_eq!(parse_expression(text).expect(text).kind, ExprKind::Literal(expected));
    }
}

#[test]
fn folds_and_truncates_identifiers() {
    let get_name = |text: &str| match parse_expression(text).expect(text).kind {
        ExprKind::Column { table: None, name } => name,
        other => panic!("{text} is {other:?}"),
    };
    assert_eq!(get_name("OrderÉ$1"), "orderÉ$1");
    assert_eq!(get_name(r#""Order ""Id""""#), r#"Order "Id""#);
    assert_eq!(get_name(&"é".repeat(40)), "é".repeat(31));
    assert_eq!(
        ["index", "user", "Id", "a\"b"].map(quote_identifier),
        ["index", "\"user\"", "\"Id\"", "\"a\"\"b\""]
    );
}

#[test]
fn splits_statements() {
    let statements =
        parse_statements("; SET a.b = 'x', on, -1 ;; /* c */ SELECT ';' -- d").unwrap();
    let texts: Vec<_> = statements.iter().map(|parsed| parsed.text).collect();
    assert_eq!(texts, ["SET a.b = 'x', on, -1", "SELECT ';'"]);
    let values = ["x", "on", "-1"].map(str::to_owned).to_vec();
    let expected = SessionStatement::Set { name: "a.b".to_owned(), values, is_local: false };
    assert_eq!(statements[0].statement, Statement::Session(expected));
}

#[test]
fn reports_syntax_errors_with_character_positions() {
    for (text, position, message) in [
        ("PRAGMA x", 1, r#"syntax error at or near "PRAGMA""#),
        ("SELECT 'é' FROM", 16, "syntax error at end of input"),
        ("SELECT 1 < 2 < 3", 14, r#"syntax error at or near "<""#),
        ("SELECT 1 year", 10, r#"syntax error at or near "year""#),
        ("CREATE TABLE user (a int)", 14, r#"syntax error at or near "user""#),
        ("SELECT 1 LIMIT 1, 2", 17, r#"syntax error at or near ",""#),
        ("SELECT 'é', 'a", 13, r#"unterminated quoted string at or near "'a""#),
        ("SELECT 1a", 8, r#"trailing junk after numeric literal at or near "1a""#),
    ] {
        assert_eq!(get_error(text), ("42601".to_owned(), position, message.to_owned()));
    }
}

#[test]
fn names_unsupported_features() {
    for (text, feature) in [
        ("CREATE OR REPLACE RULE r", "CREATE RULE"),
        ("CREATE EVENT TRIGGER e", "CREATE EVENT"),
        ("CREATE INDEX ON t USING spgist (a)", "index method \"spgist\""),
        ("SELECT a FROM t TABLESAMPLE system (1)", "TABLESAMPLE"),
        ("SELECT a COLLATE \"en_US\"", "collation \"en_US\""),
        ("PREPARE TRANSACTION 'a'", "two-phase commit"),
        ("COPY t FROM 'file'", "COPY with a server-side file or program"),
        ("CHECKPOINT", "CHECKPOINT"),
        ("CREATE TABLE t (a int UNIQUE USING INDEX TABLESPACE s)", "TABLESPACE"),
        ("CREATE TABLE t (a int, UNIQUE (a) USING INDEX TABLESPACE s)", "TABLESPACE"),
        ("ALTER TABLE ALL IN TABLESPACE a SET TABLESPACE b", "TABLESPACE"),
        ("SET XML OPTION DOCUMENT", "SET XML OPTION"),
        ("SELECT COLLATION FOR (a)", "COLLATION FOR"),
    ] {
        let (state, _, message) = get_error(text);
        assert_eq!((state.as_str(), message), ("0A000", format!("{feature} is not supported")));
    }
}

#[test]
fn limits_nesting_depth() {
    let nest = |prefix: &str, suffix: &str, count: usize| {
        format!("SELECT {}1{}", prefix.repeat(count), suffix.repeat(count))
    };
    for (prefix, suffix) in [
        ("(", ")"),
        ("NOT ", ""),
        ("f(", ")"),
        ("(SELECT ", ")"),
        ("CASE WHEN a THEN ", " END"),
        ("* FROM (SELECT ", ") a"),
        ("", " + 1"),
        ("", "::int"),
        ("", " UNION SELECT 1"),
    ] {
        parse_statements(&nest(prefix, suffix, MAX_NESTING_DEPTH / 2 - 2)).expect(prefix);
        assert_eq!(get_error(&nest(prefix, suffix, 100_000)).0, "54001", "{prefix}{suffix}");
    }
    // Chains inside parentheses add up, because each one is the leftmost operand of the next.
    assert_eq!(get_error(&nest("(", &format!("{})", " + 1".repeat(100)), 5)).0, "54001");
    parse_statements(&nest("", " OR a AND b IN (1, 2)", 10_000)).unwrap();
}

#[test]
fn limits_token_count() {
    assert_eq!(parse_statements(&";".repeat(MAX_TOKEN_COUNT)), Ok(Vec::new()));
    assert_eq!(get_error(&";".repeat(MAX_TOKEN_COUNT + 1)).0, "54001");
}
