//! Compiles expressions over the row that a modification writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_binder::partition::combine_row_id;
use celldb_sql_catalog::Table;
use celldb_sql_parser::ast::TriggerOperation::{Delete, Insert, Update};
use celldb_sql_planner::plan::{RowSlots, Scalar, Slot, WriteTarget};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::{LockedRow, ScanColumn, TableSchema};

use super::trigger::TriggerSet;
use crate::compiler::Compiler;
use crate::expression::{Program, ProgramHost};
use crate::registers::Register;

/// Indexes of columns. Unlike a `ColumnSet`, it is exact for tables of any width.
pub(super) type ColumnIndexes = BTreeSet<usize>;

pub(super) struct TargetCompiler<'c, 'a> {
    pub compiler: &'c mut Compiler<'a>,
    pub target: &'c WriteTarget,
    pub table: &'a Table,
    pub schema: Arc<TableSchema>,
    /// Those of the writers that have been compiled.
    pub trigger_sets: Vec<Arc<TriggerSet>>,
    pub partition: super::partition::PartitionScope,
}

/// The columns of a row that some expressions read, each with its register.
pub(super) struct RowInput(pub Vec<ScanColumn>);

/// A program that reads a row of the target.
pub(super) struct TargetProgram {
    pub input: RowInput,
    row_id: Option<Register>,
    /// Makes the row id that of the partitioned table which the statement names.
    leaf_number: Option<usize>,
    program: Program,
}

impl<'c, 'a> TargetCompiler<'c, 'a> {
    pub fn new(compiler: &'c mut Compiler<'a>, target: &'c WriteTarget) -> SqlResult<Self> {
        let table = compiler.catalog.get_table(target.table_id)?;
        let schema = compiler.get_table_schema(table.id)?;
        Ok(Self {
            compiler,
            target,
            table,
            schema,
            trigger_sets: Vec::new(),
            partition: Default::default(),
        })
    }

    /// Returns the columns of the target that `scalars` read.
    pub fn list_columns<'s>(&self, scalars: impl IntoIterator<Item = &'s Scalar>) -> ColumnIndexes {
        list_read_columns(self.target.row, scalars)
    }

    pub fn list_all_columns(&self) -> ColumnIndexes {
        (0..self.table.columns.len()).collect()
    }

    /// `program` reads no other columns of the target than `columns`.
    pub fn attach_program(&self, program: Program, columns: &ColumnIndexes) -> TargetProgram {
        let row_id = self.target.row_id.map(Slot::get_index);
        TargetProgram {
            input: RowInput::new(self.target.row, columns),
            row_id,
            leaf_number: self.partition.leaf_number,
            program,
        }
    }

    pub fn compile_conditions(&mut self, conditions: &[Scalar]) -> TargetProgram {
        let program = self.compiler.compile_conditions(conditions);
        self.attach_program(program, &self.list_columns(conditions))
    }

    pub fn compile_projection(&mut self, projection: &[(Slot, Scalar)]) -> TargetProgram {
        let program = self.compiler.compile_projection(projection);
        self.attach_program(program, &self.list_columns(projection.iter().map(|(_, value)| value)))
    }

    /// Returns the sets that have statement triggers, in the order in which the `BEFORE` ones fire.
    pub fn into_trigger_sets(mut self) -> Vec<Arc<TriggerSet>> {
        self.trigger_sets.retain(|set| set.has_statement_triggers());
        self.trigger_sets
            .sort_by_key(|set| [Insert, Update, Delete].map(|first| first != set.operation));
        self.trigger_sets
    }
}

pub(super) fn list_read_columns<'s>(
    row: RowSlots,
    scalars: impl IntoIterator<Item = &'s Scalar>,
) -> ColumnIndexes {
    let mut columns = ColumnIndexes::new();
    for scalar in scalars {
        scalar.visit_slots(&mut |slot| columns.extend(row.find_column_index(slot)));
    }
    columns
}

impl RowInput {
    pub fn new(row: RowSlots, columns: &ColumnIndexes) -> Self {
        let locate_column = |&column_index| ScanColumn {
            column_index,
            output_index: row.get_slot(column_index).get_index(),
        };
        Self(columns.iter().map(locate_column).collect())
    }

    pub fn list_columns(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|column| column.column_index)
    }

    #[inline]
    pub fn load_row(&self, row: &[Value], registers: &mut [Value]) {
        for column in &self.0 {
            registers[column.output_index].assign(&row[column.column_index]);
        }
    }
}

impl TargetProgram {
    /// Runs the program on `row`, and returns whether its conditions are true.
    #[inline]
    pub fn test_row(
        &self,
        row: &[Value],
        registers: &mut [Value],
        host: &impl ProgramHost,
    ) -> SqlResult<bool> {
        self.input.load_row(row, registers);
        self.program.test(registers, host)
    }

    /// Like [`test_row`](Self::test_row), for a row that has an id.
    #[inline]
    pub fn test_stored_row(
        &self,
        row: &LockedRow,
        registers: &mut [Value],
        host: &impl ProgramHost,
    ) -> SqlResult<bool> {
        if let Some(register) = self.row_id {
            let row_id = self.leaf_number.map(|number| combine_row_id(number, row.row_id));
            registers[register] = Value::Int(row_id.unwrap_or(row.row_id));
        }
        self.test_row(&row.values, registers, host)
    }
}
