//! Binding of `RANGE` offsets.

use celldb_sql_types::{CastContext, NO_TYPMOD, SqlError, SqlResult, Type, find_cast};

use super::Binder;
use crate::tree::{Expr, FrameBound, SortKey, Window};

impl Binder<'_> {
    /// Casts `offset` to the type that PostgreSQL adds to a sort key of `key_type`.
    pub(super) fn coerce_range_offset(&mut self, offset: Expr, key_type: Type) -> SqlResult<Expr> {
        let source = offset.data_type;
        let target = match key_type {
            Type::Int2 | Type::Int4 | Type::Int8 => Some(Type::Int8),
            Type::Numeric => Some(Type::Numeric),
            Type::Float4 | Type::Float8 => Some(Type::Float8),
            Type::Date | Type::Timestamp | Type::Timestamptz | Type::Interval => {
                Some(Type::Interval)
            }
            _ => None,
        };
        let is_implicit = |&target: &Type| {
            find_cast(source, target).is_some_and(|cast| cast.context == CastContext::Implicit)
        };
        let target = target.filter(is_implicit).ok_or_else(|| {
            SqlError::unsupported(format!(
                "a RANGE offset of type {source} for a sort key of type {key_type}"
            ))
        })?;
        self.cast(offset, target, NO_TYPMOD, CastContext::Implicit)
    }

    /// Returns [`FrameOffset::boundary_key`](crate::tree::FrameOffset::boundary_key).
    pub(super) fn create_boundary_key(
        &mut self,
        key: &SortKey,
        offset: &Expr,
        is_following: bool,
    ) -> SqlResult<Expr> {
        let symbol = if is_following == key.is_descending { "-" } else { "+" };
        let operands = vec![self.copy_expr(&key.expr)?, self.copy_expr(offset)?];
        self.apply_operator(symbol, operands)
    }

    /// Casts the sort key of `window` to the type of its boundary keys, which may be wider.
    pub(super) fn widen_range_key(&mut self, mut window: Window) -> SqlResult<Window> {
        for bound in window.frame.iter().flat_map(|frame| [&frame.start, &frame.end]) {
            if let FrameBound::Preceding(offset) | FrameBound::Following(offset) = bound
                && let Some(boundary_key) = &offset.boundary_key
            {
                let key = &mut window.order_by[0].expr;
                *key = self.coerce(key.take(), boundary_key.data_type)?;
            }
        }
        Ok(window)
    }
}
