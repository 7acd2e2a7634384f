//! Lowering of aggregate calls and windows.

use celldb_sql_parser::ast::{FrameExclusion, FrameUnit};
use celldb_sql_types::SqlResult;

use super::Writer;
use crate::tree::{Aggregate, AggregateFunction, Frame, FrameBound, Window};

impl Writer<'_> {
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
