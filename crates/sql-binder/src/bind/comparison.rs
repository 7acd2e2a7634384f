//! Binding of operators, and of the constructs that are defined by comparisons.

use celldb_sql_parser::ast::{self, ExprKind as Syntax, Literal, Quantifier};
use celldb_sql_types::{
    Category, Implementation, ResolvedCall, SqlError, SqlResult, Type, Value, resolve_operator,
    select_common_type, sql_error,
};

use super::call::{create_array, create_internal_call, get_types};
use super::expression::get_array_type;
use super::object_name::has_records;
use super::{Binder, Clause, row_identifier};
use crate::routine::{Callee, Routine, internal};
use crate::tree::{Comparison, Expr, ExprKind, Field, Query, QueryBody, Select, SourceId};

fn is_native(resolved: &ResolvedCall) -> bool {
    matches!(resolved.function.implementation, Implementation::Native)
}

/// Resolves an operator so that the operands of a comparison have one type.
fn resolve(symbol: &str, operand_types: &[Type]) -> SqlResult<ResolvedCall> {
    let resolved = resolve_operator(symbol, operand_types)?;
    let is_mixed = matches!(
        resolved.argument_types[..],
        [Type::Float4, Type::Float8] | [Type::Float8, Type::Float4]
    );
    if is_mixed && is_native(&resolved) {
        resolve_operator(symbol, &[Type::Float8; 2])
    } else {
        Ok(resolved)
    }
}

/// Returns the types that two operands must have for the comparison `symbol`.
fn resolve_comparison(symbol: &str, left: Type, right: Type) -> SqlResult<[Type; 2]> {
    let resolved = resolve(symbol, &[left, right])?;
    match resolved.argument_types[..] {
        [left, right] if is_native(&resolved) => Ok([left, right]),
        _ => Err(SqlError::unsupported(format!(
            "the operator {left} {symbol} {right} in this construct"
        ))),
    }
}

/// Returns the fields of a row constructor, or else `expr` itself.
fn get_fields(expr: &ast::Expr) -> &[ast::Expr] {
    if let Syntax::Row(fields) = &expr.kind { fields } else { std::slice::from_ref(expr) }
}

fn is_row(expr: &ast::Expr) -> bool {
    matches!(expr.kind, Syntax::Row(_))
}

fn are_rows(left: &ast::Expr, right: &ast::Expr) -> bool {
    is_row(left) && matches!(right.kind, Syntax::Row(_) | Syntax::Subquery(_))
}

/// Returns whether `operator` and `quantifier` mean `IN` (false) or `NOT IN` (true).
fn find_membership_negation(operator: &str, quantifier: Quantifier) -> Option<bool> {
    match (operator, quantifier) {
        ("=", Quantifier::Any) => Some(false),
        ("<>", Quantifier::All) => Some(true),
        _ => None,
    }
}

fn connect(create_kind: fn(Vec<Expr>) -> ExprKind, mut conditions: Vec<Expr>) -> Expr {
    match conditions.len() {
        1 => conditions.swap_remove(0),
        _ => Expr::from_condition(create_kind(conditions)),
    }
}

fn compare_pairs(operator: Comparison, pairs: Vec<(Expr, Expr)>) -> Expr {
    if pairs.len() > 1 && !matches!(operator, Comparison::Equal | Comparison::NotEqual) {
        let (left, right) = pairs.into_iter().unzip();
        return Expr::from_condition(ExprKind::CompareRows { operator, left, right });
    }
    let tests = pairs.into_iter().map(|(left, right)| Expr::from_comparison(operator, left, right));
    let create_kind = if operator == Comparison::Equal { ExprKind::And } else { ExprKind::Or };
    connect(create_kind, tests.collect())
}

impl Binder<'_> {
    pub(super) fn apply_operator(
        &mut self,
        symbol: &str,
        mut operands: Vec<Expr>,
    ) -> SqlResult<Expr> {
        let mut resolved = resolve(symbol, &get_types(&operands))?;
        if self.name_printed_arguments(&mut operands, &resolved)? {
            resolved = resolve(symbol, &get_types(&operands))?;
        }
        let operands = self.apply_element_modifier(operands, &resolved)?;
        let operands = self.coerce_all(operands, &resolved.argument_types)?;
        let mut operands = self.align_padding(symbol, operands)?;
        if let (Some(comparison), [left, right]) =
            (Comparison::from_symbol(symbol), &mut operands[..])
            && is_native(&resolved)
        {
            self.prepare_comparison([&mut *left, &mut *right])?;
            return Ok(Expr::from_comparison(comparison, left.take(), right.take()));
        }
        let call = Expr::from_call(Callee::from_resolved(Routine::Operator, resolved), operands);
        Ok(self.fold(self.prepare_comparing_call(call)?))
    }

    pub(super) fn bind_binary(
        &mut self,
        symbol: &str,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> SqlResult<Expr> {
        self.bind_copied_binary(symbol, [(left, 1), (right, 1)])
    }

    /// Each operand has the `copy_count` of [`Binder::bind_copied_expr`].
    fn bind_copied_binary(
        &mut self,
        symbol: &str,
        [(left, left_count), (right, right_count)]: [(&ast::Expr, usize); 2],
    ) -> SqlResult<Expr> {
        if let Some(test) = self.find_conflict_test(symbol, left, right) {
            return Ok(test);
        }
        if are_rows(left, right) {
            return self.bind_row_comparison(symbol, left, right);
        }
        let operands = vec![
            self.bind_copied_expr(left, left_count)?,
            self.bind_copied_expr(right, right_count)?,
        ];
        self.apply_operator(symbol, operands)
    }

    /// Recognizes `RETURNING xmax = 0`, by which an upsert tells an inserted row from an updated one.
    fn find_conflict_test(
        &self,
        symbol: &str,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> Option<Expr> {
        // `xid` has no order, so `xmax::text::int > 0` is the usual way to write `<>`.
        let mut operand = left;
        while let Syntax::Cast { operand: inner, .. } = &operand.kind {
            operand = inner;
        }
        let is_test = self.get_scope().clause == Clause::InsertReturning
            && (matches!(symbol, "=" | "<>") || (symbol == ">" && operand != left))
            && matches!(&operand.kind, Syntax::Column { table, name } if name == "xmax"
&& table.as_ref().is_none_or(|table| self.find_range(table).is_some_and(|range| range.source == SourceId::TARGET))
&& matches!(self.find_visible_column(name), Ok(None)))
            && (right.kind == Syntax::Literal(Literal::Integer(0))
                || matches!(&right.kind, Syntax::Literal(Literal::String(text)) if text == "0"));
        is_test.then(|| {
            Expr::from_column(SourceId::EXCLUDED, Field::HasConflict, Type::Bool, false)
                .negate_if(symbol == "=")
        })
    }

    /// Binds two rows or scalars, and returns their fields in pairs, cast for comparison.
    fn bind_pairs(
        &mut self,
        symbol: &str,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> SqlResult<Vec<(Expr, Expr)>> {
        let (left, right) = if are_rows(left, right) {
            let left = self.bind_fields(get_fields(left))?;
            let right = match &right.kind {
                Syntax::Subquery(query) => {
                    let (record, columns) = self.bind_record_subquery(query, left.len())?;
                    self.select_fields(&record, &columns)?
                }
                _ => self.bind_fields(get_fields(right))?,
            };
            (left, right)
        } else {
            (vec![self.bind_expr(left)?], vec![self.bind_expr(right)?])
        };
        if left.len() != right.len() {
            return Err(sql_error!(SYNTAX_ERROR, "unequal number of entries in row expressions"));
        }
        if left.is_empty() {
            return Err(SqlError::unsupported("comparing rows of zero length"));
        }
        left.into_iter()
            .zip(right)
            .map(|(left, right)| self.coerce_pair(symbol, left, right))
            .collect()
    }

    fn coerce_pair(
        &mut self,
        symbol: &str,
        mut left: Expr,
        mut right: Expr,
    ) -> SqlResult<(Expr, Expr)> {
        let [left_type, right_type] = resolve_comparison(symbol, left.data_type, right.data_type)?;
        self.prepare_comparison([&mut left, &mut right])?;
        Ok((self.coerce(left, left_type)?, self.coerce(right, right_type)?))
    }

    fn bind_row_comparison(
        &mut self,
        symbol: &str,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> SqlResult<Expr> {
        let operator = Comparison::from_symbol(symbol)
            .ok_or_else(|| SqlError::unsupported(format!("the operator {symbol} between rows")))?;
        let pairs = self.bind_pairs(symbol, left, right)?;
        self.create_pair_test(pairs, right, |pairs| compare_pairs(operator, pairs))
    }

    /// If `right` is a volatile query, gives `create_test` the fields of one evaluation of it.
    fn create_pair_test(
        &mut self,
        mut pairs: Vec<(Expr, Expr)>,
        right: &ast::Expr,
        create_test: impl FnOnce(Vec<(Expr, Expr)>) -> Expr,
    ) -> SqlResult<Expr> {
        if !matches!(right.kind, Syntax::Subquery(_))
            || pairs.len() == 1
            || !pairs[0].1.is_volatile()
        {
            return Ok(create_test(pairs));
        }
        let (id, mut outputs) = (self.allocate_source_id(), Vec::new());
        for (_, field) in &mut pairs {
            outputs = Vec::from_iter(extract_subquery(field, id));
        }
        let query = Box::new(Query::from_select(Select { outputs, ..Select::default() }));
        let test = Box::new(create_test(pairs));
        Ok(Expr::from_condition(ExprKind::AnyRow { id, test, query }))
    }

    pub(super) fn bind_is_distinct(
        &mut self,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> SqlResult<Expr> {
        // A comparison with a null literal needs no equality operator.
        for (null, operand) in [(left, right), (right, left)] {
            if null.kind == Syntax::Literal(Literal::Null) {
                let operand = Box::new(self.bind_expr(operand)?);
                return Ok(Expr::from_condition(ExprKind::IsNull(operand)).negate_if(true));
            }
        }
        let pairs = self.bind_pairs("=", left, right)?;
        self.create_pair_test(pairs, right, |pairs| {
            let tests = pairs.into_iter().map(|(left, right)| {
                Expr::from_condition(ExprKind::IsDistinct {
                    left: Box::new(left),
                    right: Box::new(right),
                })
            });
            connect(ExprKind::Or, tests.collect())
        })
    }

    pub(super) fn bind_between(
        &mut self,
        operand: &ast::Expr,
        [low, high]: [&ast::Expr; 2],
        is_negated: bool,
        is_symmetric: bool,
    ) -> SqlResult<Expr> {
        type CreateKind = fn(Vec<Expr>) -> ExprKind;
        let ([above, below], inner, outer): (_, CreateKind, CreateKind) = match is_negated {
            false => ([">=", "<="], ExprKind::And, ExprKind::Or),
            true => (["<", ">"], ExprKind::Or, ExprKind::And),
        };
        let mut ranges = Vec::new();
        for (low, high) in std::iter::once((low, high)).chain(is_symmetric.then_some((high, low))) {
            let count = if is_symmetric && ranges.is_empty() { 2 } else { 1 };
            let bounds = vec![
                self.bind_copied_binary(above, [(operand, 2 * count), (low, count)])?,
                self.bind_copied_binary(below, [(operand, 1), (high, count)])?,
            ];
            ranges.push(connect(inner, bounds));
        }
        Ok(connect(outer, ranges))
    }

    /// Returns whether one type for `operand` and all `values` would change a comparison.
    pub(super) fn needs_pairs(&self, operand: &Expr, values: &[Expr]) -> bool {
        let mut types = vec![operand.data_type];
        for value in values.iter().filter(|value| value.as_constant() != Some(&Value::Null)) {
            if !types[1..].contains(&value.data_type) {
                types.push(value.data_type);
            }
        }
        let resolve_pair = |value_type| {
            let types = resolve_comparison("=", operand.data_type, value_type).ok()?;
            Some(types.map(|data_type| if data_type.is_integer() { Type::Int8 } else { data_type }))
        };
        let common_pair = select_common_type(&types, "IN").ok().and_then(resolve_pair);
        !self.bindings.has_legacy_comparisons
            && !operand.is_volatile()
            && types[1..].iter().any(|&value_type| resolve_pair(value_type) != common_pair)
    }

    /// Returns a comparison of a copy of `operand` with `value`.
    pub(super) fn compare_copy(&mut self, operand: &Expr, value: Expr) -> SqlResult<Expr> {
        let operand = self.copy_expr(operand)?;
        self.apply_operator("=", vec![operand, value])
    }

    /// Casts `operand` and `values` to one type, in which each value can be tested for equality.
    pub(super) fn unify_for_equality(
        &mut self,
        operand: &mut Expr,
        values: &mut [Expr],
    ) -> SqlResult<()> {
        let mut types = vec![operand.data_type];
        for value in values.iter() {
            if !types[1..].contains(&value.data_type) {
                resolve_comparison("=", operand.data_type, value.data_type)?;
                types.push(value.data_type);
            }
        }
        let value_type = select_common_type(&types, "IN")?;
        let [left_type, right_type] = resolve_comparison("=", operand.data_type, value_type)?;
        *operand = self.coerce(operand.take(), left_type)?;
        for value in values.iter_mut() {
            let typed_value = self.coerce(value.take(), value_type)?;
            *value = self.coerce(typed_value, right_type)?;
        }
        self.prepare_comparison([operand].into_iter().chain(values)).map(drop)
    }

    pub(super) fn bind_in_list(
        &mut self,
        operand: &ast::Expr,
        list: &[ast::Expr],
    ) -> SqlResult<Expr> {
        if is_row(operand) || list.len() == 1 {
            let tests = list.iter().map(|value| self.bind_binary("=", operand, value));
            let tests = tests.collect::<SqlResult<_>>()?;
            return Ok(connect(ExprKind::Or, tests));
        }
        let (mut operand, mut list) = (self.bind_expr(operand)?, self.bind_exprs(list)?);
        // PostgreSQL gives a common type only to the values without columns, if there are several.
        let has_column = |value: &Expr| value.references(|_| true);

        let mut tests = Vec::new();
        // It evaluates those values together, and `operand` again for each other one.
        let has_effects = operand.is_volatile() || list.iter().any(Expr::is_volatile);
        if has_effects || self.needs_pairs(&operand, &list) {
            let is_single = list.iter().filter(|value| !has_column(value)).count() == 1;
            for value in list.extract_if(.., |value| is_single || has_column(value)) {
                tests.push(self.compare_copy(&operand, value)?);
            }
        }
        if !list.is_empty() {
            self.unify_for_equality(&mut operand, &mut list)?;
            let operand = Box::new(operand);
            let kind = match list[0].data_type.get_array_type() {
                Some(array_type)
                    if list.iter().any(Expr::is_volatile) && array_type != list[0].data_type =>
                {
                    ExprKind::InArray { operand, array: Box::new(create_array(list, array_type)) }
                }
                _ => ExprKind::InList { operand, list },
            };
            tests.insert(0, Expr::from_condition(kind));
        }
        Ok(connect(ExprKind::Or, tests))
    }

    pub(super) fn bind_nullif(&mut self, left: &ast::Expr, right: &ast::Expr) -> SqlResult<Expr> {
        let (left, right) = (self.bind_expr(left)?, self.bind_expr(right)?);
        let (left_type, left_modifier) = (left.data_type, left.type_modifier);
        let (left, right) = self.coerce_pair("=", left, right)?;
        let compared_type = left.data_type;
        let call = create_internal_call(&internal::NULLIF, vec![left, right], compared_type);
        // PostgreSQL compares these without a cast, so the result keeps the left operand's type.
        let is_same_family = (left_type.is_integer() && compared_type.is_integer())
            || left_type == compared_type
            || left_type == Type::Float4
            || left_type.get_category() == Category::DateTime;
        Ok(if is_same_family {
            self.coerce(call, left_type)?.with_type_modifier(left_modifier)
        } else {
            call
        })
    }

    pub(super) fn bind_quantified_array(
        &mut self,
        symbol: &str,
        quantifier: Quantifier,
        left: &ast::Expr,
        array: &ast::Expr,
    ) -> SqlResult<Expr> {
        // There is no array of `tid`.
        if let (Syntax::Column { name, .. }, Syntax::ArrayQuery(query)) = (&left.kind, &array.kind)
            && name == row_identifier::COLUMN_NAME
        {
            return self.bind_quantified_query(symbol, quantifier, left, query);
        }
        let (left, array) = (self.bind_expr(left)?, self.bind_expr(array)?);
        let array = self.convert_vector(array)?;
        self.apply_quantifier(symbol, quantifier, left, array)
    }

    fn apply_quantifier(
        &mut self,
        symbol: &str,
        quantifier: Quantifier,
        left: Expr,
        array: Expr,
    ) -> SqlResult<Expr> {
        let element_type = match array.data_type {
            Type::Unknown => Type::Unknown,
            array_type => array_type.get_element_type().ok_or_else(|| {
                sql_error!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side")
            })?,
        };
        let mut resolved = resolve(symbol, &[left.data_type, element_type])?;
        if resolved.result_type != Type::Bool {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "op ANY/ALL (array) requires operator to yield boolean"
            ));
        }
        let element_type = resolved.argument_types[1];
        resolved.argument_types[1] = get_array_type(element_type)?;
        let mut operands = self.coerce_all(vec![left, array], &resolved.argument_types)?;
        if is_native(&resolved) {
            self.prepare_comparison(&mut operands)?;
        }
        if let Some(is_negated) = find_membership_negation(symbol, quantifier)
            && is_native(&resolved)
            && let [left, array] = &mut operands[..]
        {
            let test = Expr::from_condition(create_membership_test(
                left.take(),
                array.take(),
                element_type,
            ));
            return Ok(test.negate_if(is_negated));
        }
        let create_routine =
            if quantifier == Quantifier::Any { Routine::Any } else { Routine::All };
        let test = Expr::from_call(Callee::from_resolved(create_routine, resolved), operands);
        self.probe_call(&test);
        Ok(test)
    }

    pub(super) fn bind_quantified_query(
        &mut self,
        symbol: &str,
        quantifier: Quantifier,
        left: &ast::Expr,
        query: &ast::Query,
    ) -> SqlResult<Expr> {
        let query = self.bind_subquery(query)?;
        let operands = if is_row(left) {
            self.bind_fields(get_fields(left))?
        } else {
            vec![self.bind_expr(left)?]
        };
        if operands.is_empty() {
            return Err(SqlError::unsupported("comparing rows of zero length"));
        }
        if operands.len() != query.columns.len() {
            let amount = if query.columns.len() > operands.len() { "many" } else { "few" };
            return Err(sql_error!(SYNTAX_ERROR, "subquery has too {amount} columns"));
        }
        // As in PostgreSQL, each row of a correlated query evaluates the operands again.
        let is_repeated = operands.iter().any(Expr::is_volatile) && self.is_correlated(&query);
        match find_membership_negation(symbol, quantifier).filter(|_| !is_repeated) {
            Some(is_negated) => Ok(self.create_in_query(operands, query)?.negate_if(is_negated)),
            None => self.create_row_test(symbol, quantifier, operands, query),
        }
    }

    fn is_correlated(&self, query: &Query) -> bool {
        let mut has_outer_reference = false;
        query.visit(&mut |node| {
            has_outer_reference |= node
                .as_column()
                .is_some_and(|column| self.get_scope().source_ids.contains(&column.source));
        });
        has_outer_reference
    }

    /// Applies `symbol` to `operands` and each row of `query`.
    fn create_row_test(
        &mut self,
        symbol: &str,
        quantifier: Quantifier,
        operands: Vec<Expr>,
        query: Query,
    ) -> SqlResult<Expr> {
        let id = self.allocate_source_id();
        let columns = query.get_column_references(id);
        let test = match Comparison::from_symbol(symbol) {
            _ if operands.len() == 1 => {
                self.apply_operator(symbol, [operands, columns].concat())?
            }
            Some(operator) => {
                let pairs = operands
                    .into_iter()
                    .zip(columns)
                    .map(|(left, right)| self.coerce_pair(symbol, left, right));
                let pairs = pairs.collect::<SqlResult<_>>()?;
                compare_pairs(operator, pairs)
            }
            None => return Err(SqlError::unsupported(format!("{symbol} ANY or ALL with a row"))),
        };
        if test.data_type != Type::Bool {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "row comparison operator must yield type boolean, not type {}",
                test.data_type
            ));
        }
        let is_all = quantifier == Quantifier::All;
        let (test, query) = (Box::new(test.negate_if(is_all)), Box::new(query));
        Ok(Expr::from_condition(ExprKind::AnyRow { id, test, query }).negate_if(is_all))
    }

    fn create_in_query(&mut self, operands: Vec<Expr>, mut query: Query) -> SqlResult<Expr> {
        let (mut left_types, mut right_types) = (Vec::new(), Vec::new());
        for (operand, column) in operands.iter().zip(&query.columns) {
            let [left_type, right_type] =
                resolve_comparison("=", operand.data_type, column.data_type)?;
            left_types.push(left_type);
            right_types.push(right_type);
        }
        let mut operands = self.coerce_all(operands, &left_types)?;
        for (index, operand) in operands.iter_mut().enumerate() {
            if has_records(operand.data_type) {
                let values = query.list_outputs(index).into_iter().chain([&*operand]);
                values.for_each(|value| self.record_set_member(value));
            }
            if let QueryBody::Select(select) = &mut query.body {
                self.prepare_comparison([operand, &mut select.outputs[index]])?;
            } else {
                let outputs = query.list_outputs(index);
                outputs.iter().try_for_each(|output| self.check_similar_fields(operand, output))?;
            }
        }
        let query = Box::new(self.coerce_columns(query, &right_types)?);
        Ok(Expr::from_condition(ExprKind::InQuery { operands, query }))
    }
}

/// Replaces the scalar subquery in `expr` with the column of the `FROM` item `id`, and returns that.
fn extract_subquery(expr: &mut Expr, id: SourceId) -> Option<Expr> {
    if expr.get_query().is_none() {
        return expr
            .get_operands_mut()
            .into_iter()
            .find_map(|operand| extract_subquery(operand, id));
    }
    let column = Expr::from_column(id, Field::Output(0), expr.data_type, true);
    Some(std::mem::replace(expr, column))
}

/// Returns `operand = ANY (array)`. A constant array becomes a list, because a stored definition has
/// that form for `IN`, and must equal the condition of a statement.
fn create_membership_test(operand: Expr, array: Expr, element_type: Type) -> ExprKind {
    let operand = Box::new(operand);
    match array.kind {
        ExprKind::Constant(Value::Array(values)) if !values.is_empty() => {
            let list = values.into_iter().map(|value| Expr::from_constant(value, element_type));
            ExprKind::InList { operand, list: list.collect() }
        }
        _ => ExprKind::InArray { operand, array: Box::new(array) },
    }
}
