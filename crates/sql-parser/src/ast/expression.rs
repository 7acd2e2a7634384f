//! Scalar expressions.

use super::{OrderKey, Position, QualifiedName, Query, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub struct Expr {
    pub kind: ExprKind,
    pub position: Position,
}

impl Expr {
    /// Returns the direct operands, without subqueries and the clauses of aggregate calls.
    pub fn get_operands_mut(&mut self) -> Vec<&mut Expr> {
        use ExprKind::*;
        match &mut self.kind {
            Literal(_) | Parameter(_) | Column { .. } | WholeRow(_) | Default => Vec::new(),
            Exists(_) | Subquery(_) | ArrayQuery(_) | ValueFunction { .. } => Vec::new(),
            Unary { operand, .. }
            | Not(operand)
            | Is { operand, .. }
            | QuantifiedQuery { left: operand, .. }
            | Field { operand, .. }
            | AllFields(operand)
            | Cast { operand, .. }
            | Collate(operand, _) => vec![operand],
            Binary { left, right, .. }
            | IsDistinct { left, right, .. }
            | QuantifiedArray { left, array: right, .. }
            | Subscript { operand: left, index: right }
            | NullIf(left, right) => vec![left, right],
            And(operands) | Or(operands) | Array(operands) | Row(operands) | Coalesce(operands)
            | Greatest(operands) | Least(operands) | Grouping(operands) => {
                operands.iter_mut().collect()
            }
            Between { operand, low, high, .. } => vec![operand, low, high],
            InList { operand, list, .. } => [&mut **operand].into_iter().chain(list).collect(),
            Slice { operand, lower, upper, .. } => {
                [operand].into_iter().chain(lower).chain(upper).map(Box::as_mut).collect()
            }
            Case { operand, branches, otherwise } => {
                let branches = branches.iter_mut().flat_map(|b| [&mut b.condition, &mut b.result]);
                let operand = operand.as_deref_mut().into_iter();
                operand.chain(branches).chain(otherwise.as_deref_mut()).collect()
            }
            Function(call) => {
                let named_arguments = call.named_arguments.iter_mut().map(|(_, value)| value);
                call.arguments.iter_mut().chain(named_arguments).collect()
            }
        }
    }

    /// Calls `visitor` with the expression, and then with its operands recursively.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Expr)) {
        visitor(self);
        self.get_operands_mut().into_iter().for_each(|operand| operand.visit_mut(visitor));
    }
}

/// Returns an expression without a source position.
impl From<ExprKind> for Expr {
    fn from(kind: ExprKind) -> Self {
        Self { kind, position: Position::default() }
    }
}

/// Special syntax is rewritten to operators and function calls, as PostgreSQL does:
///
/// | Syntax | Tree |
/// |---|---|
/// | `a != b` | operator `<>` |
/// | `a [NOT] LIKE b`, `a [NOT] ILIKE b` | operators `~~`, `!~~`, `~~*`, `!~~*` |
/// | `b ESCAPE c` | `like_escape(b, c)` |
/// | `a [NOT] SIMILAR TO b` | operators `~`, `!~` on `similar_to_escape(b)` |
/// | `a IN (query)`, `a NOT IN (query)` | `a = ANY (query)`, `NOT (a = ANY (query))` |
/// | `a AT TIME ZONE z` | `timezone(z, a)` |
/// | `EXTRACT(f FROM a)` | `extract('f', a)` |
/// | `POSITION(a IN b)` | `position(b, a)` |
/// | `SUBSTRING(a FROM b FOR c)`, `OVERLAY(...)` | `substring(a, b, c)`, `overlay(...)` |
/// | `TRIM(BOTH b FROM a)` | `btrim(a, b)`, `ltrim` or `rtrim` |
/// | `DATE 'x'` | a cast of a string literal |
#[derive(Clone, Debug, PartialEq)]
pub enum ExprKind {
    Literal(Literal),
    /// `$n`, numbered from 1.
    Parameter(u16),
    /// `name` or `table.name`.
    Column {
        table: Option<QualifiedName>,
        name: String,
    },
    /// `table.*` outside a select list.
    WholeRow(QualifiedName),
    /// `(operand).*`.
    AllFields(Box<Expr>),
    /// `DEFAULT`, valid only in `INSERT ... VALUES` and `UPDATE ... SET`.
    Default,
    /// A prefix operator. A minus sign before a number is part of the literal instead.
    Unary {
        operator: String,
        operand: Box<Expr>,
    },
    Binary {
        operator: String,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    /// Two or more operands.
    And(Vec<Expr>),
    /// Two or more operands.
    Or(Vec<Expr>),
    Not(Box<Expr>),
    Is {
        operand: Box<Expr>,
        test: IsTest,
        is_negated: bool,
    },
    /// `IS [NOT] DISTINCT FROM`.
    IsDistinct {
        left: Box<Expr>,
        right: Box<Expr>,
        is_negated: bool,
    },
    Between {
        operand: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
        is_negated: bool,
        is_symmetric: bool,
    },
    InList {
        operand: Box<Expr>,
        list: Vec<Expr>,
        is_negated: bool,
    },
    /// `left operator ANY|ALL (array)`.
    QuantifiedArray {
        operator: String,
        quantifier: Quantifier,
        left: Box<Expr>,
        array: Box<Expr>,
    },
    /// `left operator ANY|ALL (query)`. `left` may be a [`ExprKind::Row`].
    QuantifiedQuery {
        operator: String,
        quantifier: Quantifier,
        left: Box<Expr>,
        query: Box<Query>,
    },
    Exists(Box<Query>),
    Subquery(Box<Query>),
    /// `ARRAY(query)`.
    ArrayQuery(Box<Query>),
    /// `ARRAY[...]`.
    Array(Vec<Expr>),
    /// `ROW(...)` or `(a, b)`.
    Row(Vec<Expr>),
    Subscript {
        operand: Box<Expr>,
        index: Box<Expr>,
    },
    Slice {
        operand: Box<Expr>,
        lower: Option<Box<Expr>>,
        upper: Option<Box<Expr>>,
        /// Another subscript follows without parentheses.
        has_next_dimension: bool,
    },
    /// `(operand).name`.
    Field {
        operand: Box<Expr>,
        name: String,
    },
    Cast {
        operand: Box<Expr>,
        type_name: Box<TypeName>,
    },
    /// `COLLATE` with `"C"`, `"POSIX"`, `ucs_basic` or `"default"`, which all compare bytes.
    Collate(Box<Expr>, Collation),
    Case {
        operand: Option<Box<Expr>>,
        branches: Vec<CaseBranch>,
        otherwise: Option<Box<Expr>>,
    },
    /// `GROUPING(...)`.
    Grouping(Vec<Expr>),
    Coalesce(Vec<Expr>),
    Greatest(Vec<Expr>),
    Least(Vec<Expr>),
    NullIf(Box<Expr>, Box<Expr>),
    /// A function that is called without parentheses, such as `CURRENT_TIMESTAMP`.
    ValueFunction {
        function: ValueFunction,
        precision: Option<i32>,
    },
    Function(Box<FunctionCall>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Null,
    Boolean(bool),
    /// An integer that fits in 64 bits.
    Integer(i64),
    /// Any other number, in decimal notation with an optional sign and exponent.
    Numeric(String),
    String(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IsTest {
    Null,
    True,
    False,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quantifier {
    Any,
    All,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CaseBranch {
    pub condition: Expr,
    pub result: Expr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueFunction {
    CurrentDate,
    CurrentTime,
    CurrentTimestamp,
    LocalTime,
    LocalTimestamp,
    CurrentRole,
    CurrentUser,
    SessionUser,
    User,
    CurrentCatalog,
    CurrentSchema,
}

impl ValueFunction {
    /// Returns the keyword in lowercase, which is also the default result column name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::CurrentDate => "current_date",
            Self::CurrentTime => "current_time",
            Self::CurrentTimestamp => "current_timestamp",
            Self::LocalTime => "localtime",
            Self::LocalTimestamp => "localtimestamp",
            Self::CurrentRole => "current_role",
            Self::CurrentUser => "current_user",
            Self::SessionUser => "session_user",
            Self::User => "user",
            Self::CurrentCatalog => "current_catalog",
            Self::CurrentSchema => "current_schema",
        }
    }
}

/// A call of a scalar, aggregate, window or set-returning function.
#[derive(Clone, Debug, PartialEq)]
pub struct FunctionCall {
    pub name: QualifiedName,
    pub arguments: Vec<Expr>,
    /// `name => value` arguments, which follow the positional ones.
    pub named_arguments: Vec<(String, Expr)>,
    /// `count(*)`.
    pub is_star: bool,
    /// The last argument has the keyword `VARIADIC`.
    pub is_variadic: bool,
    pub is_distinct: bool,
    /// `ORDER BY` inside the parentheses.
    pub order_by: Vec<OrderKey>,
    /// `WITHIN GROUP (ORDER BY ...)`.
    pub within_group: Vec<OrderKey>,
    pub filter: Option<Expr>,
    pub over: Option<Over>,
}

impl FunctionCall {
    /// Returns a call that has only positional arguments.
    pub fn new(name: QualifiedName, arguments: Vec<Expr>) -> Self {
        Self {
            name,
            arguments,
            named_arguments: Vec::new(),
            is_star: false,
            is_variadic: false,
            is_distinct: false,
            order_by: Vec::new(),
            within_group: Vec::new(),
            filter: None,
            over: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Over {
    /// `OVER name`.
    Named(String),
    Window(Window),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    /// The named window that this one extends.
    pub base: Option<String>,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<OrderKey>,
    pub frame: Option<Frame>,
}

/// A window frame. The parser has checked that `start` does not follow `end` (42P20).
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    UnboundedPreceding,
    Preceding(Box<Expr>),
    CurrentRow,
    Following(Box<Expr>),
    UnboundedFollowing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameExclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

/// The supported collations, which all compare bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collation {
    /// Has the database's case mapping.
    Default,
    /// `"C"` and its aliases, in which only ASCII letters have a case.
    Ascii,
}
