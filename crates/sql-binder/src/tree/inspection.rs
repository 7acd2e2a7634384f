//! Properties of expressions.

use celldb_sql_types::{Value, Volatility};

use super::{ColumnRef, Expr, ExprKind};
use crate::routine::Callee;

impl Expr {
    /// Returns whether `predicate` holds for any node outside subqueries.
    pub fn contains(&self, predicate: &impl Fn(&Expr) -> bool) -> bool {
        predicate(self) || self.get_operands().iter().any(|operand| operand.contains(predicate))
    }

    /// Returns whether `predicate` holds for any column reference, those of subqueries included.
    pub fn references(&self, predicate: impl Fn(ColumnRef) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |node| is_found |= node.as_column().is_some_and(&predicate));
        is_found
    }

    pub fn as_column(&self) -> Option<ColumnRef> {
        if let ExprKind::Column(column) = self.kind { Some(column) } else { None }
    }

    pub fn as_constant(&self) -> Option<&Value> {
        if let ExprKind::Constant(value) = &self.kind { Some(value) } else { None }
    }

    /// Returns the expression without the casts around it that leave the stored form unchanged.
    pub fn skip_relabeling(&self) -> &Expr {
        match &self.kind {
            ExprKind::Cast { operand, callee: None, .. } => operand.skip_relabeling(),
            _ => self,
        }
    }

    pub fn get_callee(&self) -> Option<&Callee> {
        match &self.kind {
            ExprKind::Call { callee, .. } | ExprKind::Cast { callee: Some(callee), .. } => {
                Some(callee)
            }
            _ => None,
        }
    }

    /// Returns the highest volatility of any call, those of subqueries included.
    pub fn get_volatility(&self) -> Volatility {
        let is_reached =
            |volatility: &Volatility| self.has_callee(&|callee| callee.volatility == *volatility);
        [Volatility::Volatile, Volatility::Stable]
            .into_iter()
            .find(is_reached)
            .unwrap_or(Volatility::Immutable)
    }

    pub fn is_volatile(&self) -> bool {
        self.has_callee(&Callee::is_volatile)
    }

    pub fn is_aggregate(&self) -> bool {
        matches!(&self.kind, ExprKind::Aggregate(aggregate) if aggregate.window.is_none())
    }

    pub fn is_window_call(&self) -> bool {
        matches!(&self.kind, ExprKind::Aggregate(aggregate) if aggregate.window.is_some())
    }

    pub fn is_set_call(&self) -> bool {
        self.get_callee().is_some_and(Callee::returns_set)
    }

    pub fn has_subquery(&self) -> bool {
        self.contains(&|node| node.get_query().is_some())
    }

    /// Returns whether the value may differ between the rows of one execution.
    pub fn is_row_dependent(&self) -> bool {
        self.contains(&|node| {
            matches!(
                node.kind,
                ExprKind::Column(_) | ExprKind::Aggregate(_) | ExprKind::Grouping(_)
            ) || node.get_query().is_some()
                || node.get_callee().is_some_and(|callee| {
                    callee.returns_set() || callee.volatility == Volatility::Volatile
                })
        })
    }

    /// Returns false only if the value is never null.
    pub fn is_nullable(&self) -> bool {
        match &self.skip_relabeling().kind {
            ExprKind::Column(column) => column.is_nullable,
            ExprKind::Constant(value) => *value == Value::Null,
            _ => true,
        }
    }

    /// Returns the conditions whose conjunction is `self`.
    pub fn get_conjuncts(&self) -> Vec<&Expr> {
        match &self.kind {
            ExprKind::And(operands) => operands.iter().flat_map(Expr::get_conjuncts).collect(),
            _ => vec![self],
        }
    }
}
