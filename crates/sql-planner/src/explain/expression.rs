//! The text of expressions. A computed slot is shown as its expression.

use celldb_sql_binder::routine::Routine;
use celldb_sql_catalog::{Catalog, IndexKeyValue};
use celldb_sql_types::{SqlResult, TimeZone, Value, format_text, quote_literal};
use rustc_hash::FxHashMap;

use crate::plan::{
    Callee, KeyBound, KeyValues, NodeKind, NullEntries, PhysicalPlan, Scalar, ScalarKind, SetCall,
    Slot, SortKey, Subplan, SubplanKind, TableScan,
};

/// Bounds the text of one expression, which can be exponential in the size of the plan.
const MAX_PRINTED_NODE_COUNT: usize = 200;
const MAX_CONSTANT_BYTES: usize = 1000;

enum SlotSource<'a> {
    Name(String),
    Slot(Slot),
    Value(&'a Scalar),
    Call(&'a Callee, &'a [Scalar]),
}

pub(super) struct ExpressionPrinter<'a> {
    pub plan: &'a PhysicalPlan,
    pub catalog: &'a Catalog,
    sources: FxHashMap<Slot, SlotSource<'a>>,
}

pub(super) fn get_subplan_kind(subplan: &Subplan) -> &'static str {
    if subplan.parameters.is_empty() && !subplan.is_correlated { "InitPlan" } else { "SubPlan" }
}

impl<'a> ExpressionPrinter<'a> {
    pub fn new(plan: &'a PhysicalPlan, catalog: &'a Catalog) -> SqlResult<Self> {
        let mut operators = Vec::new();
        for root in [&plan.root].into_iter().chain(plan.definitions.list_roots()) {
            root.visit_nodes(&mut |node| operators.push(&node.kind));
        }
        let mut tables = operators.iter().filter_map(|kind| {
            let NodeKind::Scan(scan) = kind else { return None };
            Some((find_root(scan.table_id, catalog)?.id, &scan.alias))
        });
        let is_qualified = tables.next().is_some_and(|first| tables.any(|table| table != first));
        let mut printer = Self { plan, catalog, sources: FxHashMap::default() };
        for kind in operators {
            printer.add_sources(kind, is_qualified)?;
            kind.visit_scalars(&mut |scalar| {
                scalar.visit_nodes(&mut |node| printer.add_parameters(node))
            });
        }
        Ok(printer)
    }

    fn add_parameters(&mut self, call: &Scalar) {
        if let ScalarKind::Subplan { index, arguments, .. } = &call.kind
            && let Some(subplan) = &self.plan.definitions.subplans[*index]
        {
            let pairs = subplan.parameters.iter().zip(arguments);
            self.sources.extend(pairs.filter_map(|(&slot, argument)| {
                Some((slot, SlotSource::Slot(argument.as_slot()?)))
            }));
        }
    }

    fn add_sources(&mut self, kind: &'a NodeKind, is_qualified: bool) -> SqlResult<()> {
        // Some operators write a slot of their input again.
        let mut add = |slot: Slot, source| {
            if !matches!(source, SlotSource::Slot(other) if other == slot) {
                self.sources.insert(slot, source);
            }
        };
        match kind {
            NodeKind::Scan(scan) => {
                let table = self.catalog.get_table(scan.table_id)?;
                let table = find_root(table.id, self.catalog).unwrap_or(table);
                let names = scan
                    .columns
                    .iter()
                    .map(|&(index, slot)| (slot, &table.columns[index].name[..]));
                for (slot, name) in names.chain(scan.row_id.map(|slot| (slot, "ctid"))) {
                    add(
                        slot,
                        SlotSource::Name(if is_qualified {
                            format!("{}.{name}", scan.alias.as_deref().unwrap_or(&table.name))
                        } else {
                            name.to_owned()
                        }),
                    );
                }
            }
            NodeKind::Project { projection, .. } => {
                projection.iter().for_each(|(slot, value)| add(*slot, SlotSource::Value(value)))
            }
            NodeKind::Aggregate(aggregate) => {
                aggregate.keys.iter().for_each(|key| add(key.output, SlotSource::Slot(key.input)));
                aggregate.calls.iter().for_each(|call| {
                    add(call.output, SlotSource::Call(&call.callee, &call.arguments))
                });
            }
            NodeKind::Window { calls, .. } => calls
                .iter()
                .for_each(|call| add(call.output, SlotSource::Call(&call.callee, &call.arguments))),
            NodeKind::FunctionScan { calls, .. } | NodeKind::ProjectSet { calls, .. } => {
                for call in calls {
                    call.columns.iter().enumerate().for_each(|(index, &slot)| {
                        add(slot, SlotSource::Name(format_call_column(call, index)))
                    });
                }
            }
            NodeKind::Append { inputs, columns, .. } => {
                columns
                    .iter()
                    .zip(&inputs[0].columns)
                    .for_each(|(&slot, &source)| add(slot, SlotSource::Slot(source)));
            }
            NodeKind::CommonTableScan { index, columns }
                if let Some(table) = &self.plan.definitions.common_tables[*index] =>
            {
                columns
                    .iter()
                    .zip(&table.source.columns)
                    .for_each(|(&slot, &source)| add(slot, SlotSource::Slot(source)));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn get_callee_name(&self, callee: &Callee) -> &'a str {
        let user_function =
            callee.get_user_function_id().and_then(|id| self.catalog.get_function(id).ok());
        user_function.map_or(callee.get_unquantified_name(), |function| &function.name)
    }

    pub fn format_slot(&self, slot: Slot) -> String {
        Formatter { printer: self, node_count: 0 }.format_slot(slot)
    }

    pub fn format_scalar(&self, scalar: &Scalar) -> String {
        Formatter { printer: self, node_count: 0 }.format_scalar(scalar)
    }

    pub fn format_sort_key(&self, key: &SortKey) -> String {
        let suffix = match (key.is_descending, key.is_nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        self.format_slot(key.slot) + suffix
    }

    /// Returns the conditions that the key ranges of `scan` stand for.
    pub fn format_ranges(&self, scan: &TableScan) -> SqlResult<Vec<String>> {
        let table = self.catalog.get_table(scan.table_id)?;
        let index = table.indexes.iter().find(|index| Some(index.id) == scan.index_id);
        let keys = index.into_iter().flat_map(|index| &index.keys).map(|key| match &key.value {
            IndexKeyValue::Column(id) => Ok(&table.get_column(*id)?.name[..]),
            IndexKeyValue::Expression(expression) => Ok(&expression.text[..]),
        });
        let row_id_name =
            table.rowid_column_id.map_or(Ok("ctid"), |id| Ok(&table.get_column(id)?.name[..]));
        let names = keys.chain([row_id_name]).collect::<SqlResult<Vec<_>>>()?;
        if !scan.term_conditions.is_empty() {
            let conditions = scan.term_conditions.iter().zip(scan.ranges.list_scalars());
            return Ok(Vec::from_iter(conditions.map(|(condition, operand)| {
                let name = names[condition.key.key_index];
                format!("({name} {} {})", condition.symbol, self.format_scalar(operand))
            })));
        }
        let mut terms = Vec::from_iter(scan.ranges.prefix.iter().zip(&names).map(
            |(values, name)| match values {
                KeyValues::Equal(value) => format!("({name} = {})", self.format_scalar(value)),
                KeyValues::NotDistinct(value) if value.is_null() => format!("({name} IS NULL)"),
                KeyValues::NotDistinct(value) => {
                    format!("({name} IS NOT DISTINCT FROM {})", self.format_scalar(value))
                }
                KeyValues::List(list) => format!(
                    "({name} IN ({}))",
                    Formatter { printer: self, node_count: 0 }.format_list(list, ", ")
                ),
                KeyValues::Array(array) => {
                    format!("({name} = ANY ({}))", self.format_scalar(array))
                }
                KeyValues::Each { .. } => format!("(each {name})"),
            },
        ));
        let names = &names[terms.len()..];
        for (bound, operator) in [(&scan.ranges.lower, ">"), (&scan.ranges.upper, "<")] {
            let Some(KeyBound { values, is_inclusive, .. }) = bound else { continue };
            let (keys, bound) = (
                names[..values.len()].join(", "),
                Formatter { printer: self, node_count: 0 }.format_list(values, ", "),
            );
            let equality = if *is_inclusive { "=" } else { "" };
            terms.push(match values.len() {
                1 => format!("({keys} {operator}{equality} {bound})"),
                _ => format!("(ROW({keys}) {operator}{equality} ROW({bound}))"),
            });
        }
        if scan.ranges.nulls == NullEntries::Excluded && terms.len() == scan.ranges.prefix.len() {
            terms.push(format!("({} IS NOT NULL)", names[0]));
        }
        Ok(terms)
    }
}

fn format_call_column(call: &SetCall, index: usize) -> String {
    let name = call.callee.get_name();
    if call.columns.len() == 1 { name.to_owned() } else { format!("{name}.column{}", index + 1) }
}

struct Formatter<'a> {
    printer: &'a ExpressionPrinter<'a>,
    node_count: usize,
}

impl Formatter<'_> {
    fn format_slot(&mut self, slot: Slot) -> String {
        match self.printer.sources.get(&slot) {
            Some(SlotSource::Name(name)) => name.clone(),
            Some(SlotSource::Slot(source)) => self.format_slot(*source),
            Some(SlotSource::Value(value)) => self.format_scalar(value),
            Some(SlotSource::Call(callee, arguments)) => self.format_call(callee, arguments),
            _ => format!("value{}", slot.0),
        }
    }

    fn format_list(&mut self, scalars: &[Scalar], separator: &str) -> String {
        let mut texts = Vec::new();
        for scalar in scalars {
            texts.push(self.format_scalar(scalar));
            if self.node_count > MAX_PRINTED_NODE_COUNT {
                break;
            }
        }
        texts.join(separator)
    }

    fn format_infix(&mut self, left: &Scalar, operator: &str, right: &Scalar) -> String {
        format!("({} {operator} {})", self.format_scalar(left), self.format_scalar(right))
    }

    fn format_scalar(&mut self, scalar: &Scalar) -> String {
        self.node_count += 1;
        match &scalar.kind {
            _ if self.node_count > MAX_PRINTED_NODE_COUNT => "...".to_owned(),
            ScalarKind::Constant(value) => format_constant(value),
            ScalarKind::Parameter(index) => format!("${}", index + 1),
            ScalarKind::Slot(slot) => self.format_slot(*slot),
            ScalarKind::Call { callee, arguments } => self.format_call(callee, arguments),
            ScalarKind::Compare { operator, left, right } => {
                self.format_infix(left, operator.get_symbol(), right)
            }
            ScalarKind::CompareRows { operator, left, right } => {
                format!(
                    "(ROW({}) {} ROW({}))",
                    self.format_list(left, ", "),
                    operator.get_symbol(),
                    self.format_list(right, ", ")
                )
            }
            ScalarKind::IsDistinct { left, right } => {
                self.format_infix(left, "IS DISTINCT FROM", right)
            }
            ScalarKind::And(operands) => format!("({})", self.format_list(operands, " AND ")),
            ScalarKind::Or(operands) => format!("({})", self.format_list(operands, " OR ")),
            ScalarKind::Not(test) if let ScalarKind::IsNull(operand) = &test.kind => {
                format!("({} IS NOT NULL)", self.format_scalar(operand))
            }
            ScalarKind::Not(operand) => format!("(NOT {})", self.format_scalar(operand)),
            ScalarKind::IsNull(operand) => format!("({} IS NULL)", self.format_scalar(operand)),
            ScalarKind::IsBoolean { operand, value } => format!(
                "({} IS {})",
                self.format_scalar(operand),
                if *value { "TRUE" } else { "FALSE" }
            ),
            ScalarKind::InList { operand, list } => {
                format!("({} IN ({}))", self.format_scalar(operand), self.format_list(list, ", "))
            }
            ScalarKind::InArray { operand, array } => {
                format!("({} = ANY ({}))", self.format_scalar(operand), self.format_scalar(array))
            }
            ScalarKind::Case { operand, branches, otherwise } => {
                let mut text = "CASE".to_owned();
                text.extend(
                    operand.iter().map(|operand| format!(" {}", self.format_scalar(operand))),
                );
                for (test, result) in
                    branches.iter().take(MAX_PRINTED_NODE_COUNT.saturating_sub(self.node_count))
                {
                    text += &format!(
                        " WHEN {} THEN {}",
                        self.format_scalar(test),
                        self.format_scalar(result)
                    );
                }
                format!("{text} ELSE {} END", self.format_scalar(otherwise))
            }
            ScalarKind::Coalesce(operands) if let [operand] = &operands[..] => {
                format!("({})::{}", self.format_scalar(operand), scalar.data_type)
            }
            ScalarKind::Coalesce(operands) => {
                format!("COALESCE({})", self.format_list(operands, ", "))
            }
            ScalarKind::Subplan { index, .. } => {
                let subplan = self.printer.plan.definitions.subplans[*index].as_ref();
                let is_hashed = subplan
                    .is_some_and(|subplan| matches!(subplan.kind, SubplanKind::HashedIn { .. }));
                format!(
                    "({}{} {})",
                    if is_hashed { "hashed " } else { "" },
                    subplan.map_or("SubPlan", get_subplan_kind),
                    index + 1
                )
            }
        }
    }

    fn format_call(&mut self, callee: &Callee, arguments: &[Scalar]) -> String {
        let name = self.printer.get_callee_name(callee);
        match (callee.routine, arguments) {
            (Routine::Operator(_), [left, right]) => self.format_infix(left, name, right),
            (Routine::Any(_), [left, right]) => {
                self.format_infix(left, &format!("{name} ANY"), right)
            }
            (Routine::All(_), [left, right]) => {
                self.format_infix(left, &format!("{name} ALL"), right)
            }
            (Routine::Builtin(_), [operand]) if name == "cast" => {
                format!("({})::{}", self.format_scalar(operand), callee.get_result_type())
            }
            (_, []) if name == "count" => "count(*)".to_owned(),
            _ => format!("{name}({})", self.format_list(arguments, ", ")),
        }
    }
}

fn format_constant(value: &Value) -> String {
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Bool(truth) => truth.to_string(),
        _ if value.get_size() > MAX_CONSTANT_BYTES => "'...'".to_owned(),
        Value::Int(_) | Value::Numeric(_) => format_text(value, &TimeZone::default()),
        _ => quote_literal(&format_text(value, &TimeZone::default())),
    }
}

/// All partitions of a scan write the same slots, which therefore get the names of their root.
fn find_root(
    table_id: celldb_sql_catalog::Oid,
    catalog: &Catalog,
) -> Option<&celldb_sql_catalog::Table> {
    catalog.list_ancestors(catalog.get_table(table_id).ok()?).last()
}
