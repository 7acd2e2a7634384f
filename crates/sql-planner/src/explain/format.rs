//! The text and JSON formats.

use std::time::Duration;

use serde_json::{Value, json};

use super::{Detail, Explanation, NodeCounters, Step};

impl NodeCounters {
    /// Returns the mean of `total` for one start.
    fn get_mean(&self, total: f64) -> f64 {
        total / self.start_count.max(1) as f64
    }

    fn get_mean_times(&self) -> [f64; 2] {
        [self.first_row_time, self.total_time]
            .map(|time| self.get_mean(convert_to_milliseconds(time)))
    }

    /// Returns the returned and the rejected rows.
    fn get_mean_row_counts(&self) -> [u64; 2] {
        [self.row_count, self.rejected_row_count]
            .map(|count| self.get_mean(count as f64).round() as u64)
    }
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

impl Explanation {
    pub fn format_lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        self.append_lines(&self.root, 0, &mut lines);
        if let Some((row_count, duration)) = self.execution {
            lines.push(format!("Rows: {row_count}"));
            lines.push(format!("Execution Time: {:.3} ms", convert_to_milliseconds(duration)));
        }
        lines
    }

    /// The title of `step` starts in the column `width`.
    fn append_lines(&self, step: &Step, mut width: usize, lines: &mut Vec<String>) {
        if let Some(name) = &step.subplan_name {
            lines.push(format!("{:1$}{name}", "", width - 4));
            width += 2;
        }
        let arrow = if width == 0 { "" } else { "->  " };
        lines.push(format!("{arrow:>width$}{}{}", step.title, self.format_numbers(step)));
        let mut add_detail =
            |name: &str, text: &str| lines.push(format!("{:width$}  {name}: {text}", ""));
        for (name, detail) in &step.details {
            match detail {
                Detail::Text(text) => add_detail(name, text),
                Detail::List(items) => add_detail(name, &items.join(", ")),
            }
        }
        if let Some(counters) = step.counters {
            if counters.rejected_row_count > 0 {
                add_detail(
                    "Rows Removed by Filter",
                    &counters.get_mean_row_counts()[1].to_string(),
                );
            }
            if self.options.shows_buffers
                && counters.cached_page_count + counters.fetched_page_count > 0
            {
                add_detail(
                    "Buffers",
                    &format!(
                        "shared hit={} read={}",
                        counters.cached_page_count, counters.fetched_page_count
                    ),
                );
            }
        }
        step.children.iter().for_each(|child| self.append_lines(child, width + 6, lines));
    }

    fn format_numbers(&self, Step { estimate, counters, .. }: &Step) -> String {
        let mut text = String::new();
        if self.options.shows_costs {
            text += &format!(
                "  (cost={:.2}..{:.2} rows={:.0})",
                estimate.startup_cost, estimate.total_cost, estimate.row_count
            );
        }
        match counters {
            Some(counters) if counters.start_count > 0 => {
                let [first, total] = counters.get_mean_times();
                let times = if self.options.shows_timing {
                    format!("time={first:.3}..{total:.3} ")
                } else {
                    String::new()
                };
                text + &format!(
                    " (actual {times}rows={} loops={})",
                    counters.get_mean_row_counts()[0],
                    counters.start_count
                )
            }
            _ if self.execution.is_some() => text + " (never executed)",
            _ => text,
        }
    }

    pub fn format_json(&self) -> String {
        let mut document = json!({});
        document["Plan"] = self.convert_step(&self.root);
        if let Some((row_count, duration)) = self.execution {
            document["Plan"]["Actual Rows"] = row_count.into();
            document["Execution Time"] = convert_to_milliseconds(duration).into();
        }
        format!("{:#}", Value::Array(vec![document]))
    }

    fn convert_step(&self, step: &Step) -> Value {
        let mut node = json!({});
        step.attributes.iter().for_each(|(name, value)| node[name] = json!(value));
        step.subplan_name.iter().for_each(|name| node["Subplan Name"] = json!(name));
        for (name, detail) in &step.details {
            node[name] = match detail {
                Detail::Text(text) => json!(text),
                Detail::List(items) => json!(items),
            };
        }
        if self.options.shows_costs {
            node["Startup Cost"] = step.estimate.startup_cost.into();
            node["Total Cost"] = step.estimate.total_cost.into();
            node["Plan Rows"] = (step.estimate.row_count.round() as u64).into();
        }
        if let Some(counters) = step.counters {
            [node["Actual Rows"], node["Rows Removed by Filter"]] =
                counters.get_mean_row_counts().map(Value::from);
            node["Actual Loops"] = counters.start_count.into();
            if self.options.shows_timing {
                [node["Actual Startup Time"], node["Actual Total Time"]] =
                    counters.get_mean_times().map(Value::from);
            }
            if self.options.shows_buffers {
                node["Shared Hit Blocks"] = counters.cached_page_count.into();
                node["Shared Read Blocks"] = counters.fetched_page_count.into();
            }
        }
        if !step.children.is_empty() {
            node["Plans"] = step.children.iter().map(|child| self.convert_step(child)).collect();
        }
        node
    }
}
