//! Binding of scalar expressions, apart from comparisons and function calls.

use std::mem::replace;
use std::ptr;

use celldb_sql_catalog::{TypeDescriptor, ValueType};
use celldb_sql_parser::ast::{self, ExprKind as Syntax, IsTest, Literal, ValueFunction};
use celldb_sql_types::{
    CastContext, Category, NO_TYPMOD, SqlError, SqlResult, Type, Value, sql_error,
};

use super::call::{create_array, create_internal_call};
use super::coercion::check_comparable;
use super::{Binder, Locate};
use crate::routine::{Builtin, internal};
use crate::tree::{Expr, ExprKind, Query};

impl Binder<'_> {
    pub(super) fn bind_expr(&mut self, expr: &ast::Expr) -> SqlResult<Expr> {
        self.descend(|binder| binder.bind_syntax(&expr.kind, expr.position))
            .and_then(|bound| self.check_case_mapping(&expr.kind).map(|()| bound))
            .and_then(|bound| self.check_row_identifier_use(&bound).map(|()| bound))
            .inspect(|bound| {
                if let Some(uses) = &mut self.findings.usage.citext_uses {
                    uses.record_expression(expr, bound.data_type);
                }
            })
            .locate(expr.position)
    }

    pub(super) fn bind_exprs(&mut self, exprs: &[ast::Expr]) -> SqlResult<Vec<Expr>> {
        exprs.iter().map(|expr| self.bind_expr(expr)).collect()
    }

    /// Binds the boolean argument of `construct`.
    pub(super) fn bind_condition(&mut self, expr: &ast::Expr, construct: &str) -> SqlResult<Expr> {
        let condition = self.bind_expr(expr)?;
        self.coerce_argument(condition, Type::Bool, construct).locate(expr.position)
    }

    /// Every arm is a single call, which keeps the stack frame of this recursion small.
    fn bind_syntax(&mut self, syntax: &Syntax, position: ast::Position) -> SqlResult<Expr> {
        match syntax {
            Syntax::Literal(literal) => self.bind_literal(literal, position),
            Syntax::Parameter(number) => self.bind_parameter(*number),
            Syntax::AllFields(_) => {
                Err(SqlError::unsupported("expanding a row value with .* in this position"))
            }
            Syntax::Column { table, name } => {
                self.bind_column(table.as_ref(), name, position).map(|column| column.expr)
            }
            Syntax::WholeRow(name) => self.bind_whole_row(name),
            Syntax::Default => {
                Err(sql_error!(SYNTAX_ERROR, "DEFAULT is not allowed in this context"))
            }
            Syntax::Unary { operator, operand } => self.bind_unary(operator, operand),
            Syntax::Binary { operator, left, right } => self.bind_binary(operator, left, right),
            Syntax::And(operands) => self.bind_connective(ExprKind::And, "AND", operands),
            Syntax::Or(operands) => self.bind_connective(ExprKind::Or, "OR", operands),
            Syntax::Not(operand) => {
                self.bind_condition(operand, "NOT").map(|condition| condition.negate_if(true))
            }
            Syntax::Is { operand, test, is_negated } => self.bind_test(operand, *test, *is_negated),
            Syntax::IsDistinct { left, right, is_negated } => {
                self.bind_is_distinct(left, right).map(|test| test.negate_if(*is_negated))
            }
            Syntax::Between { operand, low, high, is_negated, is_symmetric } => {
                self.bind_between(operand, [low, high], *is_negated, *is_symmetric)
            }
            Syntax::InList { operand, list, is_negated } => {
                self.bind_in_list(operand, list).map(|test| test.negate_if(*is_negated))
            }
            Syntax::QuantifiedArray { operator, quantifier, left, array } => {
                self.bind_quantified_array(operator, *quantifier, left, array)
            }
            Syntax::QuantifiedQuery { operator, quantifier, left, query } => {
                self.bind_quantified_query(operator, *quantifier, left, query)
            }
            Syntax::Exists(query) => self.bind_exists(query),
            Syntax::Subquery(query) => self.bind_column_query(query).map(create_scalar_subquery),
            Syntax::ArrayQuery(query) => self.bind_array_query(query),
            Syntax::Array(elements) => self.bind_array(elements, None),
            Syntax::Row(fields) => self.bind_row(fields, position),
            Syntax::Subscript { operand, index } => self.bind_subscript(operand, index),
            Syntax::Slice { has_next_dimension: true, .. } => {
                Err(SqlError::unsupported("a multidimensional array slice"))
            }
            Syntax::Slice { operand, lower, upper, .. } => {
                self.bind_slice(operand, lower.as_deref(), upper.as_deref())
            }
            Syntax::Field { operand, name } => self.bind_field(operand, name, position),
            Syntax::Cast { operand, type_name } => self.bind_cast(operand, type_name),
            Syntax::Collate(operand, collation) => self.bind_collate(operand, *collation),
            Syntax::Case { operand, branches, otherwise } => self.bind_conditionally(|binder| {
                binder.bind_case(operand.as_deref(), branches, otherwise.as_deref())
            }),
            Syntax::Coalesce(operands) => {
                self.bind_conditionally(|binder| binder.bind_coalesce(operands))
            }
            Syntax::Greatest(operands) => {
                self.bind_extreme(&internal::GREATEST, "GREATEST", operands)
            }
            Syntax::Least(operands) => self.bind_extreme(&internal::LEAST, "LEAST", operands),
            Syntax::Grouping(keys) => self.bind_grouping_call(keys),
            Syntax::NullIf(left, right) => self.bind_nullif(left, right),
            Syntax::ValueFunction { function, precision } => {
                self.bind_value_function(*function, *precision)
            }
            Syntax::Function(call) => self.bind_call(call),
        }
    }

    /// Runs `bind` for an expression that may leave operands unevaluated.
    pub(super) fn bind_conditionally<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let outer_depth = self.conditional_depth;
        let result = bind(self);
        self.conditional_depth = outer_depth;
        result
    }

    /// Notes that `guard` decides whether the operands after it are evaluated. PostgreSQL drops
    /// them before it computes their constants if it knows the value of `guard` while planning.
    fn add_guard(&mut self, guard: Expr) -> Expr {
        self.conditional_depth += usize::from(
            !guard.is_row_dependent() || matches!(guard.kind, ExprKind::And(_) | ExprKind::Or(_)),
        );
        guard
    }

    fn bind_literal(&mut self, literal: &Literal, position: ast::Position) -> SqlResult<Expr> {
        Ok(match literal {
            Literal::Null => Expr::from_constant(Value::Null, Type::Unknown),
            Literal::Boolean(value) => Expr::from_constant(Value::Bool(*value), Type::Bool),
            Literal::Integer(value) if i32::try_from(*value).is_ok() => {
                Expr::from_constant(Value::Int(*value), Type::Int4)
            }
            Literal::Integer(value) => Expr::from_integer(*value),
            Literal::Numeric(digits) => {
                self.coerce(self.bind_string(digits, position), Type::Numeric)?
            }
            Literal::String(text) => self.bind_string(text, position),
        })
    }

    fn bind_unary(&mut self, symbol: &str, operand: &ast::Expr) -> SqlResult<Expr> {
        let operand = self.bind_expr(operand)?;
        self.apply_operator(symbol, vec![operand])
    }

    fn bind_connective(
        &mut self,
        create_kind: fn(Vec<Expr>) -> ExprKind,
        keyword: &str,
        operands: &[ast::Expr],
    ) -> SqlResult<Expr> {
        self.bind_conditionally(|binder| {
            let operands = operands.iter().map(|operand| {
                let operand = binder.bind_condition(operand, keyword)?;
                Ok(binder.add_guard(operand))
            });
            let operands = operands.collect::<SqlResult<_>>()?;
            Ok(Expr::from_condition(create_kind(operands)))
        })
    }

    fn bind_test(
        &mut self,
        operand: &ast::Expr,
        test: IsTest,
        is_negated: bool,
    ) -> SqlResult<Expr> {
        let test_null = |operand| {
            Expr::from_condition(ExprKind::IsNull(Box::new(operand))).negate_if(is_negated)
        };
        match test {
            IsTest::Null if let Some(fields) = self.bind_row_fields(operand)? => {
                Ok(Expr::from_conjuncts(fields.into_iter().map(test_null).collect())
                    .unwrap_or(Expr::from_constant(Value::Bool(true), Type::Bool)))
            }
            IsTest::Null => match self.bind_expr(operand)? {
                record @ Expr { data_type: Type::Record, .. } => {
                    let test = if is_negated {
                        &internal::HAS_NO_NULL_FIELD
                    } else {
                        &internal::HAS_ONLY_NULL_FIELDS
                    };
                    Ok(create_internal_call(test, vec![record], Type::Bool))
                }
                operand => Ok(test_null(operand)),
            },
            IsTest::Unknown => self.bind_condition(operand, "IS UNKNOWN").map(test_null),
            IsTest::True | IsTest::False => {
                let value = test == IsTest::True;
                let construct = if value { "IS TRUE" } else { "IS FALSE" };
                let operand = Box::new(self.bind_condition(operand, construct)?);
                Ok(Expr::from_condition(ExprKind::IsBoolean { operand, value })
                    .negate_if(is_negated))
            }
        }
    }

    pub(super) fn bind_subquery(&mut self, query: &ast::Query) -> SqlResult<Query> {
        let clause = self.get_scope().clause;
        if clause.forbids_subqueries() {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "cannot use subquery in {}",
                clause.get_name()
            ));
        }
        self.subquery_depth += 1;
        let result = self.bind_typed_query(query);
        self.subquery_depth -= 1;
        if let (Some(uses), Ok(bound)) = (&mut self.findings.usage.citext_uses, &result) {
            uses.record_query(query, bound.get_column_types());
        }
        result
    }

    fn bind_exists(&mut self, query: &ast::Query) -> SqlResult<Expr> {
        self.bind_conditionally(|binder| {
            // The outputs are never evaluated.
            binder.conditional_depth += 1;
            let star_address = find_unused_star(query).map(|star| ptr::from_ref(star).addr());
            let outer_address = replace(&mut binder.unused_star_address, star_address);
            let query = binder.bind_subquery(query);
            binder.unused_star_address = outer_address;
            Ok(Expr::from_condition(ExprKind::Exists(Box::new(query?))))
        })
    }

    /// Binds a subquery that must have one column.
    fn bind_column_query(&mut self, query: &ast::Query) -> SqlResult<Query> {
        let query = self.bind_subquery(query)?;
        if query.columns.len() != 1 {
            return Err(sql_error!(SYNTAX_ERROR, "subquery must return only one column"));
        }
        Ok(query)
    }

    fn bind_array_query(&mut self, query: &ast::Query) -> SqlResult<Expr> {
        let query = self.bind_column_query(query)?;
        self.has_nominal_array |= query.columns[0].nominal_oid.is_some();
        let array_type = get_array_type(query.columns[0].data_type)?;
        let nominal_oid = self.find_composite_array_oid(query.columns[0].get_type());
        Ok(Expr { nominal_oid, ..Expr::new(ExprKind::ArrayQuery(Box::new(query)), array_type) })
    }

    /// Binds `ARRAY[...]`. An enclosing cast supplies `element_type`.
    fn bind_array(
        &mut self,
        elements: &[ast::Expr],
        element_type: Option<Type>,
    ) -> SqlResult<Expr> {
        let mut elements = self.bind_exprs(elements)?;
        if elements.iter().any(|element| element.data_type.get_category() == Category::Array) {
            return Err(SqlError::unsupported("a multidimensional array"));
        }
        let element_type = match element_type {
            Some(target) => {
                for element in &mut elements {
                    *element =
                        self.cast(element.take(), target, NO_TYPMOD, CastContext::Explicit)?;
                }
                target
            }
            None if elements.is_empty() => {
                return Err(sql_error!(
                    INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array"
                ));
            }
            None => self.unify(&mut elements.iter_mut().collect::<Vec<_>>(), "ARRAY")?.data_type,
        };
        self.has_nominal_array |= elements.iter().any(|element| element.nominal_oid.is_some());
        let common_type =
            TypeDescriptor::select_common(element_type, elements.iter().map(Expr::get_type));
        if let Some(composite) = self.catalog.find_composite(common_type) {
            let descriptor = ValueType::CompositeArray(composite.id).describe(self.catalog);
            return Ok(create_array(elements, descriptor.data_type).with_type(descriptor));
        }
        let array_type = get_array_type(element_type)?;
        let constants = elements.iter().map(|element| element.as_constant().cloned()).collect();
        Ok(match constants {
            Some(values) => Expr::from_constant(Value::Array(values), array_type),
            None => create_array(elements, array_type),
        })
    }

    /// Binds the operand of a subscript, and returns it with the type of its elements.
    fn check_subscripted(array: Expr, operand: &ast::Expr) -> SqlResult<(Expr, Type)> {
        let data_type = array.data_type;
        match data_type.get_element_type() {
            Some(element_type) => Ok((array, element_type)),
            None if data_type == Type::Jsonb
                || matches!(operand.kind, Syntax::Subscript { .. }) =>
            {
                Err(SqlError::unsupported(format!("this subscript of type {data_type}")))
            }
            None => Err(sql_error!(
                DATATYPE_MISMATCH,
                "cannot subscript type {data_type} because it does not support subscripting"
            )),
        }
    }

    pub(super) fn bind_array_index(&mut self, index: &ast::Expr) -> SqlResult<Expr> {
        let index = self.bind_expr(index)?;
        self.coerce_argument(index, Type::Int4, "array subscript")
    }

    fn bind_subscript(&mut self, operand: &ast::Expr, index: &ast::Expr) -> SqlResult<Expr> {
        let mut array = self.bind_expr(operand)?;
        if array.data_type == Type::Jsonb {
            return self.bind_json_subscript(array, index);
        }
        let mut index = self.bind_array_index(index)?;
        if array.data_type == Type::Name {
            return Ok(create_internal_call(
                &internal::NAME_SUBSCRIPT,
                vec![array, index],
                Type::Char,
            ));
        }
        // The arguments of a trigger are numbered from 0, as the elements of a vector are.
        let is_trigger_arguments = matches!((&operand.kind, &array.kind), (Syntax::Column { name, .. }, ExprKind::Parameter(_)) if name == "tg_argv");
        if is_trigger_arguments || array.data_type.get_vector_element_type().is_some() {
            array = self.convert_vector(array)?;
            index = self
                .apply_operator("+", vec![index, Expr::from_constant(Value::Int(1), Type::Int4)])?;
        }
        let (array, element_type) = Self::check_subscripted(array, operand)?;
        let index = self.skip_for_null_array(index, &array)?;
        let descriptor = match self.catalog.find_element_composite(array.get_type()) {
            Some(composite) => TypeDescriptor::from_relation(composite.id),
            None => TypeDescriptor { type_modifier: array.type_modifier, ..element_type.into() },
        };
        Ok(create_internal_call(&internal::SUBSCRIPT, vec![array, index], element_type)
            .with_type(descriptor))
    }

    /// PostgreSQL evaluates no subscript of a null array.
    fn skip_for_null_array(&mut self, subscript: Expr, array: &Expr) -> SqlResult<Expr> {
        if !subscript.is_volatile() || array.is_volatile() {
            return Ok(subscript);
        }
        let is_null = Expr::from_condition(ExprKind::IsNull(Box::new(self.copy_expr(array)?)));
        Ok(subscript.replace_with_null_if(is_null))
    }

    fn bind_json_subscript(&mut self, document: Expr, key: &ast::Expr) -> SqlResult<Expr> {
        let key = self.bind_json_key(key)?;
        let key = self.coerce(key, Type::Text)?;
        self.apply_function("jsonb_extract_path", vec![document, key])
    }

    /// Binds a subscript of `jsonb` as an `integer` or as `text`.
    pub(super) fn bind_json_key(&mut self, key: &ast::Expr) -> SqlResult<Expr> {
        let key = self.bind_expr(key)?;
        if !matches!(key.data_type, Type::Int2 | Type::Int4 | Type::Unknown)
            && key.data_type.get_category() != Category::String
        {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "subscript type {} is not supported",
                key.data_type
            ));
        }
        let key_type = if key.data_type.is_integer() { Type::Int4 } else { Type::Text };
        self.coerce(key, key_type)
    }

    fn bind_slice(
        &mut self,
        operand: &ast::Expr,
        lower: Option<&ast::Expr>,
        upper: Option<&ast::Expr>,
    ) -> SqlResult<Expr> {
        if matches!(&operand.kind, Syntax::Column { name, .. } if name == "tg_argv") {
            return Err(SqlError::unsupported("a slice of TG_ARGV"));
        }
        let (array, _) = Self::check_subscripted(self.bind_expr(operand)?, operand)?;
        let array_type = array.data_type;
        let mut bind_bound = |bound: Option<_>, default: i32| match bound {
            Some(bound) => self
                .bind_array_index(bound)
                .and_then(|bound| self.skip_for_null_array(bound, &array)),
            None => Ok(Expr::from_constant(Value::Int(default.into()), Type::Int4)),
        };
        let (lower, upper) = (bind_bound(lower, 1)?, bind_bound(upper, i32::MAX)?);
        let arguments = vec![array, lower, upper];
        Ok(create_internal_call(&internal::SLICE, arguments, array_type))
    }

    fn bind_cast(&mut self, operand: &ast::Expr, type_name: &ast::TypeName) -> SqlResult<Expr> {
        if let Some(integer) = self.bind_cast_through_bits(operand, type_name)? {
            return Ok(integer);
        }
        self.check_type_name(&type_name.name)?;
        let type_name = &*self.bind_type_name(type_name);
        let (value_type, type_modifier) = self.catalog.resolve_value_type(type_name)?;
        let target = value_type.get_type();
        let operand = match (&operand.kind, target.get_element_type()) {
            (Syntax::Array(elements), _) if let ValueType::CompositeArray(_) = value_type => {
                create_internal_call(&internal::ARRAY, self.bind_exprs(elements)?, target)
            }
            (Syntax::Array(elements), element_type @ Some(_)) => {
                self.bind_array(elements, element_type)?
            }
            (Syntax::Row(fields), _) if let ValueType::Row(id) = value_type => {
                self.infer_field_types(fields, id)?;
                self.bind_expr(operand)?
            }
            _ => self.bind_expr(operand)?,
        };
        if let ValueType::Row(id) | ValueType::CompositeArray(id) = value_type {
            return self.cast_to_rows(
                operand,
                id,
                value_type.describe(self.catalog),
                CastContext::Explicit,
            );
        }
        let Some(domain) = self.catalog.find_domain(type_name) else {
            let operand = self.erase_element_domain(operand);
            return self.cast(operand, target, type_modifier, CastContext::Explicit);
        };
        self.cast_to_domain(operand, domain, CastContext::Explicit)
    }

    fn bind_case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseBranch],
        otherwise: Option<&ast::Expr>,
    ) -> SqlResult<Expr> {
        let operand = operand.map(|operand| self.bind_expr(operand)).transpose()?;
        let mut operand = operand.map(|operand| self.resolve_unknown(operand)).transpose()?;
        let (mut tests, mut results) = (Vec::new(), Vec::new());
        for ast::CaseBranch { condition, result } in branches {
            let test = match operand {
                Some(_) => self.bind_expr(condition)?,
                None => self.bind_condition(condition, "CASE/WHEN")?,
            };
            tests.push(self.add_guard(test));
            results.push(self.bind_expr(result)?);
        }
        if let Some(operand) = operand.take_if(|operand| self.needs_pairs(operand, &tests)) {
            tests = tests
                .into_iter()
                .map(|value| self.compare_copy(&operand, value))
                .collect::<SqlResult<_>>()?;
        } else if let Some(operand) = &mut operand {
            self.unify_for_equality(operand, &mut tests)?;
        }
        let mut otherwise = match otherwise {
            Some(otherwise) => self.bind_expr(otherwise)?,
            None => Expr::from_constant(Value::Null, Type::Unknown),
        };
        // PostgreSQL gives the ELSE result the first say in the common type.
        let mut all_results: Vec<_> = std::iter::once(&mut otherwise).chain(&mut results).collect();
        let result_type = self.unify(&mut all_results, "CASE")?;
        check_no_set_call(all_results.into_iter().map(|result| &*result).chain(&tests), "CASE")?;
        let (operand, otherwise) = (operand.map(Box::new), Box::new(otherwise));
        let kind = ExprKind::Case {
            operand,
            branches: tests.into_iter().zip(results).collect(),
            otherwise,
        };
        Ok(Expr::from_descriptor(kind, result_type))
    }

    fn bind_coalesce(&mut self, operands: &[ast::Expr]) -> SqlResult<Expr> {
        let bind_operand = |operand| self.bind_expr(operand).map(|operand| self.add_guard(operand));
        let mut operands = operands.iter().map(bind_operand).collect::<SqlResult<Vec<_>>>()?;
        let result_type = self.unify(&mut operands.iter_mut().collect::<Vec<_>>(), "COALESCE")?;
        check_no_set_call(operands.iter(), "COALESCE")?;
        Ok(Expr::from_descriptor(ExprKind::Coalesce(operands), result_type))
    }

    fn bind_extreme(
        &mut self,
        builtin: &'static Builtin,
        keyword: &str,
        operands: &[ast::Expr],
    ) -> SqlResult<Expr> {
        let mut operands = self.bind_exprs(operands)?;
        let result_type = self.unify(&mut operands.iter_mut().collect::<Vec<_>>(), keyword)?;
        check_comparable(result_type.data_type)?;
        let call = create_internal_call(builtin, operands, result_type.data_type);
        self.prepare_comparing_call(call.with_type(result_type))
    }

    fn bind_value_function(
        &mut self,
        function: ValueFunction,
        precision: Option<i32>,
    ) -> SqlResult<Expr> {
        use ValueFunction::*;
        let name = match function {
            CurrentTime => {
                return Err(SqlError::unsupported("CURRENT_TIME, whose type is timetz,"));
            }
            CurrentTimestamp => "now",
            CurrentRole | User => "current_user",
            CurrentCatalog => "current_database",
            _ => function.get_name(),
        };
        let call = self.apply_function(name, Vec::new())?;
        let Some(precision) = precision else { return Ok(call) };
        let data_type = call.data_type;
        self.cast(call, data_type, data_type.encode_typmod(&[precision])?, CastContext::Explicit)
    }
}

pub(super) fn create_scalar_subquery(query: Query) -> Expr {
    let result_type = query.columns[0].get_type();
    Expr::from_descriptor(ExprKind::Subquery(Box::new(query)), result_type)
}

pub(super) fn get_array_type(element_type: Type) -> SqlResult<Type> {
    let array_type = element_type.get_array_type();
    array_type.ok_or_else(|| SqlError::unsupported(format!("an array of {element_type}")))
}

pub(super) fn check_no_set_call<'a>(
    mut exprs: impl Iterator<Item = &'a Expr>,
    construct: &str,
) -> SqlResult<()> {
    if exprs.any(|expr| expr.contains(&Expr::is_set_call)) {
        return Err(SqlError::unsupported(format!("a set-returning function in {construct}")));
    }
    Ok(())
}

/// Returns the only output of `query` if that is a `*` that affects neither the rows nor a name.
fn find_unused_star(query: &ast::Query) -> Option<&ast::SelectItem> {
    let ast::QueryBody::Select(select) = &query.body else { return None };
    let [star @ ast::SelectItem::Star { .. }] = &select.items[..] else { return None };
    let has_no_keys = select.distinct == ast::Distinct::All
        && select.grouping_sets.is_empty()
        && select.having.is_none()
        && query.order_by.is_empty();
    has_no_keys.then_some(star)
}
