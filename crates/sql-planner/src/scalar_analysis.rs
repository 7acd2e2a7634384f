//! Construction, traversal and analysis of expressions.

use celldb_sql_types::{Type, Value, Volatility, count_infallible_steps};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::plan::{Comparison, Conditions, Scalar, ScalarKind, Slot};

/// Also bounds an expression that grows by substitution, which could otherwise double at each level.
pub(crate) const MAX_COPIED_NODE_COUNT: usize = 400;

pub(crate) type SlotSet = FxHashSet<Slot>;
pub(crate) type Substitution = FxHashMap<Slot, Scalar>;

/// Expands to the body of a function that passes each operand to `$visit`.
macro_rules! visit_operands {
    ($kind:expr, $visit:ident, $iter:ident) => {{
        count_infallible_steps(1);
        match $kind {
            ScalarKind::Constant(_) | ScalarKind::Parameter(_) | ScalarKind::Slot(_) => {}
            ScalarKind::Not(operand)
            | ScalarKind::IsNull(operand)
            | ScalarKind::IsBoolean { operand, .. } => $visit(operand),
            ScalarKind::Compare { left, right, .. }
            | ScalarKind::IsDistinct { left, right }
            | ScalarKind::InArray { operand: left, array: right } => {
                $visit(left);
                $visit(right);
            }
            ScalarKind::Call { arguments: operands, .. }
            | ScalarKind::Subplan { arguments: operands, .. }
            | ScalarKind::And(operands)
            | ScalarKind::Or(operands)
            | ScalarKind::Coalesce(operands) => operands.$iter().for_each($visit),
            ScalarKind::CompareRows { left, right, .. } => {
                left.$iter().chain(right).for_each($visit)
            }
            ScalarKind::InList { operand, list } => {
                $visit(operand);
                list.$iter().for_each($visit);
            }
            ScalarKind::Case { operand, branches, otherwise } => {
                if let Some(operand) = operand {
                    $visit(operand);
                }
                for (test, result) in branches {
                    $visit(test);
                    $visit(result);
                }
                $visit(otherwise);
            }
        }
    }};
}

impl Scalar {
    pub fn from_constant(value: Value, data_type: Type) -> Self {
        Self { kind: ScalarKind::Constant(value), data_type }
    }

    pub fn from_slot(slot: Slot, data_type: Type) -> Self {
        Self { kind: ScalarKind::Slot(slot), data_type }
    }

    pub(crate) fn from_bool(value: bool) -> Self {
        Self::from_constant(Value::Bool(value), Type::Bool)
    }

    pub(crate) fn from_integer(value: i64) -> Self {
        Self::from_constant(Value::Int(value), Type::Int8)
    }

    pub(crate) fn from_condition(kind: ScalarKind) -> Self {
        Self { kind, data_type: Type::Bool }
    }

    pub(crate) fn from_comparison(operator: Comparison, left: Self, right: Self) -> Self {
        let (left, right) = (Box::new(left), Box::new(right));
        Self::from_condition(ScalarKind::Compare { operator, left, right })
    }

    pub(crate) fn from_conjuncts(mut conditions: Conditions) -> Self {
        match conditions.len() {
            0 => Self::from_bool(true),
            1 => conditions.remove(0),
            _ => Self::from_condition(ScalarKind::And(conditions)),
        }
    }

    pub(crate) fn from_disjuncts(mut conditions: Conditions) -> Self {
        match conditions.len() {
            0 => Self::from_bool(false),
            1 => conditions.remove(0),
            _ => Self::from_condition(ScalarKind::Or(conditions)),
        }
    }

    pub(crate) fn into_negation(self) -> Self {
        Self::from_condition(ScalarKind::Not(Box::new(self)))
    }

    pub(crate) fn into_null_test(self) -> Self {
        Self::from_condition(ScalarKind::IsNull(Box::new(self)))
    }

    /// Gives the value another type. If that type has another order, as `char(n)` has, a `COALESCE`
    /// with one operand hides the expression from indexes and sort keys.
    pub(crate) fn with_type(self, data_type: Type) -> Self {
        if self.data_type.get_collation() == data_type.get_collation()
            || self.as_constant().is_some()
        {
            return Self { data_type, ..self };
        }
        Self { kind: ScalarKind::Coalesce(vec![self]), data_type }
    }

    /// Moves the expression out, and leaves a null.
    pub(crate) fn take(&mut self) -> Self {
        std::mem::replace(self, Self::from_constant(Value::Null, self.data_type))
    }

    pub fn visit_operands<'a>(&'a self, visit: &mut dyn FnMut(&'a Scalar)) {
        visit_operands!(&self.kind, visit, iter)
    }

    pub fn visit_operands_mut(&mut self, visit: &mut dyn FnMut(&mut Scalar)) {
        visit_operands!(&mut self.kind, visit, iter_mut)
    }

    /// Returns whether `predicate` holds for any node.
    pub fn contains(&self, predicate: &dyn Fn(&Scalar) -> bool) -> bool {
        if predicate(self) {
            return true;
        }
        let mut is_found = false;
        self.visit_operands(&mut |operand| is_found = is_found || operand.contains(predicate));
        is_found
    }

    pub fn visit_nodes<'a>(&'a self, visit: &mut dyn FnMut(&'a Scalar)) {
        visit(self);
        self.visit_operands(&mut |operand| operand.visit_nodes(visit));
    }

    pub fn visit_slots(&self, visit: &mut dyn FnMut(Slot)) {
        self.visit_nodes(&mut |node| node.as_slot().into_iter().for_each(&mut *visit));
    }

    pub(crate) fn collect_slots(&self, slots: &mut SlotSet) {
        self.visit_slots(&mut |slot| slots.extend([slot]));
    }

    pub(crate) fn reads_slot(&self, predicate: impl Fn(Slot) -> bool) -> bool {
        self.contains(&|node| node.as_slot().is_some_and(&predicate))
    }

    pub(crate) fn reads_any(&self, slots: &SlotSet) -> bool {
        self.reads_slot(|slot| slots.contains(&slot))
    }

    pub(crate) fn replace_slots(&mut self, find_value: &dyn Fn(Slot) -> Option<Scalar>) {
        match self.as_slot().and_then(find_value) {
            Some(value) => *self = value.with_type(self.data_type),
            None => self.visit_operands_mut(&mut |operand| operand.replace_slots(find_value)),
        }
    }

    pub(crate) fn rename_slots(&mut self, find_slot: &dyn Fn(Slot) -> Option<Slot>) {
        match &mut self.kind {
            ScalarKind::Slot(slot) => *slot = find_slot(*slot).unwrap_or(*slot),
            _ => self.visit_operands_mut(&mut |operand| operand.rename_slots(find_slot)),
        }
    }

    pub(crate) fn apply_substitution(&mut self, substitution: &Substitution) {
        self.replace_slots(&|slot| substitution.get(&slot).cloned());
    }

    /// Returns whether the expression is small enough to be copied many times.
    pub(crate) fn is_copyable(&self) -> bool {
        self.count_nodes() <= MAX_COPIED_NODE_COUNT
    }

    /// A large constant counts as the nodes that would take its memory.
    pub(crate) fn count_nodes(&self) -> usize {
        let mut node_count = 0;
        self.visit_nodes(&mut |node| {
            node_count += 1 + node.as_constant().map_or(0, Value::get_size) / size_of::<Self>()
        });
        node_count
    }

    pub fn as_slot(&self) -> Option<Slot> {
        if let ScalarKind::Slot(slot) = self.kind { Some(slot) } else { None }
    }

    pub fn as_constant(&self) -> Option<&Value> {
        if let ScalarKind::Constant(value) = &self.kind { Some(value) } else { None }
    }

    pub(crate) fn is_null(&self) -> bool {
        self.as_constant().is_some_and(Value::is_null)
    }

    pub(crate) fn is_bool(&self, value: bool) -> bool {
        self.as_constant() == Some(&Value::Bool(value))
    }

    pub(crate) fn as_equality(&self) -> Option<(&Scalar, &Scalar)> {
        match &self.kind {
            ScalarKind::Compare { operator: Comparison::Equal, left, right } => Some((left, right)),
            _ => None,
        }
    }

    /// Returns a comparison as written, and with its operands swapped.
    pub(crate) fn list_comparison_forms(
        &self,
    ) -> impl Iterator<Item = (&Scalar, Comparison, &Scalar)> {
        let forms = match &self.kind {
            ScalarKind::Compare { operator, left, right } => Some([
                (&**left, *operator, &**right),
                (&**right, swap_comparison(*operator), &**left),
            ]),
            _ => None,
        };
        forms.into_iter().flatten()
    }

    /// Returns whether both compute the same value, even if one has a wider type.
    pub(crate) fn is_equivalent(&self, other: &Self) -> bool {
        self.kind == other.kind && are_types_comparable(self.data_type, other.data_type)
    }

    pub fn get_volatility(&self) -> Volatility {
        let mut highest = Volatility::Immutable;
        self.visit_nodes(&mut |node| match &node.kind {
            ScalarKind::Call { callee, .. } => highest = highest.max(callee.volatility),
            ScalarKind::Subplan { volatility, .. } => highest = highest.max(*volatility),
            _ => {}
        });
        highest
    }

    pub fn is_volatile(&self) -> bool {
        self.get_volatility() == Volatility::Volatile
    }

    /// Returns whether this is the filter of a table's policies, which its scan must test first.
    pub(crate) fn is_policy_filter(&self) -> bool {
        let name = celldb_sql_binder::routine::access::POLICY_FILTER.name;
        matches!(&self.kind, ScalarKind::Call { callee, .. } if callee.get_name() == name)
    }

    pub fn has_subplan(&self) -> bool {
        self.contains(&|node| matches!(node.kind, ScalarKind::Subplan { .. }))
    }

    pub(crate) fn has_parameter(&self) -> bool {
        self.contains(&|node| matches!(node.kind, ScalarKind::Parameter(_)))
    }

    /// Returns whether the value can depend on stored rows other than through slots.
    pub fn may_read_tables(&self) -> bool {
        self.contains(&|node| match &node.kind {
            ScalarKind::Call { callee, .. } => callee.get_user_function_id().is_some(),
            kind => matches!(kind, ScalarKind::Subplan { .. }),
        })
    }

    /// Returns the operands of `AND`, or else the expression itself.
    pub fn get_conjuncts(&self) -> &[Scalar] {
        match &self.kind {
            ScalarKind::And(operands) => operands,
            _ => std::slice::from_ref(self),
        }
    }

    pub(crate) fn append_conjuncts(self, conditions: &mut Conditions) {
        match self.kind {
            ScalarKind::And(operands) => {
                operands.into_iter().for_each(|operand| operand.append_conjuncts(conditions));
            }
            ScalarKind::Constant(Value::Bool(true)) => {}
            _ => conditions.push(self),
        }
    }

    /// Returns true only if the value is null whenever all the nodes that `is_null` selects are.
    pub(crate) fn propagates_null(&self, is_null: &dyn Fn(&Scalar) -> bool) -> bool {
        let propagates = |operand: &Scalar| operand.propagates_null(is_null);
        is_null(self)
            || match &self.kind {
                ScalarKind::Call { callee, arguments } => {
                    callee.is_strict() && arguments.iter().any(propagates)
                }
                ScalarKind::Compare { left, right, .. } => propagates(left) || propagates(right),
                ScalarKind::CompareRows { operator, left, right } => {
                    !matches!(operator, Comparison::Equal | Comparison::NotEqual)
                        && (propagates(&left[0]) || propagates(&right[0]))
                }
                ScalarKind::Not(operand) | ScalarKind::InList { operand, .. } => {
                    propagates(operand)
                }
                ScalarKind::And(operands)
                | ScalarKind::Or(operands)
                | ScalarKind::Coalesce(operands) => operands.iter().all(propagates),
                _ => false,
            }
    }

    /// Returns true only if the condition fails whenever all the nodes that `is_null` selects are null.
    pub(crate) fn rejects_null(&self, is_null: &dyn Fn(&Scalar) -> bool) -> bool {
        match &self.kind {
            ScalarKind::And(operands) => {
                operands.iter().any(|operand| operand.rejects_null(is_null))
            }
            ScalarKind::Or(operands) => {
                operands.iter().all(|operand| operand.rejects_null(is_null))
            }
            ScalarKind::IsBoolean { operand, .. } => operand.propagates_null(is_null),
            ScalarKind::Not(negated) if let ScalarKind::IsNull(operand) = &negated.kind => {
                operand.propagates_null(is_null)
            }
            ScalarKind::InArray { operand, .. } => operand.propagates_null(is_null),
            _ => self.propagates_null(is_null),
        }
    }

    pub(crate) fn rejects_null_slots(&self, slots: &SlotSet) -> bool {
        self.rejects_null(&|node| node.as_slot().is_some_and(|slot| slots.contains(&slot)))
    }
}

/// Returns whether values of both types have one representation and one order.
pub(crate) fn are_types_comparable(left: Type, right: Type) -> bool {
    let is_integer = |data_type: Type| data_type.is_integer() || data_type.is_object_id();
    let is_string = |data_type| matches!(data_type, Type::Text | Type::Varchar | Type::Name);
    left == right
        || (is_integer(left) && is_integer(right))
        || (is_string(left) && is_string(right))
}

/// Returns the operator that gives the same result for swapped operands.
pub(crate) fn swap_comparison(operator: Comparison) -> Comparison {
    match operator {
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        Comparison::Equal | Comparison::NotEqual => operator,
    }
}

pub(crate) fn negate_comparison(operator: Comparison) -> Comparison {
    match operator {
        Comparison::Equal => Comparison::NotEqual,
        Comparison::NotEqual => Comparison::Equal,
        Comparison::Less => Comparison::GreaterOrEqual,
        Comparison::LessOrEqual => Comparison::Greater,
        Comparison::Greater => Comparison::LessOrEqual,
        Comparison::GreaterOrEqual => Comparison::Less,
    }
}
