//! `EXPLAIN`, with PostgreSQL's names and layout wherever it has the same operator.

mod expression;
mod format;
mod operator;

use std::time::Duration;

use celldb_sql_catalog::Catalog;
pub use celldb_sql_parser::ast::ExplainOptions;
use celldb_sql_types::{SqlResult, count_steps, sql_error};

use crate::plan::{Estimate, NodeKind, PhysicalPlan, PlanNode, Slot};
use expression::ExpressionPrinter;

/// Each step is indented by its depth, and the text is formatted without a yield.
const MAX_TOTAL_DEPTH: usize = 100_000;

/// The totals of all starts of an operator, its inputs included.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NodeCounters {
    pub start_count: u64,
    pub row_count: u64,
    /// For a scan, the rows that its filter has rejected.
    pub rejected_row_count: u64,
    pub first_row_time: Duration,
    pub total_time: Duration,
    /// Reads of pages that were in memory.
    pub cached_page_count: u64,
    pub fetched_page_count: u64,
}

pub struct Explanation {
    root: Step,
    options: ExplainOptions,
    /// The row count and the duration, if the statement has run.
    pub execution: Option<(u64, Duration)>,
}

#[derive(Default)]
struct Step {
    /// The first line of the text format.
    title: String,
    /// The parts of `title`, for the JSON format.
    attributes: Vec<(&'static str, String)>,
    /// Each has a line in the text format.
    details: Vec<(&'static str, Detail)>,
    /// Present at the root of a subplan or a common table.
    subplan_name: Option<String>,
    estimate: Estimate,
    counters: Option<NodeCounters>,
    children: Vec<Step>,
}

enum Detail {
    Text(String),
    List(Vec<String>),
}

/// `find_counters` has no result for any operator unless the statement has run.
pub fn explain_plan(
    plan: &PhysicalPlan,
    catalog: &Catalog,
    options: ExplainOptions,
    find_counters: &dyn Fn(&PlanNode) -> Option<NodeCounters>,
) -> SqlResult<Explanation> {
    let printer = ExpressionPrinter::new(plan, catalog)?;
    let mut builder = StepBuilder { printer, options, find_counters, total_depth: 0 };
    let mut root = builder.build_step(&plan.root, &plan.columns, 0)?;
    let tables = plan.definitions.common_tables.iter().flatten();
    let tables =
        tables.map(|table| (format!("CTE {}", table.name), "InitPlan", &table.source.node));
    let subplans = plan.definitions.subplans.iter().enumerate().filter_map(|(index, subplan)| {
        let subplan = subplan.as_ref().filter(|subplan| !subplan.is_recheck)?;
        let kind = expression::get_subplan_kind(subplan);
        Some((format!("{kind} {}", index + 1), kind, &subplan.root))
    });
    for (name, relationship, node) in tables.chain(subplans) {
        let mut step =
            Step { subplan_name: Some(name), ..builder.build_step(node, &node.output, 1)? };
        step.attributes.push(("Parent Relationship", relationship.to_owned()));
        root.children.push(step);
    }
    Ok(Explanation { root, options, execution: None })
}

struct StepBuilder<'a> {
    printer: ExpressionPrinter<'a>,
    options: ExplainOptions,
    find_counters: &'a dyn Fn(&PlanNode) -> Option<NodeCounters>,
    total_depth: usize,
}

impl StepBuilder<'_> {
    /// As in PostgreSQL, a projection is part of the operator below it.
    fn build_step(&mut self, top: &PlanNode, output: &[Slot], depth: usize) -> SqlResult<Step> {
        count_steps(100)?;
        self.total_depth += depth;
        if self.total_depth > MAX_TOTAL_DEPTH {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "the plan is too large for EXPLAIN: the depths of its steps add up to more than {MAX_TOTAL_DEPTH}"
            ));
        }
        let mut node = top;
        while let NodeKind::Project { input, .. } | NodeKind::ResetCommonTables { input, .. } =
            &node.kind
        {
            node = input;
        }
        let rejected_row_count =
            (self.find_counters)(node).map_or(0, |counters| counters.rejected_row_count);
        let counters = (self.find_counters)(top)
            .map(|counters| NodeCounters { rejected_row_count, ..counters });
        let mut step = Step { estimate: top.estimate, counters, ..Step::default() };
        if self.options.is_verbose {
            step.add_list("Output", output.iter().map(|&slot| self.printer.format_slot(slot)));
        }
        step.describe_operator(&node.kind, &self.printer)?;
        for (index, input) in node.list_inputs().into_iter().enumerate() {
            let relationship = match (&node.kind, index) {
                (NodeKind::Append { .. } | NodeKind::PartitionScan(_), _) => "Member",
                (_, 0) => "Outer",
                _ => "Inner",
            };
            let mut child = self.build_step(input, &input.output, depth + 1)?;
            child.attributes.push(("Parent Relationship", relationship.to_owned()));
            step.children.push(child);
        }
        Ok(step)
    }
}
