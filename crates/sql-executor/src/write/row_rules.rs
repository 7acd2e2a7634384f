//! Generated columns, and the constraints that concern only one row.

use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_planner::plan::{Assignment, Scalar};
use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::target::{ColumnIndexes, RowInput, TargetCompiler, TargetProgram};
use super::violation::{
    complete_violation, create_check_violation, create_null_violation, create_type_error,
};
use crate::expression::{Evaluation, ProgramHost};

/// The rules of a table that a write of some columns can affect.
pub(super) struct RowRules {
    catalog: Arc<Catalog>,
    table_id: Oid,
    /// The generated ones included.
    written_columns: Vec<WrittenColumn>,
    generation_input: RowInput,
    generated_columns: Vec<GeneratedColumn>,
    /// For the written columns that are not generated.
    domain_checks: Vec<(usize, TargetProgram)>,
    policy_checks: Vec<TargetProgram>,
    check_input: RowInput,
    /// Each with its index in the checks of the table.
    checks: Vec<(usize, Evaluation)>,
    /// Whether the rules give the same result outside the statement, without a session.
    pub is_self_contained: bool,
}

struct WrittenColumn {
    index: usize,
    data_type: Type,
    is_not_null: bool,
}

struct GeneratedColumn {
    index: usize,
    value: Evaluation,
    domain_check: Option<TargetProgram>,
}

impl TargetCompiler<'_, '_> {
    /// Adds the generated columns that depend on `columns` to them.
    pub fn add_generated_columns(&self, columns: &mut ColumnIndexes) {
        for Assignment { column_index, value } in &self.target.rules.generated_columns {
            if !self.list_columns([value]).is_disjoint(columns) {
                columns.insert(*column_index);
            }
        }
    }

    /// `written` includes the generated columns that depend on the others.
    pub fn compile_rules(&mut self, written: &ColumnIndexes) -> RowRules {
        let (table, rules) = (self.table, &self.target.rules);
        let generated =
            rules.generated_columns.iter().filter(|column| written.contains(&column.column_index));
        let domains = rules.domain_checks.iter().filter(|(index, _)| written.contains(index));
        // An unchanged value can violate a check that is not validated, or that depends on the time.
        let can_fail = |&(index, check): &(usize, &Scalar)| {
            let columns = self.list_columns([check]);
            !table.checks[index].is_validated
                || check.get_volatility() != Volatility::Immutable
                || columns.is_empty()
                || !columns.is_disjoint(written)
        };
        let checks = Vec::from_iter(rules.checks.iter().enumerate().filter(can_fail));
        let conditions = checks.iter().map(|&(_, check)| check);
        let generated_values = generated.clone().map(|column| &column.value);
        let mut scalars = (conditions.clone().chain(generated_values.clone()))
            .chain(domains.clone().map(|(_, check)| check));
        let mut domain_checks =
            Vec::from_iter(domains.map(|(index, check)| (*index, self.compile_evaluation(check))));
        let compile_generated = |&Assignment { column_index: index, ref value }| GeneratedColumn {
            index,
            value: self.compiler.compile_value(value),
            domain_check: domain_checks
                .extract_if(.., |check| check.0 == index)
                .next()
                .map(|check| check.1),
        };
        let describe_column = |&index: &usize| {
            let column = &table.columns[index];
            WrittenColumn { index, data_type: column.data_type, is_not_null: column.is_not_null }
        };
        RowRules {
            generated_columns: generated.map(compile_generated).collect(),
            catalog: Arc::clone(self.compiler.catalog),
            table_id: table.id,
            written_columns: written.iter().map(describe_column).collect(),
            generation_input: RowInput::new(self.target.row, &self.list_columns(generated_values)),
            domain_checks,
            policy_checks: Vec::new(),
            check_input: RowInput::new(self.target.row, &self.list_columns(conditions)),
            checks: checks
                .iter()
                .map(|&(index, check)| (index, self.compiler.compile_value(check)))
                .collect(),
            is_self_contained: scalars.all(|scalar| {
                scalar.get_volatility() == Volatility::Immutable && !scalar.may_read_tables()
            }),
        }
    }

    /// Adds the policies that the new rows of `operation` must pass.
    pub fn add_policy_checks(&mut self, rules: &mut RowRules, operation: TriggerOperation) {
        let checks = self.target.rules.policy_checks.iter();
        for (_, check) in checks.filter(|(own, _)| own.is_none_or(|own| own == operation)) {
            rules.policy_checks.push(self.compile_evaluation(check));
            rules.is_self_contained = false;
        }
    }

    /// Returns a program that computes `scalar` only for its errors.
    fn compile_evaluation(&mut self, scalar: &Scalar) -> TargetProgram {
        let mut builder = self.compiler.create_builder();
        builder.add_value(scalar);
        let program = builder.finish();
        self.attach_program(program, &self.list_columns([scalar]))
    }
}

impl RowRules {
    /// Returns the columns that the rules write or read.
    pub fn list_used_columns(&self) -> impl Iterator<Item = usize> {
        (self.written_columns.iter().map(|column| column.index))
            .chain(self.generation_input.list_columns())
            .chain(self.check_input.list_columns())
            .chain(self.policy_checks.iter().flat_map(|check| check.input.list_columns()))
    }

    /// Checks the values of domains in the columns that `is_selected` accepts, apart from generated ones.
    #[inline]
    pub fn check_domains(
        &self,
        row: &[Value],
        is_selected: impl Fn(usize) -> bool,
        registers: &mut [Value],
        host: &impl ProgramHost,
    ) -> SqlResult<()> {
        let mut checks = self.domain_checks.iter().filter(|(index, _)| is_selected(*index));
        checks.try_for_each(|(_, check)| check.test_row(row, registers, host).map(drop))
    }

    /// Computes the generated columns of `row`, and enforces `NOT NULL` and `CHECK`.
    pub fn complete_row(
        &self,
        row: &mut [Value],
        registers: &mut [Value],
        host: &impl ProgramHost,
    ) -> SqlResult<()> {
        let context = host.get_context();
        self.generation_input.load_row(row, registers);
        for GeneratedColumn { index, value, domain_check } in &self.generated_columns {
            row[*index].assign(value.evaluate(registers, host)?);
            if let Some(check) = domain_check {
                check.test_row(row, registers, host)?;
            }
        }
        for check in &self.policy_checks {
            check.test_row(row, registers, host)?;
        }
        let get_table = || self.catalog.get_table(self.table_id);
        let complete_violation =
            |error| complete_violation(error, &self.catalog, self.table_id, None);
        for &WrittenColumn { index, data_type, is_not_null } in &self.written_columns {
            if is_not_null && row[index].is_null() {
                return Err(complete_violation(create_null_violation(
                    get_table()?,
                    index,
                    row,
                    context,
                )));
            }
            if !row[index].has_type(data_type) {
                return Err(create_type_error(get_table()?, index));
            }
        }
        self.check_input.load_row(row, registers);
        for (index, check) in &self.checks {
            if matches!(check.evaluate(registers, host)?, Value::Bool(false)) {
                return Err(complete_violation(create_check_violation(
                    get_table()?,
                    *index,
                    row,
                    context,
                )));
            }
        }
        Ok(())
    }
}
