//! Traversals that see all of a tree: subqueries, common tables, and the functions in `FROM`.

use std::collections::HashMap;

use super::{Expr, ExprKind, FromItem, Grouping, Query, QueryBody, Select, SourceId};
use crate::routine::Callee;

enum Node<'a> {
    Query(&'a Query),
    Item(&'a FromItem),
    Expr(&'a Expr),
}

enum NodeMut<'a> {
    Query(&'a mut Query),
    Item(&'a mut FromItem),
    Expr(&'a mut Expr),
}

/// Defines the method `$walk`, which passes each node to a visitor before its children.
macro_rules! define_walk {
    (
        $walk:ident, $node:ident<$tree:lifetime, $visit:lifetime>,
        $iter:ident, $get_operands:ident, $get_query:ident $(, $mutable:tt)?
    ) => {
        impl Expr {
            fn $walk<$tree>(&$tree $($mutable)? self, visitor: &mut dyn FnMut($node<$visit>)) {
                visitor($node::Expr(self));
                self.$get_operands().into_iter().for_each(|operand| operand.$walk(visitor));
                self.$get_query().into_iter().for_each(|query| query.$walk(visitor));
            }
        }

        impl Query {
            fn $walk<$tree>(&$tree $($mutable)? self, visitor: &mut dyn FnMut($node<$visit>)) {
                visitor($node::Query(self));
                self.common_tables.$iter().for_each(|table| table.query.$walk(visitor));
                match &$($mutable)? self.body {
                    QueryBody::Select(select) => select.$walk(visitor),
                    QueryBody::Values(rows) => {
                        rows.$iter().flatten().for_each(|value| value.$walk(visitor));
                    }
                    QueryBody::SetOperation { operands, .. } => {
                        operands.$iter().for_each(|operand| operand.$walk(visitor));
                    }
                    QueryBody::RecursiveUnion { initial, recursive, .. } => {
                        initial.$walk(visitor);
                        recursive.$walk(visitor);
                    }
                }
            }
        }

        impl Select {
            fn $walk<$tree>(&$tree $($mutable)? self, visitor: &mut dyn FnMut($node<$visit>)) {
                let Self { outputs, from, filter, grouping, locks, limit, offset, .. } = self;
                from.$iter().for_each(|item| item.$walk(visitor));
                (grouping.$iter())
                    .flat_map(|Grouping { keys, having, .. }| keys.$iter().chain(having))
                    .chain(filter)
                    .chain(outputs)
                    .chain(locks.$iter().map(|lock| &$($mutable)? lock.rowid))
                    .chain(limit)
                    .chain(offset)
                    .for_each(|expr| expr.$walk(visitor));
            }
        }

        impl FromItem {
            fn $walk<$tree>(&$tree $($mutable)? self, visitor: &mut dyn FnMut($node<$visit>)) {
                visitor($node::Item(self));
                match self {
                    Self::Table { .. } | Self::CommonTable { .. } | Self::WorkingTable { .. } => {}
                    Self::Subquery { query, .. } => query.$walk(visitor),
                    Self::Function { arguments, .. } => {
                        arguments.$iter().for_each(|argument| argument.$walk(visitor));
                    }
                    Self::Join(join) => {
                        join.left.$walk(visitor);
                        join.right.$walk(visitor);
                        join.condition.$iter().for_each(|condition| condition.$walk(visitor));
                    }
                }
            }
        }
    };
}

define_walk!(walk, Node<'a, 'a>, iter, get_operands, get_query);
define_walk!(walk_mut, NodeMut<'a, '_>, iter_mut, get_operands_mut, get_query_mut, mut);

impl<'a> Node<'a> {
    fn as_expr(&self) -> Option<&'a Expr> {
        if let Self::Expr(expr) = self { Some(expr) } else { None }
    }

    fn get_callee(&self) -> Option<&'a Callee> {
        match self {
            Self::Item(FromItem::Function { callee, .. }) => Some(callee),
            _ => self.as_expr()?.get_callee(),
        }
    }
}

impl NodeMut<'_> {
    fn renumber_sources(self, new_ids: &HashMap<SourceId, SourceId>) {
        let renumber = |id: &mut SourceId| *id = *new_ids.get(id).unwrap_or(id);
        match self {
            Self::Query(Query { common_tables, body, .. }) => {
                common_tables.iter_mut().for_each(|table| renumber(&mut table.id));
                if let QueryBody::RecursiveUnion { table_id, .. } = body {
                    renumber(table_id);
                } else if let QueryBody::Select(select) = body {
                    select.locks.iter_mut().for_each(|lock| renumber(&mut lock.source));
                }
            }
            Self::Item(
                FromItem::CommonTable { id, common_table_id }
                | FromItem::WorkingTable { id, common_table_id },
            ) => {
                [id, common_table_id].into_iter().for_each(renumber);
            }
            Self::Item(
                FromItem::Table { id, .. }
                | FromItem::Subquery { id, .. }
                | FromItem::Function { id, .. },
            )
            | Self::Expr(Expr { kind: ExprKind::AnyRow { id, .. }, .. }) => renumber(id),
            Self::Expr(Expr { kind: ExprKind::Column(column), .. }) => renumber(&mut column.source),
            Self::Item(FromItem::Join(_)) | Self::Expr(_) => {}
        }
    }
}

impl Expr {
    /// Returns a copy that reads the source `new_id` in place of `old_id`.
    pub(crate) fn replace_source(&self, old_id: SourceId, new_id: SourceId) -> Self {
        let (mut copy, new_ids) = (self.clone(), HashMap::from([(old_id, new_id)]));
        copy.walk_mut(&mut |node| node.renumber_sources(&new_ids));
        copy
    }

    /// Calls `visitor` with every node, those of subqueries included.
    pub fn visit<'a>(&'a self, visitor: &mut dyn FnMut(&'a Expr)) {
        self.walk(&mut |node| node.as_expr().into_iter().for_each(&mut *visitor));
    }

    /// Returns whether `predicate` holds for any callee, those of subqueries included.
    pub fn has_callee(&self, predicate: &dyn Fn(&Callee) -> bool) -> bool {
        let mut is_found = false;
        self.walk(&mut |node| is_found |= node.get_callee().is_some_and(predicate));
        is_found
    }
}

impl Select {
    /// Calls `visitor` with every expression node.
    pub fn visit<'a>(&'a self, visitor: &mut dyn FnMut(&'a Expr)) {
        self.walk(&mut |node| node.as_expr().into_iter().for_each(&mut *visitor));
    }
}

impl FromItem {
    /// Calls `visitor` with every expression node.
    pub fn visit<'a>(&'a self, visitor: &mut dyn FnMut(&'a Expr)) {
        self.walk(&mut |node| node.as_expr().into_iter().for_each(&mut *visitor));
    }
}

impl Query {
    /// Calls `visitor` with every expression node.
    pub fn visit<'a>(&'a self, visitor: &mut dyn FnMut(&'a Expr)) {
        self.walk(&mut |node| node.as_expr().into_iter().for_each(&mut *visitor));
    }

    /// Returns whether `predicate` holds for the callee of any call or `FROM` item.
    pub fn has_callee(&self, predicate: &dyn Fn(&Callee) -> bool) -> bool {
        let mut is_found = false;
        self.walk(&mut |node| is_found |= node.get_callee().is_some_and(predicate));
        is_found
    }

    pub fn is_volatile(&self) -> bool {
        self.has_callee(&Callee::is_volatile)
    }

    /// Returns the sources that the query and its subqueries define, in the order of a traversal.
    fn list_defined_sources(&self) -> Vec<SourceId> {
        let mut ids = Vec::new();
        self.walk(&mut |node| match node {
            Node::Query(query) => ids.extend(query.common_tables.iter().map(|table| table.id)),
            Node::Item(item) => ids.extend(item.get_id()),
            Node::Expr(Expr { kind: ExprKind::AnyRow { id, .. }, .. }) => ids.push(*id),
            Node::Expr(_) => {}
        });
        ids
    }
}

impl PartialEq for Query {
    fn eq(&self, other: &Self) -> bool {
        let is_identical =
            |other: &Self| (&self.common_tables, &self.body) == (&other.common_tables, &other.body);
        if self.columns != other.columns {
            return false;
        }
        let (own_ids, other_ids) = (self.list_defined_sources(), other.list_defined_sources());
        if own_ids == other_ids || own_ids.len() != other_ids.len() {
            return own_ids == other_ids && is_identical(other);
        }
        let mut other = other.clone();
        let new_ids = other_ids.into_iter().zip(own_ids).collect();
        other.walk_mut(&mut |node| node.renumber_sources(&new_ids));
        is_identical(&other)
    }
}
