//! The places in a query's text whose meaning depends on which columns its tables have.

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::{Position, QualifiedName};

use super::Binder;
use super::scope::{NamedColumn, Range, Scope, find_column};

#[derive(Debug)]
pub enum NameUse {
    /// A column name without a qualifier.
    Column(QualifiedColumn),
    /// `*`, `range.*` or `TABLE name`.
    Star(Vec<QualifiedColumn>),
    /// `end` is the last token of the right operand.
    NaturalJoin { end: Position, column_names: Vec<String> },
    /// A function in `FROM` that returns rows in one column. A new query would get their fields.
    UnexpandedCall { column_name: String, has_alias: bool },
}

#[derive(Debug)]
pub struct QualifiedColumn {
    /// `None` if no qualified name has the same meaning, as for a column that `FULL JOIN` merges.
    pub range_name: Option<String>,
    /// The relation that `range_name` names, unless that is an alias.
    pub relation_id: Option<Oid>,
    pub name: String,
    /// The name, with its qualifier if it has one, does not identify the column.
    pub is_ambiguous: bool,
    /// It belongs to the first `FROM` item of the outermost query.
    pub is_in_first_range: bool,
}

/// A use of a `FROM` item without an alias, as a qualifier, as a whole row or in `FOR UPDATE OF`.
#[derive(Debug)]
pub struct RelationReference {
    pub relation_id: Oid,
    /// The start of `[schema.]relation.column`, `[schema.]relation.*` or a name without a suffix.
    pub position: Position,
    /// Without its schema, the name would refer to another `FROM` item.
    pub is_shadowed: bool,
    /// It refers to the first `FROM` item of the outermost query.
    pub is_first_range: bool,
    pub kind: ReferenceKind,
    /// The name of the `FROM` item.
    pub range_name: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReferenceKind {
    /// Selects one column, or expands to a list of them.
    Columns,
    WholeRow,
    /// A whole row in an output whose implicit name is the name of the `FROM` item.
    WholeRowOutput {
        /// The last token of the output.
        end: Position,
    },
    LockTarget,
}

impl Binder<'_> {
    pub(super) fn record_relation_reference(&mut self, name: &QualifiedName, kind: ReferenceKind) {
        if self.findings.usage.names.is_none() {
            return;
        }
        let Some(range) = self.find_range(name) else { return };
        let Some(relation_id) = range.find_unaliased_relation() else { return };
        let innermost = self.find_range(&QualifiedName::new(&name.name));
        let is_shadowed = innermost.is_none_or(|innermost| !std::ptr::eq(innermost, range));
        let reference = RelationReference {
            relation_id,
            position: name.position,
            is_shadowed,
            is_first_range: self
                .find_first_range()
                .is_some_and(|first| first.source == range.source),
            kind,
            range_name: name.name.clone(),
        };
        self.findings.usage.relation_references.push(reference);
    }

    fn find_first_range(&self) -> Option<&Range> {
        self.scopes.iter().flat_map(Scope::get_ranges).next()
    }

    /// Records that the references from `start_index` on are in an output with the implicit `name`.
    pub(super) fn record_implicit_name(&mut self, name: &str, start_index: usize, end: Position) {
        for reference in self.findings.usage.relation_references.iter_mut().skip(start_index) {
            if reference.kind == ReferenceKind::WholeRow && reference.range_name == name {
                reference.kind = ReferenceKind::WholeRowOutput { end };
            }
        }
    }

    pub(super) fn record_name_use(
        &mut self,
        position: Position,
        describe: impl FnOnce(&Self) -> NameUse,
    ) {
        if let Some(mut names) = self.findings.usage.names.take() {
            names.insert(position.0, describe(self));
            self.findings.usage.names = Some(names);
        }
    }

    pub(super) fn qualify_column(&self, column: &NamedColumn) -> QualifiedColumn {
        let has_column = |range: &&Range| {
            range.columns.iter().any(|other| other.name == column.name && other.expr == column.expr)
        };
        let is_visible = |range: &&Range| {
            let found = self.find_range(&QualifiedName::new(&range.name));
            !range.name.is_empty() && found.is_some_and(|found| found.source == range.source)
        };
        let range = self
            .scopes
            .iter()
            .rev()
            .flat_map(Scope::get_ranges)
            .find(has_column)
            .filter(is_visible);
        QualifiedColumn {
            range_name: range.map(|range| range.name.clone()),
            relation_id: range.and_then(Range::find_unaliased_relation),
            name: column.name.clone(),
            is_in_first_range: self.find_first_range().as_ref().is_some_and(has_column),
            is_ambiguous: match range {
                Some(range) => find_column(range.columns.iter(), &column.name).is_err(),
                None => self.find_visible_column(&column.name).is_err(),
            },
        }
    }
}
