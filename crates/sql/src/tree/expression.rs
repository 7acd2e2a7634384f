//! Typed scalar expressions.

use std::rc::Rc;

use celldb_sql_parser::ast::{FrameExclusion, FrameUnit, Position};
use celldb_sql_types::{NO_TYPMOD, Type, Value, Volatility, count_steps};

use super::{Query, SourceId};
use crate::catalog::{ColumnId, Oid, Table, TypeDescriptor};
use crate::routine::Callee;

#[derive(Debug)]
pub(crate) struct Expr {
    pub kind: ExprKind,
    pub data_type: Type,
    pub type_modifier: i32,
    /// See [`TypeDescriptor::nominal_oid`].
    pub nominal_oid: Option<Oid>,
    /// Where an untyped string literal is written. Other expressions have no position.
    pub position: Position,
}

impl Clone for Expr {
    /// May yield, like [`Expr::get_operands`].
    fn clone(&self) -> Self {
        count_steps(1).ok();
        Self { kind: self.kind.clone(), ..*self }
    }
}

/// Expressions that compute the same value are equal, whatever their `nominal_oid`.
impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        (self.data_type, self.type_modifier, &self.kind)
            == (other.data_type, other.type_modifier, &other.kind)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum ExprKind {
    Constant(Value),
    /// Numbered from 0.
    Parameter(usize),
    Column(ColumnRef),
    /// A scalar function or an operator. Set-returning calls occur only until the binder has moved
    /// them to `FROM`.
    Call {
        callee: Rc<Callee>,
        arguments: Vec<Expr>,
    },
    /// `callee` is `None` if the stored form of the value does not change.
    Cast {
        operand: Box<Expr>,
        callee: Option<Rc<Callee>>,
    },
    /// The operands have the same stored form and collation.
    Compare {
        operator: Comparison,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    /// Orders two rows lexicographically.
    CompareRows {
        operator: Comparison,
        left: Vec<Expr>,
        right: Vec<Expr>,
    },
    IsDistinct {
        left: Box<Expr>,
        right: Box<Expr>,
    },
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    IsNull(Box<Expr>),
    /// `IS TRUE` or `IS FALSE`.
    IsBoolean {
        operand: Box<Expr>,
        value: bool,
    },
    InList {
        operand: Box<Expr>,
        list: Vec<Expr>,
    },
    InQuery {
        operands: Vec<Expr>,
        query: Box<Query>,
    },
    /// With an `operand`, each branch holds a value to compare it with instead of a condition.
    Case {
        operand: Option<Box<Expr>>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    Coalesce(Vec<Expr>),
    Exists(Box<Query>),
    /// A query with one column, which must return at most one row.
    Subquery(Box<Query>),
    Aggregate(Box<Aggregate>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ColumnRef {
    pub source: SourceId,
    pub field: Field,
    /// False if a constraint and the absence of outer joins prove that the value is not null.
    pub is_nullable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Field {
    /// `index` is the column's position in [`Table::columns`](crate::catalog::Table::columns).
    Table {
        index: usize,
        id: ColumnId,
    },
    Rowid,
    /// Of [`SourceId::EXCLUDED`]: whether the insert has found a conflicting row.
    HasConflict,
    /// A column of a subquery, a common table or a function, numbered from 0.
    Output(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub fn from_symbol(symbol: &str) -> Option<Self> {
        use Comparison::*;
        let comparisons = [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual];
        comparisons.into_iter().find(|comparison| comparison.get_symbol() == symbol)
    }

    pub fn get_symbol(self) -> &'static str {
        match self {
            Self::Equal => "=",
            Self::NotEqual => "<>",
            Self::Less => "<",
            Self::LessOrEqual => "<=",
            Self::Greater => ">",
            Self::GreaterOrEqual => ">=",
        }
    }

    pub fn is_satisfied_by(self, ordering: std::cmp::Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
        }
    }
}

/// An aggregate call, or a window function call if it has a `window`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Aggregate {
    pub function: AggregateFunction,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub window: Option<Window>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum AggregateFunction {
    /// The SQLite function called `name` has PostgreSQL's semantics.
    Native {
        name: &'static str,
        is_distinct: bool,
    },
    Custom(Rc<Callee>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Window {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    pub frame: Option<Frame>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Frame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

/// An offset that reaches SQLite is an integer constant or parameter.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum FrameBound {
    UnboundedPreceding,
    Preceding(Expr),
    CurrentRow,
    Following(Expr),
    UnboundedFollowing,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SortKey {
    pub expr: Expr,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

/// Expands to the body of a function that lists the operands of an expression, by shared or by
/// mutable reference.
macro_rules! list_operands {
    ($kind:expr, $iter:ident $(, $mutable:tt)?) => {
        match $kind {
            ExprKind::Constant(_)
            | ExprKind::Parameter(_)
            | ExprKind::Column(_)
            | ExprKind::Exists(_)
            | ExprKind::Subquery(_) => Vec::new(),
            ExprKind::Cast { operand, .. }
            | ExprKind::Not(operand)
            | ExprKind::IsNull(operand)
            | ExprKind::IsBoolean { operand, .. } => vec![&$($mutable)? **operand],
            ExprKind::Compare { left, right, .. } | ExprKind::IsDistinct { left, right } => {
                vec![&$($mutable)? **left, &$($mutable)? **right]
            }
            ExprKind::Call { arguments: operands, .. }
            | ExprKind::And(operands)
            | ExprKind::Or(operands)
            | ExprKind::Coalesce(operands)
            | ExprKind::InQuery { operands, .. } => operands.$iter().collect(),
            ExprKind::CompareRows { left, right, .. } => left.$iter().chain(right).collect(),
            ExprKind::InList { operand, list } => {
                std::iter::once(&$($mutable)? **operand).chain(list).collect()
            }
            ExprKind::Case { operand, branches, otherwise } => {
                let operand = operand.$iter().map(|operand| &$($mutable)? **operand);
                let branches = branches.$iter().flat_map(|(test, result)| [test, result]);
                operand.chain(branches).chain([&$($mutable)? **otherwise]).collect()
            }
            ExprKind::Aggregate(aggregate) => {
                let Aggregate { arguments, filter, window, .. } = &$($mutable)? **aggregate;
                let keys = window.$iter().flat_map(|Window { partition_by, order_by, .. }| {
                    partition_by.$iter().chain(order_by.$iter().map(|key| &$($mutable)? key.expr))
                });
                arguments.$iter().chain(filter).chain(keys).collect()
            }
        }
    };
}

impl Expr {
    pub fn new(kind: ExprKind, data_type: Type) -> Self {
        Self {
            kind,
            data_type,
            type_modifier: NO_TYPMOD,
            nominal_oid: None,
            position: Position::default(),
        }
    }

    pub fn from_descriptor(kind: ExprKind, descriptor: TypeDescriptor) -> Self {
        Self::new(kind, descriptor.data_type).with_type(descriptor)
    }

    pub fn from_constant(value: Value, data_type: Type) -> Self {
        Self::new(ExprKind::Constant(value), data_type)
    }

    pub fn from_integer(value: i64) -> Self {
        Self::from_constant(Value::Int(value), Type::Int8)
    }

    pub fn from_condition(kind: ExprKind) -> Self {
        Self::new(kind, Type::Bool)
    }

    pub fn from_call(callee: Callee, arguments: Vec<Expr>) -> Self {
        let data_type = callee.get_result_type();
        Self::new(ExprKind::Call { callee: Rc::new(callee), arguments }, data_type)
    }

    pub fn from_column(source: SourceId, field: Field, data_type: Type, is_nullable: bool) -> Self {
        Self::new(ExprKind::Column(ColumnRef { source, field, is_nullable }), data_type)
    }

    pub fn from_table_column(source: SourceId, table: &Table, index: usize) -> Self {
        let column = &table.columns[index];
        let field = Field::Table { index, id: column.id };
        Self::from_column(source, field, column.data_type, !column.is_not_null)
            .with_type(column.get_type())
    }

    pub fn from_comparison(operator: Comparison, left: Expr, right: Expr) -> Self {
        let (left, right) = (Box::new(left), Box::new(right));
        Self::from_condition(ExprKind::Compare { operator, left, right })
    }

    /// Returns the conjunction of `conditions`, or `None` if there are none.
    pub fn from_conjuncts(mut conditions: Vec<Expr>) -> Option<Self> {
        match conditions.len() {
            0 | 1 => conditions.pop(),
            _ => Some(Self::from_condition(ExprKind::And(conditions))),
        }
    }

    pub fn with_type_modifier(self, type_modifier: i32) -> Self {
        Self { type_modifier, ..self }
    }

    pub fn with_type(self, descriptor: TypeDescriptor) -> Self {
        let TypeDescriptor { data_type, type_modifier, nominal_oid } = descriptor;
        Self { data_type, type_modifier, nominal_oid, ..self }
    }

    pub fn get_type(&self) -> TypeDescriptor {
        let Self { data_type, type_modifier, nominal_oid, .. } = *self;
        TypeDescriptor { data_type, type_modifier, nominal_oid }
    }

    pub fn negate_if(self, is_negated: bool) -> Self {
        if is_negated { Self::from_condition(ExprKind::Not(Box::new(self))) } else { self }
    }

    pub fn replace_with_null_if(self, condition: Expr) -> Self {
        let data_type = self.data_type;
        let branches = vec![(condition, Self::from_constant(Value::Null, data_type))];
        let nominal_oid = self.nominal_oid;
        let kind = ExprKind::Case { operand: None, branches, otherwise: Box::new(self) };
        Self { nominal_oid, ..Self::new(kind, data_type) }
    }

    /// Moves the expression out, and leaves a null constant.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::from_constant(Value::Null, Type::Unknown))
    }

    /// Returns the direct operands, without the expressions inside [`Expr::get_query`].
    /// May yield, so that every pass over a large tree does.
    pub fn get_operands(&self) -> Vec<&Expr> {
        // An error recurs at the next check.
        count_steps(1).ok();
        list_operands!(&self.kind, iter)
    }

    pub fn get_operands_mut(&mut self) -> Vec<&mut Expr> {
        list_operands!(&mut self.kind, iter_mut, mut)
    }

    pub fn get_query(&self) -> Option<&Query> {
        match &self.kind {
            ExprKind::InQuery { query, .. }
            | ExprKind::Exists(query)
            | ExprKind::Subquery(query) => Some(query),
            _ => None,
        }
    }

    pub fn get_query_mut(&mut self) -> Option<&mut Query> {
        match &mut self.kind {
            ExprKind::InQuery { query, .. }
            | ExprKind::Exists(query)
            | ExprKind::Subquery(query) => Some(query),
            _ => None,
        }
    }

    /// Returns whether `predicate` holds for any node outside subqueries.
    pub fn contains(&self, predicate: &impl Fn(&Expr) -> bool) -> bool {
        predicate(self) || self.get_operands().iter().any(|operand| operand.contains(predicate))
    }

    /// Calls `visitor` with every node, those of subqueries included.
    pub fn visit<'a>(&'a self, visitor: &mut dyn FnMut(&'a Expr)) {
        visitor(self);
        self.get_operands().into_iter().for_each(|operand| operand.visit(visitor));
        if let Some(query) = self.get_query() {
            query.visit(visitor);
        }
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
            matches!(node.kind, ExprKind::Column(_) | ExprKind::Aggregate(_))
                || node.get_query().is_some()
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

    /// Returns whether this is a strict call on a null constant, whose other operands PostgreSQL never
    /// evaluates. A call on an aggregate is excluded, because that makes its query an aggregate query.
    pub fn is_folded_to_null(&self) -> bool {
        self.is_always_null(false) && !self.has_aggregate_call()
    }

    /// Like [`Expr::is_folded_to_null`], but also follows the branches that literals select.
    pub fn is_reduced_to_null(&self) -> bool {
        self.is_always_null(true) && !self.has_aggregate_call()
    }

    fn has_aggregate_call(&self) -> bool {
        self.contains(&|node| matches!(node.kind, ExprKind::Aggregate(_)))
    }

    /// Replaces each call outside subqueries that [is folded](Self::is_reduced_to_null) with a constant.
    pub fn fold_null_calls(&mut self) {
        if self.is_reduced_to_null() {
            self.kind = ExprKind::Constant(Value::Null);
        }
        self.get_operands_mut().into_iter().for_each(Self::fold_null_calls);
    }

    /// Returns whether `self` equals `other`, if both are integer or `text` literals.
    fn test_literal_equality(&self, other: &Self) -> Option<bool> {
        match (self.as_constant()?, other.as_constant()?) {
            (Value::Int(left), Value::Int(right))
                if self.data_type.is_integer() && other.data_type.is_integer() =>
            {
                Some(left == right)
            }
            (Value::Text(left), Value::Text(right))
                if self.data_type == Type::Text && other.data_type == Type::Text =>
            {
                Some(left == right)
            }
            _ => None,
        }
    }

    /// Returns the result of a `CASE`, if literals select it.
    fn find_selected_branch(&self) -> Option<&Self> {
        let ExprKind::Case { operand, branches, otherwise } = &self.kind else { return None };
        for (test, result) in branches {
            let is_selected = match (operand, &test.kind) {
                (Some(operand), _) => operand.test_literal_equality(test)?,
                (None, ExprKind::Constant(value)) => *value == Value::Bool(true),
                (None, ExprKind::Compare { operator: Comparison::Equal, left, right }) => {
                    left.test_literal_equality(right)?
                }
                (None, ExprKind::Compare { operator: Comparison::NotEqual, left, right }) => {
                    !left.test_literal_equality(right)?
                }
                _ => return None,
            };
            if is_selected {
                return Some(result);
            }
        }
        Some(otherwise)
    }

    fn is_always_null(&self, follows_branches: bool) -> bool {
        let is_null = |operand: &Self| operand.is_always_null(follows_branches);
        match &self.skip_relabeling().kind {
            ExprKind::Constant(value) => *value == Value::Null,
            ExprKind::Compare { left, right, .. } => is_null(left) || is_null(right),
            ExprKind::Call { callee, arguments } => {
                callee.is_strict_scalar() && arguments.iter().any(is_null)
            }
            ExprKind::Case { .. } if follows_branches => {
                self.skip_relabeling().find_selected_branch().is_some_and(is_null)
            }
            ExprKind::Coalesce(operands) if follows_branches => operands.iter().all(is_null),
            _ => false,
        }
    }

    pub fn get_conjuncts_mut(&mut self) -> Vec<&mut Expr> {
        match self.kind {
            ExprKind::And(_) => {
                self.get_operands_mut().into_iter().flat_map(Expr::get_conjuncts_mut).collect()
            }
            _ => vec![self],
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
