//! Finds the text that replaces each `USING` of a query with `ON`, which can name an operator.

use std::collections::BTreeMap;

use celldb_sql_catalog::Catalog;
use celldb_sql_parser::ast::{
    Expr, ExprKind, Join, JoinCondition, JoinKind, Position, QualifiedName,
};
use celldb_sql_types::quote_identifier;

use super::Binder;
use super::naming::find_name_source;
use super::scope::{NamedColumn, Range};
use crate::tree::SourceId;

#[derive(Debug, Default)]
pub struct UsingJoins {
    /// A join compares a pair of `citext` columns.
    pub has_citext: bool,
    /// A join or a reference has no equivalent text.
    pub is_incomplete: bool,
    /// The comparisons of each join by their column names, by the position of `USING`.
    pub conditions: BTreeMap<u32, BTreeMap<String, String>>,
    /// The text for each reference to a merged column, by its position.
    pub references: BTreeMap<u32, String>,
    /// The quoted name of each output that a reference names, by the position of its last token.
    pub aliases: BTreeMap<u32, String>,
    merged_columns: Vec<(NamedColumn, ColumnText)>,
}

#[derive(Clone, Debug)]
struct ColumnText {
    text: String,
    /// The `FROM` items that `text` names.
    ranges: Vec<(String, SourceId)>,
}

fn is_same_column(left: &NamedColumn, right: &NamedColumn) -> bool {
    left.name == right.name && left.expr == right.expr
}

impl UsingJoins {
    /// Records that `join`, whose inputs have `ranges`, has replaced `left` and `right` with `merged`.
    pub(super) fn record_pair(
        &mut self,
        join: &Join,
        [left, right, merged]: [&NamedColumn; 3],
        ranges: &[&Range],
        catalog: &Catalog,
    ) {
        self.has_citext |= left.expr.data_type.is_citext() && right.expr.data_type.is_citext();
        let (JoinCondition::Using(_, position), [Some(left_text), Some(right_text)]) =
            (&join.condition, [left, right].map(|column| self.format_column(column, ranges)))
        else {
            self.is_incomplete = true;
            return;
        };
        let comparison = format!("{} = {}", left_text.text, right_text.text);
        self.conditions.entry(position.0).or_default().insert(merged.name.clone(), comparison);
        let (mut column, own_type) = match join.kind {
            JoinKind::Full => {
                let text = format!("COALESCE({}, {})", left_text.text, right_text.text);
                let ranges = [left_text.ranges, right_text.ranges].concat();
                (ColumnText { text, ranges }, merged.expr.data_type)
            }
            JoinKind::Right => (right_text, right.expr.data_type),
            _ if merged.expr == right.expr => (right_text, right.expr.data_type),
            _ => (left_text, left.expr.data_type),
        };
        if own_type != merged.expr.data_type {
            let type_name = catalog.format_type(merged.expr.data_type, merged.expr.type_modifier);
            column.text = format!("CAST({} AS {type_name})", column.text);
        }
        self.merged_columns.push((merged.clone(), column));
    }

    fn find_merged_column(&self, column: &NamedColumn) -> Option<&ColumnText> {
        let mut columns = self.merged_columns.iter();
        columns.rfind(|(merged, _)| is_same_column(merged, column)).map(|(_, text)| text)
    }

    fn format_column(&self, column: &NamedColumn, ranges: &[&Range]) -> Option<ColumnText> {
        self.find_merged_column(column).cloned().or_else(|| {
            let has_column =
                |range: &&&Range| range.columns.iter().any(|own| is_same_column(own, column));
            let Range { name, source, .. } = ranges.iter().find(has_column)?;
            let text = format!("{}.{}", quote_identifier(name), quote_identifier(&column.name));
            (!name.is_empty()).then(|| ColumnText { text, ranges: vec![(name.clone(), *source)] })
        })
    }

    /// Keeps the implicit name of `output`, whose last token is at `end`, if a reference supplies it.
    pub(super) fn record_output(&mut self, output: &Expr, end: Position) {
        let source = find_name_source(output);
        if let ExprKind::Column { name, .. } = &source.kind
            && self.references.contains_key(&source.position.0)
        {
            self.aliases.insert(end.0, quote_identifier(name).to_string());
        }
    }

    /// Follows the expansion of an unqualified `*`, which `ON` would give further columns.
    pub(super) fn record_star(&mut self, columns: &[NamedColumn]) {
        self.is_incomplete |=
            columns.iter().any(|column| self.find_merged_column(column).is_some());
    }
}

impl Binder<'_> {
    /// Follows the binding of the unqualified name at `position`.
    pub(super) fn record_merged_reference(&mut self, column: &NamedColumn, position: Position) {
        let uses = self.findings.usage.citext_uses.as_ref();
        let Some(merged) = uses.and_then(|uses| uses.joins.find_merged_column(column)).cloned()
        else {
            return;
        };
        let is_visible = merged.ranges.iter().all(|(name, source)| {
            self.find_range(&QualifiedName::new(name)).is_some_and(|range| range.source == *source)
        });
        if let Some(uses) = &mut self.findings.usage.citext_uses {
            uses.joins.is_incomplete |= !is_visible;
            uses.joins.references.insert(position.0, merged.text);
        }
    }
}
