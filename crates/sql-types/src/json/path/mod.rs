//! The type `jsonpath`. A value is the canonical text of its expression.

mod evaluation;
mod parser;
mod printer;

use self::evaluation::evaluate_path;
use self::parser::parse_path;
use super::Jsonb;
use crate::function::into_rows;
use crate::function::registry::Registry;
use crate::{Context, SqlResult, Value};

#[derive(Debug)]
struct Path {
    is_strict: bool,
    root: Node,
}

#[derive(Debug)]
enum Node {
    Literal(Jsonb),
    /// `$`
    Root,
    /// `@`
    Current,
    Last,
    Variable(String),
    Access(Box<Node>, Vec<Step>),
    /// A prefix `+` or `-`.
    Sign(&'static str, Box<Node>),
    Arithmetic(&'static str, Box<[Node; 2]>),
    Comparison(&'static str, Box<[Node; 2]>),
    /// `&&` or `||`.
    Logical(&'static str, Box<[Node; 2]>),
    Not(Box<Node>),
    IsUnknown(Box<Node>),
    Exists(Box<Node>),
    StartsWith(Box<[Node; 2]>),
    LikeRegex {
        operand: Box<Node>,
        pattern: String,
        ignores_case: bool,
    },
}

#[derive(Debug)]
enum Step {
    Key(String),
    AllKeys,
    AllElements,
    /// `.**`, with its first and last level.
    Descendants(u32, u32),
    Subscripts(Vec<(Node, Option<Node>)>),
    Filter(Node),
    Method(&'static str),
}

/// The level `last` of [`Step::Descendants`].
const LAST_LEVEL: u32 = u32::MAX;

impl Node {
    fn is_predicate(&self) -> bool {
        use Node::*;
        !matches!(
            self,
            Literal(_)
                | Root
                | Current
                | Last
                | Variable(_)
                | Access(..)
                | Sign(..)
                | Arithmetic(..)
        )
    }
}

pub(crate) fn normalize_path(input: &str) -> SqlResult<String> {
    Ok(parse_path(input)?.to_string())
}

/// The arguments that all functions share.
#[derive(Clone, Copy)]
struct Query<'a> {
    target: &'a Jsonb,
    path: &'a str,
    variables: Option<&'a Jsonb>,
    /// Suppresses the errors that depend on the content of `target`.
    is_silent: bool,
    context: &'a dyn Context,
}

impl<'a> Query<'a> {
    fn new(
        target: &'a Jsonb,
        path: &'a str,
        (variables, is_silent): (Option<&'a Jsonb>, bool),
        context: &'a dyn Context,
    ) -> Self {
        Self { target, path, variables, is_silent, context }
    }

    /// Also returns whether the evaluation has ended without a suppressed error.
    fn find_items(self, stops_at_first: bool) -> SqlResult<(Vec<Jsonb>, bool)> {
        if self.variables.is_some_and(|variables| !matches!(variables, Jsonb::Object(_))) {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object"));
        }
        evaluate_path(&parse_path(self.path)?, self, stops_at_first)
    }

    fn list_values(self) -> SqlResult<Vec<Value>> {
        self.find_items(false)?
            .0
            .into_iter()
            .map(|item| item.try_into().map(Value::Jsonb))
            .collect()
    }

    fn test_existence(self) -> SqlResult<Option<bool>> {
        let (items, is_complete) = self.find_items(true)?;
        Ok(is_complete.then_some(!items.is_empty()))
    }

    fn test_match(self) -> SqlResult<Option<bool>> {
        match self.find_items(false)?.0[..] {
            [Jsonb::Bool(result)] => Ok(Some(result)),
            [Jsonb::Null] => Ok(None),
            _ if self.is_silent => Ok(None),
            _ => Err(sql_error!(
                SINGLETON_SQL_JSON_ITEM_REQUIRED,
                "single boolean result is expected"
            )),
        }
    }
}

pub(super) fn register_functions(registry: &mut Registry) {
    macro_rules! define_overloads {
        ($(($($name:ident: $type:ident),*) => $options:expr;)+) => {$(
            define_functions! { registry, context;
                "jsonb_path_exists"(target: Jsonb, path: Jsonpath $(, $name: $type)*)
                    -> Nullable<Bool> = Query::new(target, path, $options, context).test_existence()?;
                "jsonb_path_match"(target: Jsonb, path: Jsonpath $(, $name: $type)*)
                    -> Nullable<Bool> = Query::new(target, path, $options, context).test_match()?;
                "jsonb_path_query_array"(target: Jsonb, path: Jsonpath $(, $name: $type)*) -> Jsonb =
                    Jsonb::Array(Query::new(target, path, $options, context).find_items(false)?.0);
                "jsonb_path_query_first"(target: Jsonb, path: Jsonpath $(, $name: $type)*)
                    -> Nullable<Jsonb> =
                    Query::new(target, path, $options, context).find_items(false)?.0.into_iter().next();
            }
            define_set_functions! { registry, context;
                "jsonb_path_query"(target: Jsonb, path: Jsonpath $(, $name: $type)*) -> Jsonb =
                    into_rows(Query::new(target, path, $options, context).list_values()?);
            }
        )+};
    }
    define_overloads! {
        () => (Some(&Jsonb::Object(Vec::new())), false);
        (variables: Jsonb) => (Some(variables), false);
        (variables: Jsonb, is_silent: Bool) => (Some(variables), is_silent);
    }
    define_functions! { registry, context;
        "@?"(target: Jsonb, path: Jsonpath) -> Nullable<Bool> =
            Query::new(target, path, (None, true), context).test_existence()?;
        "@@"(target: Jsonb, path: Jsonpath) -> Nullable<Bool> =
            Query::new(target, path, (None, true), context).test_match()?;
    }
}
