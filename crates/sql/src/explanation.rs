//! The result of `EXPLAIN`, and its formats.

use std::iter::Peekable;
use std::time::Duration;

use serde_json::{Value, json};

#[derive(Default)]
pub(crate) struct PlanStep {
    pub depth: usize,
    pub node_type: String,
    pub index_name: Option<String>,
    pub table_name: Option<String>,
    pub index_condition: Option<String>,
}

impl PlanStep {
    pub fn new(node_type: &str, depth: usize) -> Self {
        Self { depth, node_type: node_type.to_owned(), ..Self::default() }
    }
}

pub struct Explanation {
    /// In pre-order.
    pub(crate) steps: Vec<PlanStep>,
    /// The row count and the duration, if the statement has run.
    pub execution: Option<(u64, Duration)>,
}

impl Explanation {
    pub fn format_lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for step in &self.steps {
            let (arrow, width) = (if step.depth == 0 { "" } else { "->  " }, 6 * step.depth);
            let mut line = format!("{arrow:>width$}{}", step.node_type);
            line.extend(step.index_name.iter().map(|name| format!(" using {name}")));
            line.extend(step.table_name.iter().map(|name| format!(" on {name}")));
            lines.push(line);
            lines.extend(
                step.index_condition
                    .iter()
                    .map(|text| format!("{:width$}  Index Cond: {text}", "")),
            );
        }
        if let Some((row_count, duration)) = self.execution {
            lines.push(format!("Rows: {row_count}"));
            lines.push(format!("Execution Time: {:.3} ms", duration.as_secs_f64() * 1000.0));
        }
        lines
    }

    pub fn format_json(&self) -> String {
        let mut roots = convert_steps(&mut self.steps.iter().peekable(), 0);
        let plan = match roots.len() {
            1 => roots.remove(0),
            _ => json!({"Node Type": "Result", "Plans": roots}),
        };
        let mut document = json!({"Plan": plan});
        if let Some((row_count, duration)) = self.execution {
            document["Plan"]["Actual Rows"] = row_count.into();
            document["Execution Time"] = (duration.as_secs_f64() * 1000.0).into();
        }
        format!("{:#}", json!([document]))
    }
}

/// Consumes the leading steps at `depth`, with their descendants.
fn convert_steps(steps: &mut Peekable<std::slice::Iter<PlanStep>>, depth: usize) -> Vec<Value> {
    let mut nodes = Vec::new();
    while let Some(step) = steps.next_if(|step| step.depth == depth) {
        let mut node = json!({"Node Type": step.node_type});
        for (key, text) in [
            ("Relation Name", &step.table_name),
            ("Index Name", &step.index_name),
            ("Index Cond", &step.index_condition),
        ] {
            text.iter().for_each(|text| node[key] = json!(text));
        }
        let children = convert_steps(steps, depth + 1);
        if !children.is_empty() {
            node["Plans"] = children.into();
        }
        nodes.push(node);
    }
    nodes
}
