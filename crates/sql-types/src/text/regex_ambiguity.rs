//! Detects a match that its pattern could split among the groups in another way.
//!
//! PostgreSQL gives each group the longest text, and the engine follows the order of the pattern.
//! Both agree unless the pattern has an alternation or repeats more than one character. For such a
//! pattern, the match is repeated with every preference inverted, and must have the same groups.

use ::regex_syntax::hir::{Capture, Hir, HirKind, Look, Repetition};

/// Returns the pattern with inverted preferences, which must match up to the end of the text, or
/// `None` if the groups of `pattern` are always those of PostgreSQL.
pub(super) fn create_inverse_pattern(pattern: &Hir) -> Option<Hir> {
    (pattern.properties().explicit_captures_len() > 0 && has_compound_choice(pattern))
        .then(|| Hir::concat(vec![invert_preferences(pattern), Hir::look(Look::End)]))
}

fn has_compound_choice(pattern: &Hir) -> bool {
    match pattern.kind() {
        HirKind::Alternation(_) => true,
        HirKind::Repetition(Repetition { sub, .. }) => match sub.kind() {
            HirKind::Class(_) => false,
            HirKind::Literal(literal) => String::from_utf8_lossy(&literal.0).chars().count() > 1,
            _ => true,
        },
        kind => kind.subs().iter().any(has_compound_choice),
    }
}

fn invert_preferences(pattern: &Hir) -> Hir {
    match pattern.kind() {
        HirKind::Alternation(choices) => {
            Hir::alternation(choices.iter().rev().map(invert_preferences).collect())
        }
        HirKind::Concat(parts) => Hir::concat(parts.iter().map(invert_preferences).collect()),
        HirKind::Repetition(repetition) => Hir::repetition(Repetition {
            greedy: !repetition.greedy,
            ..repetition.with(invert_preferences(&repetition.sub))
        }),
        HirKind::Capture(Capture { index, sub, .. }) => Hir::capture(Capture {
            index: *index,
            name: None,
            sub: Box::new(invert_preferences(sub)),
        }),
        _ => pattern.clone(),
    }
}
