//! Lowering of expressions whose value is needed.

use celldb_sql_types::{
    Collation, Cost, SqlError, SqlResult, StoredValue, Type, Value, Volatility, count_steps,
    encode_storage, sql_error,
};

use super::Writer;
use crate::environment::CompileContext;
use crate::routine::{Callee, internal};
use crate::tree::{ColumnRef, Expr, ExprKind, Field, Query};

/// SQLite compares each such constant with all earlier ones, and continues after a cancellation.
const MAX_COMPARED_CONSTANT_COUNT: usize = 32_768;

/// Returns whether SQLite may store values of `data_type` as text, which collations apply to.
fn needs_collation(data_type: Type) -> bool {
    use Type::*;
    !(data_type.is_integer()
        || data_type.is_object_id()
        || matches!(
            data_type,
            Bool | Tid
                | Xid8
                | Float4
                | Float8
                | Bytea
                | Uuid
                | Date
                | Time
                | Timestamp
                | Timestamptz
                | Enum(_)
        ))
}

/// The collation that SQLite derives from an operand that has no `COLLATE` around it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Inferred {
    Nothing,
    /// That of a table's column.
    Declared(Collation),
    /// One from inside the operand, or from a subquery, may apply.
    Unknown,
}

impl Writer<'_> {
    pub(super) fn write_expr(&mut self, expr: &Expr) -> SqlResult<()> {
        count_steps(1)?;
        match &expr.kind {
            _ if expr.is_reduced_to_null() => self.push("NULL"),
            // SQLite reads a literal without yielding. Only a query can have parameters.
            ExprKind::Constant(value)
                if self.qualifies_columns && Cost::of_value(value).is_high() =>
            {
                self.write_binding(self.bindings.len(), expr)
            }
            ExprKind::Constant(value) => self.write_constant(value, expr.data_type),
            ExprKind::Parameter(index) => self.write_parameter(*index, expr),
            ExprKind::Column(column) => self.write_column(*column, expr),
            ExprKind::Call { callee, arguments } => self.write_call(callee, arguments),
            ExprKind::Cast { operand, callee: None } => self.write_expr(operand),
            ExprKind::Cast { operand, callee: Some(callee) } => {
                self.write_call(callee, std::slice::from_ref(operand))
            }
            // SQLite skips an operand with a subquery if the other is null, except in a row.
            ExprKind::Compare { operator, left, right }
                if self.may_skip_effects(left, right) || self.may_skip_effects(right, left) =>
            {
                let [left, right] =
                    [left, right].map(|operand| [Expr::clone(operand), Expr::from_integer(0)]);
                self.write_row_comparison(&left, operator.get_symbol(), &right)
            }
            ExprKind::Compare { operator, left, right } => {
                self.write_comparison(left, operator.get_symbol(), right)
            }
            ExprKind::CompareRows { operator, left, right } => {
                self.write_row_comparison(left, operator.get_symbol(), right)
            }
            ExprKind::IsDistinct { left, right } => self.write_comparison(left, "IS NOT", right),
            ExprKind::And(operands) => self.write_connective_value(expr, operands, false),
            ExprKind::Or(operands) => self.write_connective_value(expr, operands, true),
            ExprKind::Not(operand) => self.write_negation(operand),
            ExprKind::IsNull(operand) => self.write_wrapped("(", operand, " IS NULL)"),
            ExprKind::IsBoolean { operand, value } => {
                self.write_wrapped("(", operand, if *value { " IS 1)" } else { " IS 0)" })
            }
            ExprKind::InList { operand, list } => {
                self.write_between(
                    "(",
                    |writer| writer.write_left_operand(operand, list),
                    " IN (",
                )?;
                self.write_list("", list, Self::write_expr)?;
                self.push("))")
            }
            ExprKind::InQuery { operands, query } => self.write_in_query(operands, query),
            ExprKind::Case { operand, branches, otherwise } => {
                self.write_case(operand.as_deref(), branches, otherwise)
            }
            ExprKind::Coalesce(operands) => {
                self.write_list("coalesce(", operands, Self::write_expr)?;
                self.push(if operands.len() == 1 { ", NULL)" } else { ")" })
            }
            ExprKind::Exists(query) => {
                self.write_between("(EXISTS (", |writer| writer.write_query(query), "))")
            }
            ExprKind::Subquery(query) => self.write_scalar_subquery(query),
            ExprKind::Aggregate(aggregate) => self.write_aggregate(aggregate),
        }
    }

    pub(super) fn write_wrapped(
        &mut self,
        prefix: &str,
        expr: &Expr,
        suffix: &str,
    ) -> SqlResult<()> {
        self.write_between(prefix, |writer| writer.write_expr(expr), suffix)
    }

    /// Writes an expression that is compared, sorted or grouped.
    pub(super) fn write_key(&mut self, expr: &Expr) -> SqlResult<()> {
        self.write_expr(expr)?;
        self.write_collation(expr.data_type)
    }

    /// Even `BINARY` is explicit, because SQLite would use a collation from inside the operand.
    pub(super) fn write_collation(&mut self, data_type: Type) -> SqlResult<()> {
        if !needs_collation(data_type) {
            return Ok(());
        }
        write!(self, " COLLATE {}", data_type.get_collation().get_name())
    }

    fn may_skip_effects(&self, operand: &Expr, other: &Expr) -> bool {
        operand.has_subquery() && other.is_nullable() && self.may_have_effects(operand)
    }

    fn write_comparison(&mut self, left: &Expr, symbol: &str, right: &Expr) -> SqlResult<()> {
        self.push("(")?;
        let left_offset = self.text.len();
        self.write_left_operand(left, std::slice::from_ref(right))?;
        self.record_compared_constant(left, symbol, left_offset)?;
        write!(self, " {symbol} ")?;
        let right_offset = self.text.len();
        self.write_expr(right)?;
        self.record_compared_constant(right, symbol, right_offset)?;
        self.push(")")
    }

    /// Counts `operand`, whose text starts at `offset`, if it is a new constant. Equalities below `OR`
    /// are exempt, because SQLite turns most of them into an `IN` list or into index searches.
    fn record_compared_constant(
        &mut self,
        operand: &Expr,
        symbol: &str,
        offset: usize,
    ) -> SqlResult<()> {
        if operand.as_constant().is_some() && (symbol != "=" || self.disjunction_depth == 0) {
            self.compared_constants.insert(self.text[offset..].into());
        }
        if self.compared_constants.len() > MAX_COMPARED_CONSTANT_COUNT {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "a query can compare with at most {MAX_COMPARED_CONSTANT_COUNT} distinct constants"
            )
            .with_hint("Use IN, NOT IN or an array."));
        }
        Ok(())
    }

    /// Writes an operand that is compared with each of `others`. SQLite uses no index for an `OR`
    /// that contains `COLLATE`, so that is left out where SQLite is known to infer the same.
    pub(super) fn write_left_operand(&mut self, left: &Expr, others: &[Expr]) -> SqlResult<()> {
        let inferred = match (self.infer_collation(left), others) {
            (Inferred::Nothing, [right]) => self.infer_collation(right),
            _ if others.iter().any(|other| self.infer_collation(other) == Inferred::Unknown) => {
                Inferred::Unknown
            }
            (Inferred::Nothing, _)
                if others.iter().any(|other| self.infer_collation(other) != Inferred::Nothing) =>
            {
                Inferred::Unknown
            }
            (inferred, _) => inferred,
        };
        match (inferred, left.data_type.get_collation()) {
            (Inferred::Nothing, Collation::Binary) => self.write_expr(left),
            (Inferred::Declared(declared), required) if declared == required => {
                self.write_expr(left)
            }
            _ => self.write_key(left),
        }
    }

    fn infer_collation(&self, operand: &Expr) -> Inferred {
        let operand = operand.skip_relabeling();
        let is_plain = |node: &Expr| match node.kind {
            ExprKind::Column(column) => matches!(column.field, Field::Table { .. }),
            ExprKind::Constant(_)
            | ExprKind::Parameter(_)
            | ExprKind::Call { .. }
            | ExprKind::Cast { .. } => true,
            _ => false,
        };
        match operand.as_column() {
            _ if operand.contains(&|node| !is_plain(node)) => Inferred::Unknown,
            Some(column) if !(self.is_input)(column) => {
                Inferred::Declared(operand.data_type.get_collation())
            }
            _ => Inferred::Nothing,
        }
    }

    /// SQLite uses no index for a column of a row that has `COLLATE`, so the right side has it.
    fn write_row_comparison(
        &mut self,
        left: &[Expr],
        symbol: &str,
        right: &[Expr],
    ) -> SqlResult<()> {
        self.write_list("((", left, |writer, field| match field.skip_relabeling().kind {
            ExprKind::Column(_) => writer.write_expr(field),
            _ => writer.write_key(field),
        })?;
        write!(self, ") {symbol} ")?;
        self.write_list("(", right, Self::write_key)?;
        self.push("))")
    }

    fn write_negation(&mut self, operand: &Expr) -> SqlResult<()> {
        match &operand.kind {
            ExprKind::IsNull(operand) => self.write_wrapped("(", operand, " IS NOT NULL)"),
            ExprKind::IsDistinct { left, right } => self.write_comparison(left, "IS", right),
            _ => self.write_wrapped("(NOT ", operand, ")"),
        }
    }

    /// Constants are written in the text, where SQLite can match them with partial indexes.
    fn write_constant(&mut self, value: &Value, data_type: Type) -> SqlResult<()> {
        match encode_storage(value, data_type, &CompileContext::new(self.catalog))? {
            StoredValue::Null => self.push("NULL"),
            StoredValue::Integer(integer @ 0..) => write!(self, "{integer}"),
            StoredValue::Integer(integer) => write!(self, "({integer})"),
            StoredValue::Real(real) => {
                // SQLite does not promise to read a decimal literal back exactly.
                let callee = Callee::from_builtin(
                    &internal::FLOAT_FROM_BITS,
                    vec![Type::Int8],
                    vec![Type::Float8],
                );
                self.write_call(&callee, &[Expr::from_integer(real.to_bits().cast_signed())])
            }
            StoredValue::Text(text) if text.contains('\0') => {
                self.write_between("(", |writer| writer.write_blob(text.as_bytes()), " || '')")
            }
            StoredValue::Text(text) => write!(self, "'{}'", text.replace('\'', "''")),
            StoredValue::Blob(bytes) => self.write_blob(&bytes),
        }
    }

    fn write_blob(&mut self, bytes: &[u8]) -> SqlResult<()> {
        self.write_between(
            "x'",
            |writer| bytes.iter().try_for_each(|byte| write!(writer, "{byte:02x}")),
            "'",
        )
    }

    fn write_parameter(&mut self, index: usize, expr: &Expr) -> SqlResult<()> {
        let binding_index = *self.parameter_bindings.entry(index).or_insert(self.bindings.len());
        self.write_binding(binding_index, expr)
    }

    fn write_binding(&mut self, binding_index: usize, expr: &Expr) -> SqlResult<()> {
        if binding_index == self.bindings.len() {
            self.bindings.push(expr.clone());
        }
        write!(self, "?{}", binding_index + 1)
    }

    fn write_column(&mut self, column: ColumnRef, expr: &Expr) -> SqlResult<()> {
        if (self.is_input)(column) {
            let binding_index = self.bindings.iter().take_while(|binding| *binding != expr).count();
            return self.write_binding(binding_index, expr);
        }
        if self.qualifies_columns {
            write!(self, "s{}.", column.source.0)?;
        }
        match column.field {
            Field::Table { id, .. } => write!(self, "c{id}"),
            Field::Rowid => self.push("rowid"),
            Field::HasConflict => {
                Err(SqlError::internal("the outcome of an insert must be an input"))
            }
            Field::Output(index) => write!(self, "column{}", index + 1),
        }
    }

    pub(super) fn write_call(&mut self, callee: &Callee, arguments: &[Expr]) -> SqlResult<()> {
        if self.try_write_nested_call(callee, arguments)? {
            return Ok(());
        }
        // SQLite computes a deterministic call on constants once for each execution.
        let function =
            if callee.volatility == Volatility::Volatile { "call_volatile" } else { "call" };
        write!(self, "{function}('{callee}'")?;
        self.write_list(", ", arguments, Self::write_expr)?;
        self.push(")")
    }

    fn write_case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[(Expr, Expr)],
        otherwise: &Expr,
    ) -> SqlResult<()> {
        self.push("(CASE")?;
        self.write_list(" ", operand, Self::write_key)?;
        for (test, result) in branches {
            self.push(" WHEN ")?;
            if operand.is_some() || self.may_have_effects(test) {
                self.write_expr(test)?
            } else {
                self.write_condition(test)?
            }
            self.write_wrapped(" THEN ", result, "")?;
        }
        self.write_wrapped(" ELSE ", otherwise, " END)")
    }

    /// SQLite takes the first row of a scalar subquery, where PostgreSQL raises an error.
    fn write_scalar_subquery(&mut self, query: &Query) -> SqlResult<()> {
        if !query.may_return_many_rows() {
            return self.write_between("(", |writer| writer.write_query(query), ")");
        }
        self.push("(SELECT CASE WHEN count(*) > 1 THEN ")?;
        self.write_call(
            &Callee::from_builtin(&internal::TOO_MANY_ROWS, Vec::new(), vec![Type::Void]),
            &[],
        )?;
        self.push(" ELSE min(column1) END FROM (SELECT column1 FROM (")?;
        self.write_query(query)?;
        self.push(") LIMIT 2))")
    }
}
