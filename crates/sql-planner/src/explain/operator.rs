//! The name and the details of each operator.

use celldb_sql_types::SqlResult;

use super::expression::ExpressionPrinter;
use super::{Detail, Step};
use crate::plan::{
    Aggregate, Join, JoinKind, JoinMethod, NodeKind, Scalar, Slot, TableScan, WriteAction,
    WriteTarget,
};

impl Step {
    fn set_type(&mut self, node_type: &str) {
        self.title = node_type.to_owned();
        self.attributes.push(("Node Type", node_type.to_owned()));
    }

    /// Appends `prefix` and `value` to the title.
    fn add_attribute(&mut self, name: &'static str, prefix: &str, value: &str) {
        self.title.extend([prefix, value]);
        self.attributes.push((name, value.to_owned()));
    }

    pub(super) fn add_list(&mut self, name: &'static str, items: impl Iterator<Item = String>) {
        let items: Vec<_> = items.collect();
        self.details.extend((!items.is_empty()).then_some((name, Detail::List(items))));
    }

    fn add_terms(&mut self, name: &'static str, mut terms: Vec<String>) {
        let text =
            if terms.len() > 1 { Some(format!("({})", terms.join(" AND "))) } else { terms.pop() };
        self.details.extend(text.map(|text| (name, Detail::Text(text))));
    }

    fn add_conditions(
        &mut self,
        name: &'static str,
        conditions: &[Scalar],
        printer: &ExpressionPrinter,
    ) {
        self.add_terms(
            name,
            conditions.iter().map(|condition| printer.format_scalar(condition)).collect(),
        );
    }

    fn add_slots(&mut self, name: &'static str, slots: &[Slot], printer: &ExpressionPrinter) {
        self.add_list(name, slots.iter().map(|&slot| printer.format_slot(slot)));
    }

    #[inline(never)]
    pub(super) fn describe_operator(
        &mut self,
        kind: &NodeKind,
        printer: &ExpressionPrinter,
    ) -> SqlResult<()> {
        match kind {
            NodeKind::Scan(scan) => self.describe_scan(scan, printer)?,
            NodeKind::Join(join) => self.describe_join(join, printer),
            NodeKind::Aggregate(aggregate) => self.describe_aggregate(aggregate, printer),
            NodeKind::Modify(modification) => {
                self.describe_modification(&modification.target, printer)?
            }
            NodeKind::Values { rows, .. } => {
                self.set_type(if rows.len() > 1 { "Values Scan" } else { "Result" })
            }
            NodeKind::Project { .. } | NodeKind::ResetCommonTables { .. } => {
                self.set_type("Result")
            }
            NodeKind::ProjectSet { .. } => self.set_type("ProjectSet"),
            NodeKind::Limit { .. } => self.set_type("Limit"),
            NodeKind::PartitionScan(scan) => self.describe_append(&scan.merge_keys, printer),
            NodeKind::Append { merge_keys, .. } => self.describe_append(merge_keys, printer),
            NodeKind::RecursiveUnion { .. } => self.set_type("Recursive Union"),
            NodeKind::WorkTableScan { .. } => self.set_type("WorkTable Scan"),
            NodeKind::LockRows { .. } => self.set_type("LockRows"),
            NodeKind::FunctionScan { calls, .. } => {
                self.set_type("Function Scan");
                self.add_attribute(
                    "Function Name",
                    " on ",
                    printer.get_callee_name(&calls[0].callee),
                );
                self.add_list(
                    "Arguments",
                    calls[0].arguments.iter().map(|argument| printer.format_scalar(argument)),
                );
            }
            NodeKind::Filter { conditions, .. } => {
                self.set_type("Result");
                self.add_conditions("Filter", conditions, printer);
            }
            NodeKind::OneTimeFilter { conditions, .. } => {
                self.set_type("Result");
                self.add_conditions("One-Time Filter", conditions, printer);
            }
            NodeKind::HashLookup { keys, values, .. } => {
                self.set_type("Hash Lookup");
                let format_pair = |(&key, value)| {
                    format!("({} = {})", printer.format_slot(key), printer.format_scalar(value))
                };
                self.add_terms("Hash Cond", keys.iter().zip(values).map(format_pair).collect());
            }
            NodeKind::Sort { keys, presorted_key_count, .. } => {
                self.set_type(if *presorted_key_count > 0 { "Incremental Sort" } else { "Sort" });
                self.add_list("Sort Key", keys.iter().map(|key| printer.format_sort_key(key)));
                self.add_list(
                    "Presorted Key",
                    keys[..*presorted_key_count].iter().map(|key| printer.format_slot(key.slot)),
                );
            }
            NodeKind::Distinct { keys, is_sorted, .. } => {
                self.set_type(if *is_sorted { "Unique" } else { "HashAggregate" });
                self.add_slots("Group Key", keys, printer);
            }
            NodeKind::Window { partition_keys, order_keys, .. } => {
                self.set_type("WindowAgg");
                self.add_slots("Partition Key", partition_keys, printer);
                self.add_list(
                    "Order Key",
                    order_keys.iter().map(|key| printer.format_sort_key(key)),
                );
            }
            NodeKind::SetOperation { is_intersection, is_all, .. } => {
                self.set_type("SetOp");
                let command = [
                    if *is_intersection { "Intersect" } else { "Except" },
                    if *is_all { " All" } else { "" },
                ];
                self.add_attribute("Command", " ", &command.concat());
            }
            NodeKind::CommonTableScan { index, .. } => {
                self.set_type("CTE Scan");
                let table = printer.plan.definitions.common_tables[*index].as_ref();
                self.add_attribute("CTE Name", " on ", table.map_or("", |table| &table.name));
            }
        }
        Ok(())
    }

    fn describe_append(
        &mut self,
        merge_keys: &[crate::plan::SortKey],
        printer: &ExpressionPrinter,
    ) {
        self.set_type(if merge_keys.is_empty() { "Append" } else { "Merge Append" });
        self.add_list("Sort Key", merge_keys.iter().map(|key| printer.format_sort_key(key)));
    }

    fn describe_scan(&mut self, scan: &TableScan, printer: &ExpressionPrinter) -> SqlResult<()> {
        let table = printer.catalog.get_table(scan.table_id)?;
        let terms = printer.format_ranges(scan)?;
        if scan.index_id.is_none() && terms.is_empty() && !scan.is_backward {
            self.set_type("Seq Scan");
        } else if let Some(index) = table
            .indexes
            .iter()
            .find(|index| scan.index_id.map_or(table.is_rowid_index(index), |id| id == index.id))
        {
            self.set_type("Index Scan");
            if scan.is_backward {
                self.add_attribute("Scan Direction", " ", "Backward");
            }
            self.add_attribute("Index Name", " using ", &index.name);
        } else {
            self.set_type("Tid Scan");
        }
        self.add_attribute("Relation Name", " on ", &table.name);
        if let Some(alias) = scan.alias.as_deref().filter(|&alias| alias != table.name) {
            self.add_attribute("Alias", " ", alias);
        }
        self.add_terms("Index Cond", terms);
        self.add_conditions("Filter", &scan.filter, printer);
        Ok(())
    }

    fn describe_join(&mut self, join: &Join, printer: &ExpressionPrinter) {
        let (node_type, key_name, keys) = match &join.method {
            JoinMethod::NestedLoop | JoinMethod::Materialized => ("Nested Loop", "", &[][..]),
            JoinMethod::Hash { keys } => ("Hash Join", "Hash Cond", &keys[..]),
            JoinMethod::Merge { keys } => ("Merge Join", "Merge Cond", &keys[..]),
        };
        self.set_type(node_type);
        self.attributes.push(("Join Type", format!("{:?}", join.kind)));
        if join.kind != JoinKind::Inner {
            self.title = format!("{} {:?} Join", node_type.trim_end_matches(" Join"), join.kind);
        }
        let terms = keys.iter().map(|key| {
            format!("({} = {})", printer.format_slot(key.outer), printer.format_slot(key.inner))
        });
        self.add_terms(key_name, terms.collect());
        self.add_conditions("Join Filter", &join.conditions, printer);
        if join.method == JoinMethod::Materialized {
            self.details.push(("Inner Rows", Detail::Text("materialized".to_owned())));
        }
    }

    fn describe_aggregate(&mut self, aggregate: &Aggregate, printer: &ExpressionPrinter) {
        let (title, strategy) = match (aggregate.keys.is_empty(), aggregate.is_sorted) {
            (true, _) => ("Aggregate", "Plain"),
            (false, true) => ("GroupAggregate", "Sorted"),
            (false, false) => ("HashAggregate", "Hashed"),
        };
        self.set_type("Aggregate");
        self.title = title.to_owned();
        self.attributes.push(("Strategy", strategy.to_owned()));
        self.add_list("Group Key", aggregate.keys.iter().map(|key| printer.format_slot(key.input)));
    }

    fn describe_modification(
        &mut self,
        target: &WriteTarget,
        printer: &ExpressionPrinter,
    ) -> SqlResult<()> {
        self.set_type(match target.action {
            WriteAction::Insert { .. } => "Insert",
            WriteAction::Update { .. } => "Update",
            WriteAction::Delete { .. } => "Delete",
            WriteAction::Merge { .. } => "Merge",
        });
        self.add_attribute(
            "Relation Name",
            " on ",
            &printer.catalog.get_table(target.table_id)?.name,
        );
        if let WriteAction::Update { increment: Some(increment), .. } = &target.action {
            let levels = if increment.has_overwrite {
                "at READ COMMITTED"
            } else {
                "at all isolation levels"
            };
            self.details.push(("Increment", Detail::Text(levels.to_owned())));
        }
        Ok(())
    }
}
