//! Finds the comment with which a migration tool, or a team's convention, divides a file into
//! statements that apply a change and statements that undo it. Both halves are valid SQL.

use celldb_sql_parser::lexer::{Lexer, TokenKind};
use regex_lite::Regex;

/// The tools' markers. Most tools ignore the rest of the line.
const DIRECTIVE: &str = concat!(
    r"(?i)^[^a-z]*(",
    // goose, sql-migrate, micrate, rambler, and dbmate with its imitations
    r"\+\s*[\w-]*\s*down\b|(goose|rambler)[^a-z]*down\b|migrat\w+\s*:\s*down\b|[\w-]+:down\b",
    // node-pg-migrate
    r"|down\s+migration",
    r"|(migrate[: ]*)?(downs?|undo)( notransaction| transaction:\w+)?[^a-z]*$",
    // MyBatis, dbdeploy, Play and tern
    r")|@undo\b|!downs\b|create above / drop below",
);
/// A title such as `Rollback script (drops the table)`. It may also be an ordinary comment.
const UNDO_HEADING: &str = concat!(
    r"(?i)^[^a-z]*((begin|start|of|migrate|migration|name|section|sql)[^a-z]+)*",
    r"(down|downgrade|undo|roll ?back|revert|reverse|backwards?)",
    r"( +(the|this|changes?|migration|script|section|sql|statements?|steps?))*",
    r"([^a-z]*$| *[(\[:,.–—]| +-)",
);
/// After the first, any comment that starts like the second divides the file.
const UP_HEADING: &str = r"(?i)^[^a-z]*up(grade| migration)?([^a-z]*$| *[(\[:,.–—]| +-)";
const DOWN_PREFIX: &str = r"(?i)^[^a-z]*down(grade)?\b";
/// A heading that is followed by a statement in the comment itself only documents it.
const COMMENTED_STATEMENT: &str = r"\b(ALTER|DELETE|DROP|UPDATE)\b|;\s*$";
/// Liquibase skips the statements after these on some databases.
const CONDITION: &str =
    r"(?i)^--\s*(ignoreLines\s*:|changeset\s.*\s(dbms|context|contextFilter|labels|ignore):)";
const DESTRUCTIVE_WORDS: &[&str] = &["delete", "drop", "rename", "revoke", "truncate"];

/// Fails if some statements of `text`, which must be valid SQL, are not meant to run with the others.
pub fn check_sections(text: &str) -> anyhow::Result<()> {
    let (directive, condition) = (Regex::new(DIRECTIVE)?, Regex::new(CONDITION)?);
    let (up_heading, down_prefix) = (Regex::new(UP_HEADING)?, Regex::new(DOWN_PREFIX)?);
    let (undo_heading, commented_statement) =
        (Regex::new(UNDO_HEADING)?, Regex::new(COMMENTED_STATEMENT)?);
    let tokens = Vec::from_iter(Lexer::new(text).flatten().filter(|token| token.start < token.end));
    let last_destructive_index = tokens.iter().rposition(
        |token| matches!(&token.kind, TokenKind::Word(word) if DESTRUCTIVE_WORDS.contains(&&**word)),
    );
    let (mut comment_start, mut has_up_heading) = (0, false);
    // A comment after the last token starts no section.
    for (index, token) in tokens.iter().enumerate() {
        let is_between_statements =
            index > 0 && tokens[index - 1].kind == TokenKind::Punctuation(";");
        let may_undo = has_up_heading || last_destructive_index >= Some(index);
        let lines = text[comment_start..token.start].split(['\n', '\r']).map(str::trim);
        for line in lines.filter(|line| !line.is_empty()) {
            let words = line.split_whitespace().collect::<Vec<_>>().join(" ");
            let is_heading =
                may_undo && undo_heading.is_match(&words) && !commented_statement.is_match(&words)
                    || has_up_heading && down_prefix.is_match(&words);
            anyhow::ensure!(
                !(directive.is_match(&words) || is_between_statements && is_heading),
                "the line {line:?} starts the statements that undo it; remove that section, or \
                 name the file with --ignore-comments if they are meant to run"
            );
            anyhow::ensure!(
                !condition.is_match(&words),
                "the line {line:?} makes statements conditional, and all of them would run; --ignore-comments accepts that"
            );
            has_up_heading |= up_heading.is_match(&words);
        }
        comment_start = token.end;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_markers_of_tools_and_conventions() {
        for marker in [
            "-- +goose Down",
            "--+goose down -- restores only the schema",
            "-- +migrate Down notransaction",
            "-- +micrate Down",
            "-- rambler down",
            "-- migrate:down transaction:false",
            "-- migrate:down (see the ticket)",
            "-- Down Migration (restores only the schema)",
            "---- down   migration for version 2",
            "--\u{a0}Down\u{a0}Migration",
            "-- //@UNDO SQL to undo the change goes here",
            "--//@UNDO",
            "-- --- !Downs of the accounts",
            "---- create above / drop below ---- by tern",
            "-- Down",
            "-- DOWN: removes the table",
            "-- downgrade --",
            "/* Down */",
            "/*\n * Rollback script\n */",
            "-- ===== REVERT (manual) =====",
            "-- name: down",
            "-- Migration Down",
            "--changeset ada:2 context:test",
            "--ignoreLines:start",
        ] {
            for separator in ["\n", "\r", " "] {
                let text = format!("CREATE TABLE t ();{separator}{marker}\rDROP TABLE t;");
                assert!(check_sections(&text).is_err(), "{text:?}");
            }
        }
        assert!(check_sections("-- Up\nSELECT 1;\n-- Down again\nSELECT 2").is_err());
        assert!(check_sections("-- migrate:down\nSELECT 1;\n-- migrate:up\nSELECT 2").is_err());
    }

    #[test]
    fn accepts_ordinary_comments() {
        for text in [
            "SELECT 1;\n-- Round down\nDROP TABLE t",
            "SELECT 1;\n-- Down payments have their own table now\nDROP TABLE t",
            "SELECT 1;\n-- Migrate down payments\nDROP TABLE t",
            "SELECT 1;\n-- Revert the index of version 5\nDROP INDEX i",
            "SELECT 1;\n-- Rollback: ALTER TABLE t ADD c int\nALTER TABLE t DROP c",
            "SELECT 1;\n--rollback drop table t;\n--changeset ada:2\nDROP TABLE u",
            "-- Rollback: restore the backup\nDROP TABLE t",
            "SELECT 1;\n-- Down migration: none",
            "SELECT 1;\n-- migrate:down\n-- DROP TABLE t;",
            "SELECT $$\n-- Down\n$$; DROP TABLE t",
        ] {
            check_sections(text).unwrap();
        }
    }
}
