//! Rewrites an expression of a table definition into the form that PostgreSQL stores.
//!
//! Constants get their types and values, implicit casts become explicit, and `IN` and `BETWEEN`
//! are expanded. The binder has accepted the expression before, and supplies the types.

use celldb_sql_catalog::{Bindings, BoundCall, Catalog, Object, PUBLIC_SCHEMA, StoredExpr, Table};
use celldb_sql_parser::ast::{
    CaseBranch, Expr, ExprKind, FunctionCall, Literal, QualifiedName, Quantifier, TypeName,
};
use celldb_sql_types::{
    Category, ResolvedCall, SqlResult, TimeZone, Type, check_interrupt, format_text, parse_text,
    resolve_function, resolve_operator, select_common_type, sql_error,
};

use super::printer::is_polymorphic_function;
use super::{Style, format_expression};
use crate::bind::{check_plain_call, find_built_in_signature};
use crate::environment::Environment;
use crate::schema_support::{bind_table_expression, create_stored_expression, record_expression};
use crate::system_catalog::{format_object_name, parse_stored_name};

/// Expanding nested `BETWEEN` doubles the size of an expression at each level.
const MAX_NODE_COUNT: usize = 20_000;

pub struct Canonicalizer<'a> {
    pub table: &'a Table,
    /// Gives `'now'` and timestamps without an offset their meaning.
    pub environment: &'a dyn Environment,
}

impl Canonicalizer<'_> {
    /// `literal_type` is the type of `expr` if that is a string literal.
    pub fn create_stored(&self, expr: &Expr, literal_type: Type) -> SqlResult<StoredExpr> {
        let mut expr = expr.clone();
        let mut node_count = 0;
        expr.visit_mut(&mut |node| {
            node_count += 1;
            if node_count <= MAX_NODE_COUNT {
                expand_syntax(node);
            }
        });
        if node_count > MAX_NODE_COUNT {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "the expression has more than {MAX_NODE_COUNT} nodes"
            ));
        }
        self.rewrite(&mut expr)?;
        if is_untyped(&expr) {
            self.coerce(&mut expr, Type::Unknown, literal_type)?;
        }
        create_stored_expression(
            &expr,
            self.table,
            self.environment.get_catalog(),
            Some(self.environment),
        )
    }

    fn get_type(&self, expr: &Expr) -> SqlResult<Type> {
        check_interrupt()?;
        Ok(bind_table_expression(expr, self.table, self.environment.get_catalog())?.data_type)
    }

    fn get_types(&self, operands: &[&mut Expr]) -> SqlResult<Vec<Type>> {
        operands.iter().map(|operand| self.get_type(operand)).collect()
    }

    fn rewrite(&self, expr: &mut Expr) -> SqlResult<()> {
        Self::distribute_array_cast(expr);
        expr.get_operands_mut().into_iter().try_for_each(|operand| self.rewrite(operand))?;
        match &mut expr.kind {
            ExprKind::Literal(literal @ (Literal::Integer(_) | Literal::Numeric(_))) => {
                let text =
                    format_expression(&ExprKind::Literal(literal.clone()).into(), Style::Full)?;
                *expr = self.create_constant(&text, self.get_type(expr)?)?;
            }
            ExprKind::Cast { operand, type_name } => {
                *expr = self.rewrite_cast(operand, type_name)?
            }
            ExprKind::Unary { operator, operand } => {
                self.coerce_operands(operator, vec![operand])?
            }
            ExprKind::Binary { operator, left, right } => {
                self.coerce_operands(operator, vec![left, right])?;
            }
            ExprKind::IsDistinct { left, right, .. } | ExprKind::NullIf(left, right) => {
                self.coerce_operands("=", vec![left, right])?;
            }
            ExprKind::QuantifiedArray { operator, left, array, .. } => {
                self.coerce_quantified(operator, left, array)?;
            }
            ExprKind::InList { operand, list, is_negated } => {
                *expr = self.rewrite_in_list(operand, std::mem::take(list), *is_negated)?;
            }
            ExprKind::Function(call) => self.coerce_arguments(call)?,
            ExprKind::Case { operand, branches, otherwise } => {
                let null = || Box::new(ExprKind::Literal(Literal::Null).into());
                self.rewrite_case(
                    operand.as_deref(),
                    branches,
                    otherwise.get_or_insert_with(null),
                )?;
            }
            ExprKind::Array(operands)
            | ExprKind::Coalesce(operands)
            | ExprKind::Greatest(operands)
            | ExprKind::Least(operands) => self.unify(operands.iter_mut().collect())?,
            _ => {}
        }
        Ok(())
    }

    /// The cast in `ARRAY['a']::status[]` applies to each element.
    fn distribute_array_cast(expr: &mut Expr) {
        if let ExprKind::Cast { operand, type_name } = &mut expr.kind
            && let ExprKind::Array(elements) = &mut operand.kind
            && type_name.is_array
        {
            for element in elements {
                *element = create_cast(
                    element.clone(),
                    TypeName { is_array: false, ..*type_name.clone() },
                );
            }
        }
    }

    fn rewrite_cast(&self, operand: &mut Expr, type_name: &TypeName) -> SqlResult<Expr> {
        let catalog = self.environment.get_catalog();
        if type_name.is_bit_string()
            || matches!(catalog.find_type(&type_name.name), Some(Object::Composite(_)))
        {
            return Ok(create_cast(operand.clone(), type_name.clone()));
        }
        if let Some(domain) = catalog.find_domain(type_name) {
            if is_untyped(operand) {
                self.coerce(operand, Type::Unknown, domain.data_type)?;
            }
            return Ok(create_cast(operand.clone(), type_name.clone()));
        }
        let (target, _) = catalog.resolve_type(type_name)?;
        if matches!(&operand.kind, ExprKind::Array(elements) if elements.is_empty())
            || matches!(&operand.kind, ExprKind::Cast { type_name, .. } if type_name.is_bit_string())
        {
            return Ok(create_cast(operand.clone(), type_name.clone()));
        }
        let source = self.get_type(operand)?;
        if type_name.modifiers.is_empty() || is_untyped(operand) {
            self.coerce(operand, source, target)?;
        }
        if type_name.modifiers.is_empty() {
            return Ok(operand.clone());
        }
        // A constant and its modifier are one cast: `'a'::varchar(3)`.
        Ok(match &operand.kind {
            ExprKind::Cast { operand: literal, .. } if source == Type::Unknown => {
                create_cast((**literal).clone(), type_name.clone())
            }
            _ => create_cast(operand.clone(), type_name.clone()),
        })
    }

    /// Converts `expr` from `source` to `target`.
    fn coerce(&self, expr: &mut Expr, source: Type, target: Type) -> SqlResult<()> {
        if source != target && target.get_category() != Category::Pseudo {
            *expr = match &expr.kind {
                ExprKind::Literal(Literal::String(text)) => self.create_constant(text, target)?,
                _ => create_cast(
                    expr.clone(),
                    create_type_name(target, self.environment.get_catalog()),
                ),
            };
        }
        Ok(())
    }

    /// Returns a plain literal if it would be read back as `data_type`, and otherwise a cast.
    fn create_constant(&self, input: &str, data_type: Type) -> SqlResult<Expr> {
        let text = if data_type.is_object_id() && data_type != Type::Oid {
            let oid = parse_stored_name(input, data_type, self.environment.get_catalog())?;
            format_object_name(oid, data_type, self.environment.get_catalog())
        } else {
            format_text(&parse_text(input, data_type, self.environment)?, &TimeZone::default())
        };
        let is_unsigned = text.starts_with(|character: char| character.is_ascii_digit());
        let literal = match data_type {
            Type::Bool => Literal::Boolean(text == "t"),
            Type::Int4 if let Ok(value @ 0..) = text.parse() => Literal::Integer(value),
            Type::Numeric if is_unsigned && text.contains('.') => Literal::Numeric(text),
            _ => {
                let literal = ExprKind::Literal(Literal::String(text)).into();
                return Ok(create_cast(
                    literal,
                    create_type_name(data_type, self.environment.get_catalog()),
                ));
            }
        };
        Ok(ExprKind::Literal(literal).into())
    }

    fn coerce_all(
        &self,
        operands: Vec<&mut Expr>,
        sources: &[Type],
        targets: &[Type],
    ) -> SqlResult<()> {
        let mut conversions = operands.into_iter().zip(sources.iter().zip(targets));
        conversions
            .try_for_each(|(operand, (&source, &target))| self.coerce(operand, source, target))
    }

    /// Converts `operands` to their common type.
    fn unify(&self, operands: Vec<&mut Expr>) -> SqlResult<()> {
        let types = self.get_types(&operands)?;
        let common_type = select_common_type(&types, "the expression's")?;
        self.coerce_all(operands, &types, &vec![common_type; types.len()])
    }

    fn coerce_operands(&self, operator: &str, operands: Vec<&mut Expr>) -> SqlResult<()> {
        if operands.iter().any(|operand| matches!(operand.kind, ExprKind::Row(_))) {
            return Ok(());
        }
        let types = self.get_types(&operands)?;
        self.coerce_all(operands, &types, &get_operand_types(operator, &types)?)
    }

    fn coerce_quantified(
        &self,
        operator: &str,
        left: &mut Expr,
        array: &mut Expr,
    ) -> SqlResult<()> {
        let sources = [self.get_type(left)?, self.get_type(array)?];
        let element_type = sources[1].get_element_type().unwrap_or(Type::Unknown);
        let mut targets = get_operand_types(operator, &[sources[0], element_type])?;
        targets[1] = targets[1].get_array_type().unwrap_or(sources[1]);
        self.coerce_all(vec![left, array], &sources, &targets)
    }

    fn rewrite_in_list(
        &self,
        operand: &Expr,
        mut list: Vec<Expr>,
        is_negated: bool,
    ) -> SqlResult<Expr> {
        let mut left = operand.clone();
        let mut types = vec![self.get_type(operand)?];
        types.extend(self.get_types(&list.iter_mut().collect::<Vec<_>>())?);
        let common_types = vec![select_common_type(&types, "IN")?; list.len()];
        self.coerce_all(list.iter_mut().collect(), &types[1..], &common_types)?;
        let mut array = ExprKind::Array(list).into();
        let (operator, quantifier) =
            if is_negated { ("<>", Quantifier::All) } else { ("=", Quantifier::Any) };
        self.coerce_quantified(operator, &mut left, &mut array)?;
        let (operator, left, array) = (operator.to_owned(), Box::new(left), Box::new(array));
        Ok(ExprKind::QuantifiedArray { operator, quantifier, left, array }.into())
    }

    fn is_built_in(&self, call: &FunctionCall) -> SqlResult<bool> {
        let expr = ExprKind::Function(Box::new(call.clone())).into();
        let calls =
            record_expression(&expr, self.table, self.environment.get_catalog())?.bindings.calls;
        Ok(matches!(calls.get(&call.name.position.0), None | Some(BoundCall::BuiltIn)))
    }

    fn coerce_arguments(&self, call: &mut FunctionCall) -> SqlResult<()> {
        let is_built_in = self.is_built_in(call)?;
        let name = call.name.name.as_str();
        let arguments: Vec<_> = call.arguments.iter_mut().collect();
        let sources = self.get_types(&arguments)?;
        if !is_built_in {
            // `public` is kept only where a built-in function would hide the one that is meant.
            call.name.schema.take_if(|schema| {
                schema == PUBLIC_SCHEMA && find_built_in_signature(name, &sources).is_none()
            });
            return Ok(());
        }
        // `pg_catalog` is kept only where a user's function could capture the call.
        call.name.schema.take_if(|_| {
            is_polymorphic_function(name)
                && self.environment.get_catalog().get_functions().all(|other| other.name != name)
        });
        let targets = match name {
            "nextval" | "currval" | "setval" => vec![Type::Regclass],
            "current_setting" => vec![Type::Text],
            // The arguments of the binder's other functions stay as they are written.
            _ => resolve_function(name, &sources).map(get_stored_types).unwrap_or_default(),
        };
        self.coerce_all(arguments, &sources, &targets)
    }

    fn rewrite_case(
        &self,
        operand: Option<&Expr>,
        branches: &mut [CaseBranch],
        otherwise: &mut Expr,
    ) -> SqlResult<()> {
        if let Some(operand) = operand {
            for branch in branches.iter_mut().filter(|branch| is_untyped(&branch.condition)) {
                self.coerce_operands("=", vec![&mut operand.clone(), &mut branch.condition])?;
            }
        }
        let results = branches.iter_mut().map(|branch| &mut branch.result);
        self.unify([otherwise].into_iter().chain(results).collect())
    }
}

/// Rewrites the names in `expr`, so that they have the meaning of `bindings` in `catalog`.
pub fn qualify_names(expr: &mut Expr, bindings: &Bindings, catalog: &Catalog) {
    expr.visit_mut(&mut |node| match &mut node.kind {
        ExprKind::Cast { type_name, .. } => {
            let position = type_name.name.position;
            if let Some(name) =
                bindings.types.get(&position.0).and_then(|&id| catalog.find_type_name(id))
            {
                type_name.name = QualifiedName { position, ..name };
            }
        }
        ExprKind::Function(call) => {
            if let Some(BoundCall::User { function_id, .. }) =
                bindings.calls.get(&call.name.position.0)
            {
                call.name.schema = Some(catalog.get_schema_name(*function_id).to_owned());
            }
        }
        ExprKind::Literal(Literal::String(text)) => {
            if let Some(literal) = bindings.literals.get(&node.position.0) {
                *text = literal.format(catalog, |oid, kind| format_object_name(oid, kind, catalog));
            }
        }
        _ => {}
    });
}

/// Replaces each call of an enum's name on a literal by the cast that it stands for.
pub fn expand_enum_calls(expr: &mut Expr, catalog: &Catalog) {
    expr.visit_mut(&mut |node| {
        if let ExprKind::Function(call) = &node.kind
            && let [operand] = &call.arguments[..]
            && is_untyped(operand)
            && let Some(Object::Enum(_)) = catalog.find_type(&call.name)
            && check_plain_call(call).is_ok()
            && catalog.find_functions(&call.name).is_empty()
            && find_built_in_signature(&call.name.name, &[Type::Unknown]).is_none()
        {
            let name = call.name.clone();
            let type_name = TypeName { name, modifiers: Vec::new(), is_array: false };
            node.kind = create_cast(operand.clone(), type_name).kind;
        }
    });
}

/// Returns the types to which the arguments of `call` are converted, where `"any"` means none.
fn get_stored_types(call: ResolvedCall) -> Vec<Type> {
    let parameter_types = call.function.parameter_types;
    let get_type =
        |(index, argument_type)| match parameter_types.get(index).or(parameter_types.last()) {
            Some(Type::Any) => Type::Any,
            _ => argument_type,
        };
    call.argument_types.into_iter().enumerate().map(get_type).collect()
}

/// Returns the types to which the operands of `operator` are converted. PostgreSQL has operators
/// for most pairs of integer types, and for pairs of date and timestamp types.
fn get_operand_types(operator: &str, types: &[Type]) -> SqlResult<Vec<Type>> {
    let are_integers = operator != "%" && types.iter().all(|data_type| data_type.is_integer());
    let are_times = operator != "-" && types.iter().all(|t| t.get_category() == Category::DateTime);
    if are_integers || are_times {
        return Ok(types.to_vec());
    }
    Ok(resolve_operator(operator, types)?.argument_types)
}

/// Replaces syntax that PostgreSQL stores as a combination of simpler operations.
fn expand_syntax(expr: &mut Expr) {
    let compare = |left: &Expr, operator: &str, right: &Expr| {
        let (left, right) = (Box::new(left.clone()), Box::new(right.clone()));
        Expr::from(ExprKind::Binary { operator: operator.to_owned(), left, right })
    };
    let combine =
        |is_and, operands| if is_and { ExprKind::And(operands) } else { ExprKind::Or(operands) };
    expr.kind = match &expr.kind {
        &ExprKind::Between { ref operand, ref low, ref high, is_negated, is_symmetric } => {
            let (lower, upper) = if is_negated { ("<", ">") } else { (">=", "<=") };
            let test = |low, high| {
                combine(
                    !is_negated,
                    vec![compare(operand, lower, low), compare(operand, upper, high)],
                )
            };
            match is_symmetric {
                true => combine(is_negated, vec![test(low, high).into(), test(high, low).into()]),
                false => test(low, high),
            }
        }
        ExprKind::InList { operand, list, is_negated } if !is_array_comparison(operand, list) => {
            let operator = if *is_negated { "<>" } else { "=" };
            match list.as_slice() {
                [item] => compare(operand, operator, item).kind,
                _ => combine(
                    *is_negated,
                    list.iter().map(|i| compare(operand, operator, i)).collect(),
                ),
            }
        }
        ExprKind::IsDistinct { left, right, is_negated: true } => {
            let (left, right) = (left.clone(), right.clone());
            ExprKind::Not(Box::new(ExprKind::IsDistinct { left, right, is_negated: false }.into()))
        }
        _ => return,
    };
}

/// Returns whether `operand IN (list)` is stored as `operand = ANY (ARRAY[list])`.
fn is_array_comparison(operand: &Expr, list: &[Expr]) -> bool {
    let is_column = |item: &Expr| matches!(item.kind, ExprKind::Column { .. });
    list.len() > 1 && !matches!(operand.kind, ExprKind::Row(_)) && !list.iter().any(is_column)
}

fn is_untyped(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Literal(Literal::String(_) | Literal::Null))
}

pub(super) fn create_type_name(data_type: Type, catalog: &Catalog) -> TypeName {
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    let name = catalog.find_type_name(element_type.get_oid());
    let name = name.unwrap_or_else(|| QualifiedName::new(element_type.get_name()));
    let is_array = element_type != data_type;
    TypeName { name, modifiers: Vec::new(), is_array }
}

pub(super) fn create_cast(operand: Expr, type_name: TypeName) -> Expr {
    ExprKind::Cast { operand: Box::new(operand), type_name: Box::new(type_name) }.into()
}
