//! Recognizes the updates that commute with each other: those that find a row by exactly one unique
//! key, and add values that depend on no row to columns on which nothing else depends.

use celldb_sql_catalog::{Catalog, ColumnId, Table};
use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{Category, Type, Value, Volatility, parse_text};

use crate::logical::{Logical, Operator, Scan};
use crate::plan::{
    Comparison, Conditions, Increment, Projection, Scalar, ScalarKind, Slot, WriteAction,
    WriteTarget,
};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// A value that an assignment adds to its column, or subtracts from it.
struct Term {
    column: Slot,
    operand: Scalar,
    is_subtracted: bool,
}

/// `tree` must be the whole statement.
pub(crate) fn detect_increment(tree: &mut Logical, planner: &Planner) {
    let Operator::Modify(target) = &mut tree.operator else { return };
    let (Logical { operator: Operator::Scan(scan), .. }, conditions) =
        tree.inputs[0].split_filter()
    else {
        return;
    };
    if matches!(target.action, WriteAction::Update { .. })
        && let Some(converted) = convert_update(target, scan, conditions, planner)
    {
        **target = converted;
    }
}

fn convert_update(
    original: &WriteTarget,
    scan: &Scan,
    conditions: &[Scalar],
    planner: &Planner,
) -> Option<WriteTarget> {
    let table = planner.request.catalog.get_table(original.table_id).ok()?;
    if table.is_partitioned() || table.get_parent_id().is_some() {
        return None;
    }
    let key_column_indexes = find_key_columns(table, scan, conditions)?;
    let mut target = original.clone();
    let WriteAction::Update { set, increment, .. } = &mut target.action else { return None };
    let assigned_indexes =
        Vec::from_iter(set.assignments.iter().map(|assignment| assignment.column_index));
    let assigned_ids =
        Vec::from_iter(assigned_indexes.iter().map(|&index| table.columns[index].id));
    let assigned_slots: SlotSet =
        assigned_indexes.iter().map(|&index| target.row.get_slot(index)).collect();
    let find_key_slot = |slot| {
        let index = original
            .row
            .find_column_index(slot)
            .filter(|index| key_column_indexes.contains(index))?;
        Some(scan.row.get_slot(index))
    };
    let is_key_value = |value: &Scalar| {
        !value.reads_slot(|slot| find_key_slot(slot).is_none())
            && !value.may_read_tables()
            && !value.is_volatile()
    };
    if has_dependents(table, &assigned_ids, planner.request.catalog)
        || !target.rules.policy_checks.is_empty()
        || target
            .rules
            .generated_columns
            .iter()
            .any(|column| column.value.reads_any(&assigned_slots))
        || !target.returning.iter().all(|(_, value)| is_key_value(value))
    {
        return None;
    }
    target.returning.iter_mut().for_each(|(_, value)| value.rename_slots(&find_key_slot));

    let mut extractor = OperandExtractor { planner, operands: Vec::new(), terms: Vec::new() };
    let (mut sharing_conditions, mut has_overwrite) = (Vec::new(), false);
    for assignment in &mut set.assignments {
        let first_index = extractor.operands.len();
        if extractor.extract_operand(&mut assignment.value).is_some() {
            has_overwrite = true;
        } else {
            extractor.extract_terms(
                &mut assignment.value,
                target.row.get_slot(assignment.column_index),
            )?;
        }
        // `c = c` is how applications lock a row.
        let operands =
            Some(&extractor.operands[first_index..]).filter(|operands| !operands.is_empty())?;
        if table.columns[assignment.column_index].is_not_null {
            sharing_conditions.extend(
                operands
                    .iter()
                    .map(|(slot, _)| planner.read_slot(*slot).into_null_test().into_negation()),
            );
        }
    }
    let OperandExtractor { operands, terms, .. } = extractor;
    if terms.is_empty() {
        return None;
    }
    let has_opaque_constraint = table.checks.iter().any(|check| !check.is_validated)
        || target.rules.domain_checks.iter().any(|(index, _)| assigned_indexes.contains(index));
    let checks = target
        .rules
        .checks
        .iter()
        .flat_map(Scalar::get_conjuncts)
        .filter(|check| check.reads_any(&assigned_slots));
    let sign_conditions: Option<Vec<_>> =
        checks.map(|check| list_sign_conditions(check, &terms, &assigned_slots, planner)).collect();
    match sign_conditions.filter(|_| !has_opaque_constraint) {
        Some(conditions) => sharing_conditions.extend(conditions.into_iter().flatten()),
        None => sharing_conditions = vec![Scalar::from_constant(Value::Bool(false), Type::Bool)],
    }
    *increment =
        Some(Increment { key_column_indexes, operands, sharing_conditions, has_overwrite });
    Some(target)
}

/// Returns the columns of a unique index, if `conditions` are an equality for each and nothing else.
fn find_key_columns(table: &Table, scan: &Scan, conditions: &[Scalar]) -> Option<Vec<usize>> {
    let find_column = |condition: &Scalar| {
        let is_key_test = |(_, operator, value): &(_, Comparison, &Scalar)| {
            *operator == Comparison::Equal && is_independent(value)
        };
        scan.row
            .find_column_index(condition.list_comparison_forms().find(is_key_test)?.0.as_slot()?)
    };
    let column_indexes = conditions.iter().map(find_column).collect::<Option<Vec<_>>>()?;
    let ids: Vec<_> = column_indexes.iter().map(|&index| table.columns[index].id).collect();
    let indexes = table.indexes.iter().filter(|index| index.is_unique && index.predicate.is_none());
    let is_whole_key = |keys: Vec<ColumnId>| {
        keys.len() == ids.len()
            && keys.iter().all(|id| ids.contains(id))
            && ids.iter().all(|id| keys.contains(id))
    };
    indexes.filter_map(|index| index.get_column_ids()).any(is_whole_key).then_some(column_indexes)
}

/// Returns whether a unique index, a foreign key or a trigger reacts to a change of these columns.
fn has_dependents(table: &Table, column_ids: &[ColumnId], catalog: &Catalog) -> bool {
    let overlaps = |ids: &[ColumnId]| ids.iter().any(|id| column_ids.contains(id));
    table
        .indexes
        .iter()
        .any(|index| index.restricts_rows() && overlaps(&table.get_index_column_ids(index)))
        || table.foreign_keys.iter().any(|key| overlaps(&key.column_ids))
        || catalog.list_table_triggers(table.id).into_iter().any(|trigger| {
            trigger.is_enabled
                && trigger.operations.contains(&TriggerOperation::Update)
                && (trigger.column_ids.is_empty() || overlaps(&trigger.column_ids))
        })
}

/// An increment computes its operands before its lock, so their values must not depend on that time.
fn is_independent(value: &Scalar) -> bool {
    !value.reads_slot(|_| true) && !value.may_read_tables() && !value.is_volatile()
}

struct OperandExtractor<'a> {
    planner: &'a Planner<'a>,
    operands: Projection,
    terms: Vec<Term>,
}

impl OperandExtractor<'_> {
    /// Moves `value` to an operand, unless it depends on a row.
    fn extract_operand(&mut self, value: &mut Scalar) -> Option<Scalar> {
        is_independent(value).then(|| {
            let slot = self.planner.create_slot(value.data_type);
            self.operands.push((slot, std::mem::replace(value, self.planner.read_slot(slot))));
            value.clone()
        })
    }

    /// Succeeds if `value` is `column` within additions, subtractions and casts.
    fn extract_terms(&mut self, value: &mut Scalar, column: Slot) -> Option<()> {
        if value.data_type.get_category() != Category::Number {
            return None;
        }
        let ScalarKind::Call { callee, arguments } = &mut value.kind else {
            return (value.as_slot() == Some(column)).then_some(());
        };
        let (base, operand) = match (callee.get_name(), &mut arguments[..]) {
            _ if callee.volatility != Volatility::Immutable => return None,
            ("cast", [operand]) => return self.extract_terms(operand, column),
            ("+", [operand, base]) if is_independent(operand) => (base, operand),
            ("+" | "-", [base, operand]) => (base, operand),
            _ => return None,
        };
        if !is_lossless(base) {
            return None;
        }
        let operand = self.extract_operand(operand)?;
        self.terms.push(Term { column, operand, is_subtracted: callee.get_name() == "-" });
        self.extract_terms(base, column)
    }
}

/// Returns false for a cast that may round, which could move the value against the sign of a term.
fn is_lossless(value: &Scalar) -> bool {
    match &value.kind {
        ScalarKind::Call { callee, arguments } if callee.get_name() == "cast" => {
            arguments[0].data_type.is_integer()
                && value.data_type == Type::Numeric
                && is_lossless(&arguments[0])
        }
        _ => true,
    }
}

/// Returns the signs that the terms must have for a bound such as `balance >= 0` to stay true.
fn list_sign_conditions(
    check: &Scalar,
    terms: &[Term],
    assigned_slots: &SlotSet,
    planner: &Planner,
) -> Option<Conditions> {
    let (column, operator, _) =
        check.list_comparison_forms().find(|(.., bound)| !bound.reads_any(assigned_slots))?;
    let may_grow = match operator {
        Comparison::Greater | Comparison::GreaterOrEqual => true,
        Comparison::Less | Comparison::LessOrEqual => false,
        Comparison::Equal | Comparison::NotEqual => return None,
    };
    let create_condition = |term: &Term| {
        let data_type = term.operand.data_type;
        let zero = Scalar::from_constant(
            parse_text("0", data_type, planner.request.context).ok()?,
            data_type,
        );
        let operator = if may_grow != term.is_subtracted {
            Comparison::GreaterOrEqual
        } else {
            Comparison::LessOrEqual
        };
        Some(Scalar::from_comparison(operator, term.operand.clone(), zero))
    };
    let conditions: Conditions = terms
        .iter()
        .filter(|term| column.as_slot() == Some(term.column))
        .map(create_condition)
        .collect::<Option<_>>()?;
    (!conditions.is_empty() && check.get_volatility() == Volatility::Immutable)
        .then_some(conditions)
}
