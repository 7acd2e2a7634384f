//! Lowering of aggregate calls and windows.

use celldb_sql_parser::ast::{FrameExclusion, FrameUnit};
use celldb_sql_types::{SqlResult, Type};

use super::Writer;
use super::from::has_right_join;
use super::query::Role;
use crate::routine::{Callee, internal, subplan};
use crate::tree::{
    Aggregate, AggregateFunction, Expr, ExprKind, Field, Frame, FrameBound, FromItem, Query,
    Select, SourceId, Window,
};

fn is_unordered_row_number(expr: &Expr) -> bool {
    matches!(&expr.kind, ExprKind::Aggregate(call) if call.function.get_name() == "row_number"
        && call.window.as_ref().is_some_and(|window| window.partition_by.is_empty() && window.order_by.is_empty()))
}

fn replace_window_calls(expr: &mut Expr, replacement: &Expr) {
    if expr.is_window_call() {
        return expr.clone_from(replacement);
    }
    expr.get_operands_mut()
        .into_iter()
        .for_each(|operand| replace_window_calls(operand, replacement));
}

impl Writer<'_> {
    /// SQLite's window reads the next row before it returns one, and PostgreSQL's `row_number() OVER ()`
    /// does not. If a volatile call could notice that, returns `select` with the column of a new
    /// source in place of each window call, and the id of that source.
    pub(super) fn stream_row_numbers(
        &mut self,
        select: &Select,
        role: Role,
    ) -> Option<(Select, SourceId)> {
        let has_node = |predicate: fn(&Expr) -> bool| {
            select.outputs.iter().any(|output| output.contains(&predicate))
        };
        // The count would continue when a subquery in an expression starts again.
        if self.subquery_depth > self.set_operand_depth
            || select.grouping.is_some()
            || !select.order_by.is_empty()
            || select.from.is_empty()
            || !has_node(is_unordered_row_number)
            || has_node(|node| node.is_window_call() && !is_unordered_row_number(node))
            || select.from.iter().any(has_right_join)
        {
            return None;
        }
        let input = Query::from_select(Select { outputs: Vec::new(), ..select.clone() });
        let is_recursive = input.get_leaves().any(|item| {
            matches!(item, FromItem::CommonTable { common_table_id, .. } if self.open_common_tables.contains(common_table_id))
        });
        let is_order_sensitive = input.has_callee(&|callee: &Callee| {
            callee.is_volatile_user_function()
                || [subplan::ROWS.name, internal::STORED_ROWS.name].contains(&callee.get_name())
        }) || self.reads_volatile_table(&input);
        // Otherwise SQLite could flatten the query, or move an outer condition into it.
        let is_isolated =
            (role == Role::Result && self.subquery_depth == 0) || input.has_volatile_expression();
        // Without a window, SQLite drops the `ORDER BY` of a subquery that is an operand of a join.
        if is_recursive || !is_order_sensitive || !is_isolated || self.has_sort(&input) {
            return None;
        }
        let (id, mut numbered) = (self.allocate_source_id(), select.clone());
        let row_number = Expr::from_column(id, Field::Output(0), Type::Int8, false);
        numbered.outputs.iter_mut().for_each(|output| replace_window_calls(output, &row_number));
        Some((numbered, id))
    }

    /// Returns whether `query`, or a query or common table that it reads, has `ORDER BY`.
    pub(super) fn has_sort(&self, query: &Query) -> bool {
        query.list_queries().into_iter().any(|block| {
            block.as_select().is_some_and(|select| !select.order_by.is_empty())
                || block.get_leaves().any(|item| {
                    matches!(item, FromItem::CommonTable { common_table_id, .. } if self.tables_with_sort.contains(common_table_id))
                })
        })
    }

    pub(super) fn write_aggregate(&mut self, aggregate: &Aggregate) -> SqlResult<()> {
        let Aggregate { function, arguments, filter, window } = aggregate;
        self.aggregate_count += 1;
        match function {
            AggregateFunction::Native { name, is_distinct } => {
                write!(self, "{name}({}", if *is_distinct { "DISTINCT " } else { "" })?;
                self.write_list("", arguments, Self::write_key)?;
            }
            AggregateFunction::Custom(callee) => {
                write!(self, "aggregate('{callee}'")?;
                self.write_list(", ", arguments, Self::write_expr)?;
            }
        }
        self.push(")")?;
        if let Some(filter) = filter {
            let write = if self.may_have_effects(filter) {
                Self::write_expr
            } else {
                Self::write_condition
            };
            self.write_between(" FILTER (WHERE ", |writer| write(writer, filter), ")")?;
        }
        window.iter().try_for_each(|window| self.write_window(window))
    }

    fn write_window(&mut self, window: &Window) -> SqlResult<()> {
        self.push(" OVER (")?;
        self.write_list("PARTITION BY ", &window.partition_by, Self::write_key)?;
        self.write_list(" ORDER BY ", &window.order_by, |writer, key| {
            writer.write_key(&key.expr)?;
            writer.write_direction(key, key.expr.is_nullable())
        })?;
        window.frame.iter().try_for_each(|frame| self.write_frame(frame))?;
        self.push(")")
    }

    fn write_frame(&mut self, frame: &Frame) -> SqlResult<()> {
        self.push(match frame.unit {
            FrameUnit::Rows => " ROWS",
            FrameUnit::Range => " RANGE",
            FrameUnit::Groups => " GROUPS",
        })?;
        self.write_between(" BETWEEN ", |writer| writer.write_frame_bound(&frame.start), " AND ")?;
        self.write_frame_bound(&frame.end)?;
        self.push(match frame.exclusion {
            FrameExclusion::NoOthers => "",
            FrameExclusion::CurrentRow => " EXCLUDE CURRENT ROW",
            FrameExclusion::Group => " EXCLUDE GROUP",
            FrameExclusion::Ties => " EXCLUDE TIES",
        })
    }

    fn write_frame_bound(&mut self, bound: &FrameBound) -> SqlResult<()> {
        match bound {
            FrameBound::UnboundedPreceding => self.push("UNBOUNDED PRECEDING"),
            FrameBound::Preceding(offset) => self.write_wrapped("", offset, " PRECEDING"),
            FrameBound::CurrentRow => self.push("CURRENT ROW"),
            FrameBound::Following(offset) => self.write_wrapped("", offset, " FOLLOWING"),
            FrameBound::UnboundedFollowing => self.push("UNBOUNDED FOLLOWING"),
        }
    }
}
