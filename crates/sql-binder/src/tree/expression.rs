//! Typed scalar expressions.

use std::sync::Arc;

use celldb_sql_catalog::{ColumnId, Oid, ResultColumn, Table, TypeDescriptor};
use celldb_sql_parser::ast::Position;
use celldb_sql_types::{NO_TYPMOD, Type, Value, count_infallible_steps};

use super::{Aggregate, Frame, FrameBound, FrameOffset, Query, SourceId, Window};
use crate::routine::Callee;

#[derive(Debug)]
pub struct Expr {
    pub kind: ExprKind,
    pub data_type: Type,
    pub type_modifier: i32,
    /// See [`TypeDescriptor::nominal_oid`].
    pub nominal_oid: Option<Oid>,
    /// Where an untyped string literal, or a row constructor without `.*`, is written.
    pub position: Position,
}

impl Clone for Expr {
    /// May yield, like [`Expr::get_operands`].
    fn clone(&self) -> Self {
        count_infallible_steps(1);
        Self { kind: self.kind.clone(), ..*self }
    }
}

/// Expressions that compute the same value are equal, whatever their `nominal_oid`.
impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        if let ExprKind::AnyRow { id, test, query } = &self.kind
            && let ExprKind::AnyRow { id: other_id, test: other_test, query: other_query } =
                &other.kind
        {
            return query == other_query && **test == other_test.replace_source(*other_id, *id);
        }
        (self.data_type, self.type_modifier, &self.kind)
            == (other.data_type, other.type_modifier, &other.kind)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ExprKind {
    Constant(Value),
    /// Numbered from 0.
    Parameter(usize),
    Column(ColumnRef),
    /// A function or an operator. Only outputs and group keys have set-returning calls.
    Call {
        callee: Arc<Callee>,
        arguments: Vec<Expr>,
    },
    /// `callee` is `None` if the value does not change.
    Cast {
        operand: Box<Expr>,
        callee: Option<Arc<Callee>>,
    },
    /// The operands have one type, or types with the same values and order, such as two integers.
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
    /// `operand = ANY (array)`.
    InArray {
        operand: Box<Expr>,
        array: Box<Expr>,
    },
    /// Each of `operands` is compared with a column of `query`, as in [`ExprKind::Compare`].
    InQuery {
        operands: Vec<Expr>,
        query: Box<Query>,
    },
    /// The disjunction of `test` over the rows of `query`, which `test` reads as the source `id`.
    AnyRow {
        id: SourceId,
        test: Box<Expr>,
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
    /// `ARRAY(query)`, which is empty if the query has no rows.
    ArrayQuery(Box<Query>),
    Aggregate(Box<Aggregate>),
    /// `GROUPING(...)`. Each operand equals one of [`Grouping::keys`](super::Grouping::keys).
    Grouping(Vec<Expr>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnRef {
    pub source: SourceId,
    pub field: Field,
    /// False if a constraint and the absence of outer joins prove that the value is not null.
    pub is_nullable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    /// `index` is the column's position in [`Table::columns`](celldb_sql_catalog::Table::columns).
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
pub enum Comparison {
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

/// Expands to the body of a function that lists the operands of an expression, by shared or by
/// mutable reference.
macro_rules! list_operands {
    ($kind:expr, $iter:ident $(, $mutable:tt)?) => {
        match $kind {
            ExprKind::Constant(_)
            | ExprKind::Parameter(_)
            | ExprKind::Column(_)
            | ExprKind::Exists(_)
            | ExprKind::ArrayQuery(_)
            | ExprKind::Subquery(_) => Vec::new(),
            ExprKind::Cast { operand, .. }
            | ExprKind::AnyRow { test: operand, .. }
            | ExprKind::Not(operand)
            | ExprKind::IsNull(operand)
            | ExprKind::IsBoolean { operand, .. } => vec![&$($mutable)? **operand],
            ExprKind::Compare { left, right, .. }
            | ExprKind::InArray { operand: left, array: right }
            | ExprKind::IsDistinct { left, right } => {
                vec![&$($mutable)? **left, &$($mutable)? **right]
            }
            ExprKind::Call { arguments: operands, .. }
            | ExprKind::And(operands)
            | ExprKind::Or(operands)
            | ExprKind::Coalesce(operands)
            | ExprKind::Grouping(operands)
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
                let Aggregate { arguments, order_by, filter, window, .. } =
                    &$($mutable)? **aggregate;
                let mut operands = Vec::from_iter(arguments.$iter().chain(filter));
                operands.extend(order_by.$iter().map(|key| &$($mutable)? key.expr));
                if let Some(Window { partition_by, order_by, frame }) = window {
                    operands.extend(partition_by);
                    operands.extend(order_by.$iter().map(|key| &$($mutable)? key.expr));
                    for bound in frame.$iter().flat_map(|Frame { start, end, .. }| [start, end]) {
                        if let FrameBound::Preceding(FrameOffset { value, boundary_key })
                        | FrameBound::Following(FrameOffset { value, boundary_key }) = bound
                        {
                            operands.extend([value].into_iter().chain(boundary_key));
                        }
                    }
                }
                operands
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
        Self::new(ExprKind::Call { callee: Arc::new(callee), arguments }, data_type)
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

    pub fn describe_column(&self, name: &str) -> ResultColumn {
        ResultColumn::from_type(name, self.get_type())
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
        count_infallible_steps(1);
        list_operands!(&self.kind, iter)
    }

    pub fn get_operands_mut(&mut self) -> Vec<&mut Expr> {
        list_operands!(&mut self.kind, iter_mut, mut)
    }

    pub fn get_query(&self) -> Option<&Query> {
        match &self.kind {
            ExprKind::InQuery { query, .. }
            | ExprKind::AnyRow { query, .. }
            | ExprKind::ArrayQuery(query)
            | ExprKind::Exists(query)
            | ExprKind::Subquery(query) => Some(query),
            _ => None,
        }
    }

    pub fn get_query_mut(&mut self) -> Option<&mut Query> {
        match &mut self.kind {
            ExprKind::InQuery { query, .. }
            | ExprKind::AnyRow { query, .. }
            | ExprKind::ArrayQuery(query)
            | ExprKind::Exists(query)
            | ExprKind::Subquery(query) => Some(query),
            _ => None,
        }
    }
}
