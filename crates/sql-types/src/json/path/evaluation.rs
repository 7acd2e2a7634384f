//! Evaluates a `jsonpath`. Each step passes its items on one at a time, which decides the first error.

use std::borrow::Cow;
use std::cmp::Ordering;

use super::{LAST_LEVEL, Node, Path, Query, Step};
use crate::json::find_member;
use crate::json::limits::JsonbSize;
use crate::text::regex::is_match;
use crate::{
    Jsonb, Numeric, SqlError, SqlResult, Type, Value, cast_value, count_steps, resolve_function,
};

enum Interruption {
    /// An error that depends on the document. Predicates and the silent mode suppress it.
    Suppressible(SqlError),
    Fatal(SqlError),
    /// The consumer needs no further item.
    Stop,
}

impl From<SqlError> for Interruption {
    fn from(error: SqlError) -> Self {
        Self::Fatal(error)
    }
}

type Outcome<T = ()> = Result<T, Interruption>;
type Item<'a> = Cow<'a, Jsonb>;
type Consumer<'a, 'c> = &'c mut dyn FnMut(Item<'a>) -> Outcome;

macro_rules! suppressible_error {
    ($($arguments:tt)+) => { Interruption::Suppressible(sql_error!($($arguments)+)) };
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    query: Query<'a>,
    is_strict: bool,
    /// Holds in the lax mode, and after `.**`.
    ignores_structure: bool,
    current: &'a Jsonb,
    last_index: i64,
}

/// Also returns whether no error was suppressed.
pub(super) fn evaluate_path(
    path: &Path,
    query: Query,
    stops_at_first: bool,
) -> SqlResult<(Vec<Jsonb>, bool)> {
    let (is_strict, current) = (path.is_strict, query.target);
    let scope = Scope { query, is_strict, ignores_structure: !is_strict, current, last_index: 0 };
    let (mut items, mut size) = (Vec::new(), JsonbSize::default());
    let mut collect_item = |item: Item| {
        size.add_tree(&item)?;
        items.push(item.copy()?);
        if stops_at_first && !is_strict { Err(Interruption::Stop) } else { Ok(()) }
    };
    let outcome = match stops_at_first {
        true => scope.visit_existing_items(&path.root, &mut collect_item),
        false => scope.visit_items(&path.root, &mut collect_item),
    };
    match outcome {
        Ok(()) | Err(Interruption::Stop) => Ok((items, true)),
        Err(Interruption::Suppressible(_)) if query.is_silent => Ok((items, false)),
        Err(Interruption::Suppressible(error) | Interruption::Fatal(error)) => Err(error),
    }
}

/// Returns `None` for a suppressible error.
fn suppress_error<T>(outcome: Outcome<T>) -> Outcome<Option<T>> {
    match outcome {
        Err(Interruption::Suppressible(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn compare_items(symbol: &str, left: &Jsonb, right: &Jsonb) -> Option<bool> {
    let ordering = match (left, right) {
        (Jsonb::Null, Jsonb::Null) => Ordering::Equal,
        (Jsonb::Null, _) | (_, Jsonb::Null) => return Some(symbol == "!="),
        _ if left.is_scalar() && left.get_rank() == right.get_rank() => left.compare_nested(right),
        _ => return None,
    };
    Some(match symbol {
        "==" => ordering.is_eq(),
        "!=" => ordering.is_ne(),
        "<" => ordering.is_lt(),
        "<=" => ordering.is_le(),
        ">" => ordering.is_gt(),
        _ => ordering.is_ge(),
    })
}

impl<'a> Scope<'a> {
    fn visit_items(self, node: &'a Node, consume: Consumer<'a, '_>) -> Outcome {
        count_steps(1)?;
        let computed = match node {
            Node::Literal(literal) => return consume(Cow::Borrowed(literal)),
            Node::Root => return consume(Cow::Borrowed(self.query.target)),
            Node::Current => return consume(Cow::Borrowed(self.current)),
            Node::Variable(name) => return consume(Cow::Borrowed(self.get_variable(name)?)),
            Node::Access(base, steps) => {
                return self
                    .visit_items(base, &mut |item| self.apply_steps(steps, item, true, consume));
            }
            Node::Sign(symbol, operand) => {
                return self.list_operands(operand)?.iter().try_for_each(|item| match &**item {
                    Jsonb::Number(number) => {
                        consume(Cow::Owned(self.call_function(symbol, &[number])?))
                    }
                    _ => Err(suppressible_error!(
                        SQL_JSON_NUMBER_NOT_FOUND,
                        "operand of unary jsonpath operator {symbol} is not a numeric value"
                    )),
                });
            }
            Node::Last => Jsonb::Number(self.last_index.into()),
            Node::Arithmetic(symbol, operands) => {
                let (left, right) =
                    (self.list_operands(&operands[0])?, self.list_operands(&operands[1])?);
                let create_error = |side| {
                    suppressible_error!(
                        SINGLETON_SQL_JSON_ITEM_REQUIRED,
                        "{side} operand of jsonpath operator {symbol} is not a single numeric value"
                    )
                };
                let left = get_single_number(&left).ok_or_else(|| create_error("left"))?;
                let right = get_single_number(&right).ok_or_else(|| create_error("right"))?;
                self.call_function(symbol, &[left, right])?
            }
            predicate => self.test_predicate(predicate)?.map_or(Jsonb::Null, Jsonb::Bool),
        };
        consume(Cow::Owned(computed))
    }

    /// Like `visit_items`, for a test of existence, in which the lax mode skips the operands of a
    /// final sign that are not numbers.
    fn visit_existing_items(self, node: &'a Node, consume: Consumer<'a, '_>) -> Outcome {
        match node {
            Node::Sign(_, operand) if !self.is_strict => (self.list_operands(operand)?.into_iter())
                .filter(|item| matches!(**item, Jsonb::Number(_)))
                .try_for_each(consume),
            _ => self.visit_items(node, consume),
        }
    }

    /// The operators `@?` and `@@` have no variables, and read each as null.
    fn get_variable(self, name: &str) -> SqlResult<&'a Jsonb> {
        let Some(Jsonb::Object(members)) = self.query.variables else { return Ok(&Jsonb::Null) };
        let index = find_member(members, name).map_err(|_| {
            sql_error!(UNDEFINED_OBJECT, "could not find jsonpath variable \"{name}\"")
        })?;
        Ok(&members[index].1)
    }

    /// Calls an SQL function or operator of `numeric`.
    fn call_function(self, name: &str, numbers: &[&Numeric]) -> Outcome<Jsonb> {
        let function = resolve_function(name, &vec![Type::Numeric; numbers.len()])?.function;
        let arguments =
            Vec::from_iter(numbers.iter().map(|&number| Value::Numeric(number.clone())));
        match function.call(&arguments, self.query.context) {
            Ok(Value::Numeric(number)) => Ok(Jsonb::Number(number)),
            Ok(value) => Err(value.create_mismatch_error().into()),
            Err(error) if error.state.as_str().starts_with("22") => {
                Err(Interruption::Suppressible(error))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// In the lax mode, the elements of an array replace it.
    fn list_operands(self, node: &'a Node) -> Outcome<Vec<Item<'a>>> {
        let (mut items, mut computed_size) = (Vec::new(), JsonbSize::default());
        self.visit_items(node, &mut |item| {
            if let Cow::Owned(computed) = &item {
                computed_size.add_tree(computed)?;
            }
            match item {
                Cow::Borrowed(Jsonb::Array(elements)) if !self.is_strict => {
                    items.extend(elements.iter().map(Cow::Borrowed));
                }
                item => items.push(item),
            }
            Ok(crate::check_element_count(items.len())?)
        })?;
        Ok(items)
    }

    /// `None` is the truth value "unknown".
    fn test_predicate(self, node: &'a Node) -> Outcome<Option<bool>> {
        match node {
            Node::Not(operand) => Ok(self.test_predicate(operand)?.map(|result| !result)),
            Node::IsUnknown(operand) => Ok(Some(self.test_predicate(operand)?.is_none())),
            Node::Logical(symbol, operands) => {
                let (decisive, left) = (Some(*symbol == "||"), self.test_predicate(&operands[0])?);
                if left == decisive {
                    return Ok(left);
                }
                let right = self.test_predicate(&operands[1])?;
                Ok(if right == decisive { right } else { right.and(left) })
            }
            Node::Exists(operand) => {
                let mut has_item = false;
                let outcome = self.visit_existing_items(operand, &mut |_| {
                    has_item = true;
                    if self.is_strict { Ok(()) } else { Err(Interruption::Stop) }
                });
                match outcome {
                    Err(Interruption::Stop) => Ok(Some(true)),
                    outcome => Ok(suppress_error(outcome)?.map(|()| has_item)),
                }
            }
            Node::Comparison(symbol, operands) => {
                let right_items = suppress_error(self.list_operands(&operands[1]))?;
                self.test_pairs(&operands[0], right_items, &|left, right| {
                    Ok(compare_items(symbol, left, right))
                })
            }
            Node::StartsWith(operands) => {
                let prefix = match &operands[1] {
                    Node::Variable(name) => self.get_variable(name)?,
                    Node::Literal(literal) => literal,
                    _ => &Jsonb::Null,
                };
                self.test_pairs(&operands[0], Some(vec![Cow::Borrowed(prefix)]), &|text, prefix| {
                    Ok(match (text, prefix) {
                        (Jsonb::String(text), Jsonb::String(prefix)) => {
                            Some(text.starts_with(prefix))
                        }
                        _ => None,
                    })
                })
            }
            Node::LikeRegex { operand, pattern, ignores_case } => {
                self.test_pairs(operand, Some(vec![Cow::Owned(Jsonb::Null)]), &|text, _| match text
                {
                    // In these patterns, a dot does not match a line break.
                    Jsonb::String(text) if text.contains('\n') && pattern.contains(['.', '[']) => {
                        Err(SqlError::unsupported(
                            "like_regex with . or [ on a text of several lines",
                        ))
                    }
                    Jsonb::String(text) => {
                        is_match(self.query.context, text, pattern, *ignores_case).map(Some)
                    }
                    _ => Ok(None),
                })
            }
            _ => Err(SqlError::internal("a jsonpath condition is not a predicate").into()),
        }
    }

    /// Returns whether any pair passes `test`. In the strict mode, an unknown result prevails.
    fn test_pairs(
        self,
        left: &'a Node,
        right_items: Option<Vec<Item>>,
        test: &dyn Fn(&Jsonb, &Jsonb) -> SqlResult<Option<bool>>,
    ) -> Outcome<Option<bool>> {
        let Some((left_items, right_items)) =
            suppress_error(self.list_operands(left))?.zip(right_items)
        else {
            return Ok(None);
        };
        let (decisive, mut result) = (if self.is_strict { None } else { Some(true) }, Some(false));
        for (left, right) in
            left_items.iter().flat_map(|left| right_items.iter().map(move |right| (left, right)))
        {
            count_steps(1)?;
            match test(left, right)? {
                outcome if outcome == decisive => return Ok(outcome),
                Some(false) => {}
                outcome => result = outcome,
            }
        }
        Ok(result)
    }

    fn report_mismatch(self, create_error: impl FnOnce() -> Interruption) -> Outcome {
        if self.ignores_structure { Ok(()) } else { Err(create_error()) }
    }

    /// With `may_unwrap`, the lax mode applies the first step to the elements of an array.
    fn apply_steps(
        self,
        steps: &'a [Step],
        item: Item<'a>,
        may_unwrap: bool,
        consume: Consumer<'a, '_>,
    ) -> Outcome {
        count_steps(1)?;
        let Some((step, later_steps)) = steps.split_first() else { return consume(item) };
        let mut pass_item = |item: Item<'a>| self.apply_steps(later_steps, item, true, consume);
        // Only scalars are computed, so each container is borrowed.
        let container = if let Cow::Borrowed(json) = item { json } else { &Jsonb::Null };
        match (step, container) {
            (Step::Method("type"), _) => {
                pass_item(Cow::Owned(Jsonb::String(item.get_type_name().to_owned())))
            }
            (Step::Method("size"), Jsonb::Array(elements)) => {
                pass_item(Cow::Owned(Jsonb::Number((elements.len() as i64).into())))
            }
            (Step::Method("size"), _) if !self.is_strict => {
                pass_item(Cow::Owned(Jsonb::Number(1.into())))
            }
            (Step::AllElements, Jsonb::Array(elements)) => {
                elements.iter().map(Cow::Borrowed).try_for_each(pass_item)
            }
            (Step::AllElements, _) if !self.is_strict => pass_item(item),
            (Step::Subscripts(subscripts), Jsonb::Array(elements)) => {
                self.visit_indexes(subscripts, elements.len(), &mut |index| {
                    pass_item(Cow::Borrowed(&elements[index]))
                })
            }
            (Step::Subscripts(subscripts), _) if !self.is_strict => {
                self.visit_indexes(subscripts, 1, &mut |_| pass_item(item.clone()))
            }
            (Step::Method("size") | Step::AllElements | Step::Subscripts(_), _) => self
                .report_mismatch(|| {
                    suppressible_error!(
                        SQL_JSON_ARRAY_NOT_FOUND,
                        "jsonpath {step} can only be applied to an array"
                    )
                }),
            (&Step::Descendants(first, last), _) => {
                let scope = Self { ignores_structure: true, ..self };
                visit_descendants(item, 0, [first, last], &mut |item| {
                    scope.apply_steps(later_steps, item, true, consume)
                })
            }
            (_, Jsonb::Array(elements)) if may_unwrap && !self.is_strict => {
                elements.iter().try_for_each(|element| {
                    self.apply_steps(steps, Cow::Borrowed(element), false, consume)
                })
            }
            (Step::Key(key), Jsonb::Object(members)) => match find_member(members, key) {
                Ok(index) => pass_item(Cow::Borrowed(&members[index].1)),
                Err(_) => self.report_mismatch(|| {
                    suppressible_error!(
                        SQL_JSON_MEMBER_NOT_FOUND,
                        "JSON object does not contain key \"{key}\""
                    )
                }),
            },
            (Step::Key(_), _) => self.report_mismatch(|| {
                suppressible_error!(
                    SQL_JSON_MEMBER_NOT_FOUND,
                    "jsonpath member accessor can only be applied to an object"
                )
            }),
            (Step::AllKeys, Jsonb::Object(members)) => {
                members.iter().try_for_each(|(_, value)| pass_item(Cow::Borrowed(value)))
            }
            (Step::AllKeys, _) => self.report_mismatch(|| {
                suppressible_error!(
                    SQL_JSON_OBJECT_NOT_FOUND,
                    "jsonpath wildcard member accessor can only be applied to an object"
                )
            }),
            (Step::Filter(condition), _) => {
                match (Scope { current: &item, ..self }).test_predicate(condition)? {
                    Some(true) => pass_item(item),
                    _ => Ok(()),
                }
            }
            (Step::Method(name), _) => pass_item(Cow::Owned(self.call_method(name, &item)?)),
        }
    }

    fn call_method(self, name: &str, item: &Jsonb) -> Outcome<Jsonb> {
        let create_error = || {
            suppressible_error!(
                NON_NUMERIC_SQL_JSON_ITEM,
                "jsonpath item method .{name}() can only be applied to a numeric value"
            )
        };
        let context = self.query.context;
        let parse_float =
            |text: &str| match cast_value(text.into(), Type::Text, Type::Float8, context) {
                Ok(Value::Float8(float)) if float.is_finite() => Ok(float),
                _ => Err(create_error()),
            };
        match (name, item) {
            ("double", Jsonb::Number(number)) => {
                parse_float(&number.to_string()).map(|_| item.clone())
            }
            ("double", Jsonb::String(text)) => {
                Ok(Jsonb::Number(Numeric::from_float(parse_float(text)?)?))
            }
            (_, Jsonb::Number(number)) => self.call_function(name, &[number]),
            _ => Err(create_error()),
        }
    }

    fn visit_indexes(
        self,
        subscripts: &'a [(Node, Option<Node>)],
        length: usize,
        visit: &mut dyn FnMut(usize) -> Outcome,
    ) -> Outcome {
        let scope = Self { last_index: length as i64 - 1, ..self };
        for (first, last) in subscripts {
            let first = scope.compute_index(first)?;
            let last = last.as_ref().map_or(Ok(first), |last| scope.compute_index(last))?;
            if first < 0 || first > last || last > scope.last_index {
                self.report_mismatch(|| {
                    suppressible_error!(
                        INVALID_SQL_JSON_SUBSCRIPT,
                        "jsonpath array subscript is out of bounds"
                    )
                })?;
            }
            (first.max(0)..=last.min(scope.last_index))
                .try_for_each(|index| visit(index as usize))?;
        }
        Ok(())
    }

    fn compute_index(self, node: &'a Node) -> Outcome<i64> {
        let create_error = || {
            suppressible_error!(
                INVALID_SQL_JSON_SUBSCRIPT,
                "jsonpath array subscript is not a single integer"
            )
        };
        let mut items = Vec::new();
        self.visit_items(node, &mut |item| {
            items.push(item);
            if items.len() > 1 { Err(create_error()) } else { Ok(()) }
        })?;
        match self.call_function("trunc", &[get_single_number(&items).ok_or_else(create_error)?])? {
            Jsonb::Number(number) => number.to_integer(Type::Int4).map_err(|_| create_error()),
            _ => Err(create_error()),
        }
    }
}

fn get_single_number<'a>(items: &'a [Item]) -> Option<&'a Numeric> {
    let [item] = items else { return None };
    if let Jsonb::Number(number) = &**item { Some(number) } else { None }
}

/// Visits in preorder. If both `levels` are the last one, they select the scalars below `item`.
fn visit_descendants<'a>(
    item: Item<'a>,
    level: u32,
    levels: [u32; 2],
    consume: Consumer<'a, '_>,
) -> Outcome {
    count_steps(1)?;
    let container = if let Cow::Borrowed(json) = item { json } else { &Jsonb::Null };
    if level >= levels[0] && level <= levels[1]
        || levels == [LAST_LEVEL; 2] && level > 0 && item.is_scalar()
    {
        consume(item)?;
    }
    let mut visit_child =
        |child| visit_descendants(Cow::Borrowed(child), level + 1, levels, consume);
    match container {
        _ if level >= levels[1] => Ok(()),
        Jsonb::Array(elements) => elements.iter().try_for_each(visit_child),
        Jsonb::Object(members) => members.iter().try_for_each(|(_, value)| visit_child(value)),
        _ => Ok(()),
    }
}
