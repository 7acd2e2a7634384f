//! `EXPLAIN`.

use std::sync::Arc;

use celldb_engine::SessionContext;
use celldb_sql_executor::{Plan, ResultColumn, RowSink};
use celldb_sql_parser::ast::{Explain, ExplainTarget};
use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Session;
use crate::rows::{Columns, Destination};

pub fn get_explain_columns(explain: &Explain) -> Columns {
    let data_type = if explain.is_json { Type::Json } else { Type::Text };
    let column = Columns::from_text_names(&["QUERY PLAN"]).as_slice()[0].clone();
    Columns::Text([ResultColumn { data_type, ..column }].into())
}

impl Session {
    /// `query` is the plan and the parameters of an [`ExplainTarget::Text`].
    pub(super) fn run_explain(
        &mut self,
        explain: &Explain,
        query: Option<(&Arc<Plan>, &[Value])>,
        destination: &mut Destination,
    ) -> SqlResult<()> {
        let query = match &explain.target {
            ExplainTarget::Text(_) => query.map(|(plan, values)| (plan.clone(), values.to_vec())),
            ExplainTarget::Execute { name, arguments } => {
                let statement = self.get_data_statement(name)?;
                let parameters = statement
                    .with_value_types(|types| self.evaluate_arguments(name, arguments, types))?;
                self.find_plan(&statement)?.zip(Some(parameters))
            }
        };
        let (plan, parameters) = query.ok_or_else(|| SqlError::internal("EXPLAIN has no plan"))?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        let explanation = transaction.explain(&plan, &parameters, explain)?;
        let (columns, time_zone) = (get_explain_columns(explain), self.context.get_time_zone());
        let mut sink = destination.open_sink(&mut self.output, Some(columns.as_slice()), time_zone);
        if explain.is_json {
            return sink.write_row(&[Value::Json(explanation.format_json())]);
        }
        explanation
            .format_lines()
            .into_iter()
            .try_for_each(|line| sink.write_row(&[Value::Text(line)]))
    }
}
