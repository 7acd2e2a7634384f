//! Replacement of column references, for the rewrites that move a `FROM` item.

use celldb_sql_parser::ast::JoinKind;

use super::{Expr, ExprKind, Field, FromItem, Join, Query, QueryBody, Select, SourceId};

/// Receives each column reference and may replace it. The replacement is not searched.
type ColumnVisitor<'a> = dyn FnMut(&mut Expr) + 'a;

impl Expr {
    pub fn replace_columns(&mut self, visitor: &mut ColumnVisitor) {
        if self.as_column().is_some() {
            return visitor(self);
        }
        if let Some(query) = self.get_query_mut() {
            query.replace_columns(visitor);
        }
        self.get_operands_mut().into_iter().for_each(|operand| operand.replace_columns(visitor));
    }
}

impl Query {
    pub fn replace_columns(&mut self, visitor: &mut ColumnVisitor) {
        self.common_tables.iter_mut().for_each(|table| table.query.replace_columns(visitor));
        match &mut self.body {
            QueryBody::Select(select) => select.replace_columns(visitor),
            QueryBody::Values(rows) => {
                rows.iter_mut().flatten().for_each(|expr| expr.replace_columns(visitor))
            }
            QueryBody::SetOperation { operands, .. } => {
                operands.iter_mut().for_each(|operand| operand.replace_columns(visitor))
            }
        }
    }
}

impl Select {
    pub fn replace_columns(&mut self, visitor: &mut ColumnVisitor) {
        self.from.iter_mut().for_each(|item| item.replace_columns(visitor));
        self.get_projection_mut().for_each(|expr| expr.replace_columns(visitor));
        let grouping = self.grouping.iter_mut();
        grouping
            .flat_map(|grouping| grouping.keys.iter_mut().chain(&mut grouping.having))
            .chain(&mut self.filter)
            .chain(&mut self.limit)
            .chain(&mut self.offset)
            .for_each(|expr| expr.replace_columns(visitor));
    }

    /// Returns the outermost `FROM` item that satisfies `predicate`.
    pub fn find_item_mut(
        &mut self,
        predicate: impl Fn(&FromItem) -> bool,
    ) -> Option<&mut FromItem> {
        let mut pending: Vec<_> = self.from.iter_mut().collect();
        while let Some(item) = pending.pop() {
            if predicate(item) {
                return Some(item);
            }
            if let FromItem::Join(join) = item {
                pending.extend([&mut join.left, &mut join.right]);
            }
        }
        None
    }
}

impl FromItem {
    pub fn from_join(kind: JoinKind, left: Self, right: Self, condition: Option<Expr>) -> Self {
        Self::Join(Box::new(Join { kind, left, right, condition }))
    }

    fn replace_columns(&mut self, visitor: &mut ColumnVisitor) {
        match self {
            Self::Table { .. } | Self::CommonTable { .. } | Self::Computed { .. } => {}
            Self::Subquery { query, .. } => query.replace_columns(visitor),
            Self::Function { call, .. } => call.arguments.replace_columns(visitor),
            Self::Join(join) => {
                join.left.replace_columns(visitor);
                join.right.replace_columns(visitor);
                join.condition.iter_mut().for_each(|condition| condition.replace_columns(visitor));
            }
        }
    }
}

/// Rewrites `condition` on the outputs of `select`, the item `id`, as one on the rows of its `FROM`.
/// Returns `None` if a row that fails it could still affect an output row that meets it.
pub(crate) fn push_down(condition: &Expr, id: SourceId, select: &Select) -> Option<Expr> {
    let separates_rows = |output: &Expr| {
        let mixes_values = |node: &Expr| match &node.kind {
            ExprKind::Aggregate(aggregate) => aggregate
                .window
                .as_ref()
                .is_some_and(|window| !window.partition_by.contains(output)),
            _ => false,
        };
        output.skip_relabeling().as_column().is_some()
            && select.grouping.as_ref().is_none_or(|grouping| grouping.keys.contains(output))
            && !select.get_projection().any(|expr| expr.contains(&mixes_values))
    };
    let (mut condition, mut is_valid) =
        (condition.clone(), select.limit.is_none() && select.offset.is_none());
    condition.replace_columns(&mut |node| {
        if let Some(column) = node.as_column().filter(|column| column.source == id) {
            match column.field {
                Field::Output(index) if select.outputs.get(index).is_some_and(separates_rows) => {
                    *node = select.outputs[index].clone()
                }
                _ => is_valid = false,
            }
        }
    });
    is_valid.then_some(condition)
}
