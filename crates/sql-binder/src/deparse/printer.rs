//! Prints a canonical expression as `pg_get_expr` does.

use celldb_sql_catalog::SYSTEM_SCHEMA;
use celldb_sql_parser::ast::{
    CaseBranch, Collation, Expr, ExprKind, FunctionCall, IsTest, Literal, Quantifier, TypeName,
};
use celldb_sql_parser::{quote_identifier, quote_literal};
use celldb_sql_types::{Category, NO_TYPMOD, SqlError, SqlResult, Type, list_functions};

/// Returns whether a built-in function `name` has a parameter of a pseudo-type. Only the schema
/// then keeps a user's function with the exact types from capturing a call.
pub(super) fn is_polymorphic_function(name: &str) -> bool {
    let namesakes = list_functions().iter().filter(|function| function.name == name);
    namesakes
        .flat_map(|function| function.parameter_types)
        .any(|data_type| data_type.get_category() == Category::Pseudo)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// Every operation is in parentheses. This is the stored form.
    Full,
    /// Parentheses are omitted where PostgreSQL's pretty printing omits them.
    Pretty,
}

/// The kind of node whose operand is being printed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Parent {
    And,
    Or,
    Not,
    /// One of `+ - * / %`, with its precedence, and whether this is its left operand.
    Arithmetic(u8, bool),
    Other,
}

pub fn format_expression(expr: &Expr, style: Style) -> SqlResult<String> {
    style.format(expr)
}

impl Style {
    fn format(self, expr: &Expr) -> SqlResult<String> {
        let operation = match &expr.kind {
            ExprKind::Unary { operator, operand } => {
                format!("{operator} {}", self.format_operand(operand, Parent::Other)?)
            }
            ExprKind::Binary { operator, left, right } => {
                self.format_infix(left, operator, right)?
            }
            ExprKind::IsDistinct { left, right, is_negated: false } => {
                self.format_infix(left, "IS DISTINCT FROM", right)?
            }
            ExprKind::And(operands) => self.format_chain(operands, Parent::And)?.join(" AND "),
            ExprKind::Or(operands) => self.format_chain(operands, Parent::Or)?.join(" OR "),
            ExprKind::Not(operand) => format!("NOT {}", self.format_operand(operand, Parent::Not)?),
            ExprKind::Is { operand, test, is_negated } => {
                let operand = self.format_operand(operand, Parent::Other)?;
                let negation = if *is_negated { "NOT " } else { "" };
                format!("{operand} IS {negation}{}", get_test_keyword(*test))
            }
            ExprKind::QuantifiedArray { operator, quantifier, left, array } => {
                let left = self.format_operand(left, Parent::Other)?;
                let keyword = if *quantifier == Quantifier::Any { "ANY" } else { "ALL" };
                format!("{left} {operator} {keyword} ({})", self.format(array)?)
            }
            ExprKind::Collate(operand, collation) => {
                let name = if *collation == Collation::Ascii { "C" } else { "default" };
                format!("{} COLLATE \"{name}\"", self.format_operand(operand, Parent::Other)?)
            }
            _ => return self.format_primary(expr),
        };
        Ok(if self == Self::Full { format!("({operation})") } else { operation })
    }

    /// Prints an expression that has no operator at the top.
    fn format_primary(self, expr: &Expr) -> SqlResult<String> {
        Ok(match &expr.kind {
            ExprKind::Literal(literal) => format_literal(literal),
            ExprKind::Column { name, .. } => quote_identifier(name).into_owned(),
            ExprKind::Cast { operand, type_name } => self.format_cast(operand, type_name)?,
            ExprKind::Function(call) => self.format_call(call)?,
            ExprKind::Array(elements) => format!("ARRAY[{}]", self.format_list(elements)?),
            ExprKind::Row(fields) => format!("ROW({})", self.format_list(fields)?),
            ExprKind::Coalesce(operands) => format!("COALESCE({})", self.format_list(operands)?),
            ExprKind::Greatest(operands) => format!("GREATEST({})", self.format_list(operands)?),
            ExprKind::Least(operands) => format!("LEAST({})", self.format_list(operands)?),
            ExprKind::NullIf(left, right) => {
                format!("NULLIF({}, {})", self.format(left)?, self.format(right)?)
            }
            ExprKind::Subscript { operand, index } => match operand.kind {
                ExprKind::Column { .. } => {
                    format!("{}[{}]", self.format(operand)?, self.format(index)?)
                }
                _ => format!("({})[{}]", self.format(operand)?, self.format(index)?),
            },
            ExprKind::Field { operand, name } => {
                format!("({}).{}", self.format(operand)?, quote_identifier(name))
            }
            ExprKind::Case { operand, branches, otherwise } => {
                self.format_case(operand.as_deref(), branches, otherwise.as_deref())?
            }
            ExprKind::ValueFunction { function, precision } => {
                let precision = precision.map(|digits| format!("({digits})")).unwrap_or_default();
                function.get_name().to_ascii_uppercase() + &precision
            }
            _ => {
                let error = SqlError::unsupported("this kind of expression in a table definition");
                return Err(error.with_position(expr.position.0));
            }
        })
    }

    fn format_operand(self, operand: &Expr, parent: Parent) -> SqlResult<String> {
        let text = self.format(operand)?;
        let has_parentheses = self == Self::Pretty && needs_parentheses(operand, parent);
        Ok(if has_parentheses { format!("({text})") } else { text })
    }

    fn format_infix(self, left: &Expr, operator: &str, right: &Expr) -> SqlResult<String> {
        let get_parent = |is_left| match get_arithmetic_precedence(operator) {
            Some(precedence) => Parent::Arithmetic(precedence, is_left),
            None => Parent::Other,
        };
        let left = self.format_operand(left, get_parent(true))?;
        Ok(format!("{left} {operator} {}", self.format_operand(right, get_parent(false))?))
    }

    fn format_chain(self, operands: &[Expr], parent: Parent) -> SqlResult<Vec<String>> {
        operands.iter().map(|operand| self.format_operand(operand, parent)).collect()
    }

    fn format_each(self, items: &[Expr]) -> SqlResult<Vec<String>> {
        items.iter().map(|item| self.format(item)).collect()
    }

    fn format_list(self, items: &[Expr]) -> SqlResult<String> {
        Ok(self.format_each(items)?.join(", "))
    }

    fn format_cast(self, operand: &Expr, type_name: &TypeName) -> SqlResult<String> {
        let is_constant = match &operand.kind {
            ExprKind::Literal(Literal::String(_) | Literal::Null) => true,
            ExprKind::Literal(Literal::Numeric(_)) => type_name.name.name == "numeric",
            ExprKind::Array(elements) => elements.is_empty(),
            _ => false,
        };
        let text = self.format_operand(operand, Parent::Other)?;
        let type_name = format_type_name(type_name)?;
        Ok(match self == Self::Full && !is_constant {
            true => format!("({text})::{type_name}"),
            false => format!("{text}::{type_name}"),
        })
    }

    /// The parser qualifies a function with `pg_catalog` if it was written in special syntax.
    fn format_call(self, call: &FunctionCall) -> SqlResult<String> {
        let mut arguments = self.format_each(&call.arguments)?;
        let is_system_call = call.name.schema.as_deref() == Some("pg_catalog");
        let special_name = if is_system_call { call.name.name.as_str() } else { "" };
        let trim_side = match special_name {
            "btrim" => Some("BOTH"),
            "ltrim" => Some("LEADING"),
            "rtrim" => Some("TRAILING"),
            _ => None,
        };
        Ok(match (special_name, trim_side, arguments.as_slice()) {
            (_, Some(side), [string]) => format!("TRIM({side} FROM {string})"),
            (_, Some(side), [string, set]) => format!("TRIM({side} {set} FROM {string})"),
            ("timezone", _, [zone, _]) => {
                let value = self.format_operand(&call.arguments[1], Parent::Other)?;
                format!("({value} AT TIME ZONE {zone})")
            }
            ("position", _, [string, part]) => format!("POSITION(({part}) IN ({string}))"),
            ("substring", _, [string, start]) => format!("SUBSTRING({string} FROM {start})"),
            ("substring", _, [string, start, length]) => {
                format!("SUBSTRING({string} FROM {start} FOR {length})")
            }
            ("extract", _, [_, value]) if let Some(field) = get_string(&call.arguments[0]) => {
                format!("EXTRACT({} FROM {value})", quote_identifier(field))
            }
            _ => {
                for (name, value) in &call.named_arguments {
                    arguments.push(format!(
                        "{} => {}",
                        quote_identifier(name),
                        self.format(value)?
                    ));
                }
                if let Some(last) = arguments.last_mut().filter(|_| call.is_variadic) {
                    last.insert_str(0, "VARIADIC ");
                }
                let schema = call.name.schema.iter().filter(|&schema| {
                    schema != SYSTEM_SCHEMA || is_polymorphic_function(&call.name.name)
                });
                let names = schema.chain([&call.name.name]).map(|name| quote_identifier(name));
                format!("{}({})", names.collect::<Vec<_>>().join("."), arguments.join(", "))
            }
        })
    }

    fn format_case(
        self,
        operand: Option<&Expr>,
        branches: &[CaseBranch],
        otherwise: Option<&Expr>,
    ) -> SqlResult<String> {
        let mut text = "\nCASE".to_owned();
        if let Some(operand) = operand {
            text += &format!(" {}", self.format(operand)?);
        }
        for CaseBranch { condition, result } in branches {
            text +=
                &format!("\n    WHEN {} THEN {}", self.format(condition)?, self.format(result)?);
        }
        if let Some(otherwise) = otherwise {
            text += &format!("\n    ELSE {}", self.format(otherwise)?);
        }
        Ok(text + "\nEND")
    }
}

/// Decides for [`Style::Pretty`].
fn needs_parentheses(operand: &Expr, parent: Parent) -> bool {
    let is_boolean_parent = matches!(parent, Parent::And | Parent::Or | Parent::Not);
    match (&operand.kind, parent) {
        (ExprKind::Binary { operator, .. }, Parent::Arithmetic(parent_precedence, is_left)) => {
            get_arithmetic_precedence(operator).is_none_or(|precedence| {
                precedence < parent_precedence || (precedence == parent_precedence && !is_left)
            })
        }
        (ExprKind::Binary { .. } | ExprKind::Unary { .. }, _) => !is_boolean_parent,
        (ExprKind::Is { .. } | ExprKind::IsDistinct { .. }, _) => !is_boolean_parent,
        (ExprKind::And(_) | ExprKind::Not(_), _) => !matches!(parent, Parent::And | Parent::Or),
        (ExprKind::Or(_), _) => parent != Parent::Or,
        (ExprKind::QuantifiedArray { .. } | ExprKind::Collate(..), _) => true,
        // A cast of text that a JSON operator extracts is a conversion through text, not a call.
        (ExprKind::Cast { operand, .. }, _) => {
            matches!(&operand.kind, ExprKind::Binary { operator, .. } if operator.ends_with(">>"))
        }
        _ => false,
    }
}

fn get_arithmetic_precedence(operator: &str) -> Option<u8> {
    match operator {
        "+" | "-" => Some(0),
        "*" | "/" | "%" => Some(1),
        _ => None,
    }
}

fn get_test_keyword(test: IsTest) -> &'static str {
    match test {
        IsTest::Null => "NULL",
        IsTest::True => "TRUE",
        IsTest::False => "FALSE",
        IsTest::Unknown => "UNKNOWN",
    }
}

/// Returns the text of a string constant.
fn get_string(expr: &Expr) -> Option<&str> {
    match &expr.kind {
        ExprKind::Literal(Literal::String(text)) => Some(text),
        ExprKind::Cast { operand, type_name } if type_name.name.name == "text" => {
            get_string(operand)
        }
        _ => None,
    }
}

fn format_literal(literal: &Literal) -> String {
    match literal {
        Literal::Null => "NULL".to_owned(),
        Literal::Boolean(value) => value.to_string(),
        Literal::Integer(value) => value.to_string(),
        Literal::Numeric(text) => text.clone(),
        Literal::String(text) => quote_literal(text),
    }
}

fn format_type_name(TypeName { name, modifiers, is_array }: &TypeName) -> SqlResult<String> {
    let element_name = match (Type::from_name(&name.name), modifiers.as_slice()) {
        // `character` would mean `character(1)`.
        (Some(Type::Bpchar), []) => "bpchar".to_owned(),
        (Some(data_type), []) => data_type.format_with_typmod(NO_TYPMOD),
        (Some(data_type), _) => data_type.format_with_typmod(data_type.encode_typmod(modifiers)?),
        (None, [length]) if name.name == "bit" => format!("bit({length})"),
        (None, _) => name.quote(),
    };
    Ok(element_name + if *is_array { "[]" } else { "" })
}
