//! Records what a statement uses its columns for, and carries those uses across equality conditions.
//!
//! With `entries.id = n`, a sort by `n` is a sort by `entries.id`.

use std::collections::BTreeSet;

use celldb_sql_types::Type;

use crate::catalog::{Column, ColumnDefault, IndexKey, IndexKeyValue, Table};
use crate::tree::{ColumnRef, Expr, ExprKind, Field, SourceId};

/// What a value may be used for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Usage {
    /// It is matched for equality, counted, or stored.
    Neutral,
    /// It is a key of `GROUP BY`.
    Grouped,
    /// It is an argument of a `sum` or `avg` that is not sorted.
    Summed,
    /// It is returned from at most one row.
    Selected,
    Returned,
    /// A condition may compare it with a bound.
    Tested,
    Sorted,
    /// It is a rowid, whose row is locked.
    Locking,
}

const ORDERING_USAGES: [Usage; 3] = [Usage::Returned, Usage::Tested, Usage::Sorted];

/// Each with a column id for a table, and with an index for a subquery.
pub(super) type ColumnUses = BTreeSet<(SourceId, Usage, i32)>;

/// Returns the number of `column` in [`ColumnUses`].
pub(super) fn get_column_number(column: ColumnRef) -> Option<i32> {
    match column.field {
        Field::Table { id, .. } => Some(id.into()),
        Field::Output(index) => Some(index as i32),
        Field::Rowid | Field::HasConflict => None,
    }
}

/// Returns the ids of the unique, serial and timestamp columns, whose values tend to belong to one row each.
pub(super) fn list_identifying_columns(table: &Table) -> Vec<i32> {
    let is_unique = |column: &Column| {
        table.indexes.iter().any(|index| match index.keys[..] {
            [IndexKey { value: IndexKeyValue::Column(id), .. }] => {
                index.is_unique && id == column.id
            }
            _ => false,
        })
    };
    let is_serial = |column: &Column| match &column.default {
        Some(ColumnDefault::Identity { .. }) => true,
        Some(ColumnDefault::Expression(default)) => default.text.to_lowercase().contains("nextval"),
        _ => false,
    };
    let is_identifying = |column: &&Column| {
        matches!(column.data_type, Type::Timestamp | Type::Timestamptz)
            || is_unique(column)
            || is_serial(column)
    };
    table.columns.iter().filter(is_identifying).map(|column| column.id.into()).collect()
}

#[derive(Default)]
pub(super) struct Equalities {
    /// Each pair occurs in both orders.
    pairs: Vec<(ColumnRef, ColumnRef)>,
    /// The items whose rows the statement lists. To match their columns is like matching constants.
    pub keyed_ids: BTreeSet<SourceId>,
    /// The unique, serial and time columns, which take the uses of those items too.
    pub identifying_columns: BTreeSet<(SourceId, i32)>,
}

impl Equalities {
    /// Adds the columns that `test` matches with each other. It must be independent of their order.
    pub fn add_test(&mut self, test: &Expr) {
        use ExprKind::{Compare, InList, IsDistinct};
        if !matches!(test.kind, Compare { .. } | IsDistinct { .. } | InList { .. }) {
            return;
        }
        let operands = test.get_operands().into_iter();
        let mut columns = operands.map(|operand| operand.skip_relabeling().as_column());
        let Some(Some(left)) = columns.next() else { return };
        self.pairs.extend(columns.flatten().flat_map(|right| [(left, right), (right, left)]));
    }

    pub fn remove_source(&mut self, source: SourceId) {
        self.pairs.retain(|(left, right)| left.source != source && right.source != source);
        self.keyed_ids.remove(&source);
        self.identifying_columns.retain(|(other, _)| *other != source);
    }

    /// Returns the uses that follow from `uses` through one equality, and are not among them.
    pub fn find_implied_uses(&self, uses: &ColumnUses) -> ColumnUses {
        let mut implied_uses = self.select_uses(|peer, usage| match peer.field {
            Field::Table { id, .. } => uses.contains(&(peer.source, usage, id.into())),
            // Any other output of a subquery or a function may be computed from this one.
            _ => {
                let outputs = (peer.source, usage, i32::MIN)..=(peer.source, usage, i32::MAX);
                uses.range(outputs).next().is_some()
            }
        });
        implied_uses.retain(|implied_use| !uses.contains(implied_use));
        implied_uses
    }

    /// Returns all that [`find_implied_uses`](Self::find_implied_uses) could return.
    pub fn list_possible_uses(&self) -> ColumnUses {
        self.select_uses(|_, _| true)
    }

    fn select_uses(&self, has_usage: impl Fn(ColumnRef, Usage) -> bool) -> ColumnUses {
        let mut uses = ColumnUses::new();
        for &(column, peer) in &self.pairs {
            let Some(number) = get_column_number(column) else { continue };
            if !self.keyed_ids.contains(&peer.source)
                || self.identifying_columns.contains(&(column.source, number))
            {
                let usages = ORDERING_USAGES.into_iter().filter(|&usage| has_usage(peer, usage));
                uses.extend(usages.map(|usage| (column.source, usage, number)));
            }
        }
        uses
    }
}
