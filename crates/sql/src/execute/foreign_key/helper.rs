//! The SQL statements that check a foreign key and carry out its actions.

use std::cell::RefCell;
use std::rc::Rc;

use celldb_sql_parser::{parse_statements, quote_identifier};
use celldb_sql_types::{SqlError, SqlResult, Value};
use rustc_hash::FxHashMap;

use super::{KeyEvent, KeyEvents, Side};
use crate::bind::{Binder, Parameters};
use crate::catalog::{ColumnId, ForeignKey, Oid, Table};
use crate::execute::{Executor, Program};

/// What a statement does. Its parameters are a key, in the column types of one side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    LockReferenced(Side),
    FindReferencing(Side),
    Delete,
    /// The new key follows the old one in the parameters.
    Replace,
    SetNull,
    SetDefault,
}

impl Purpose {
    /// Returns the side from which the key in the parameters comes.
    fn get_key_side(self) -> Side {
        match self {
            Self::LockReferenced(side) | Self::FindReferencing(side) => side,
            _ => Side::Referenced,
        }
    }
}

type Programs = FxHashMap<(Oid, Purpose), Rc<Program>>;

/// The statements compiled so far for one catalog, with its hash. Each constraint has at most six.
#[derive(Default)]
pub(super) struct HelperCache(RefCell<(u128, Programs)>);

/// A foreign key with its two tables.
#[derive(Clone, Copy)]
pub(super) struct Reference<'a> {
    pub executor: Executor<'a>,
    pub table: &'a Table,
    pub referenced_table: &'a Table,
    pub constraint: &'a ForeignKey,
}

impl<'a> Reference<'a> {
    pub fn find(executor: Executor<'a>, event: &KeyEvent) -> Option<Self> {
        let catalog = executor.environment.catalog;
        let table = catalog.get_object(event.table_id)?.as_table()?;
        let constraint = table.foreign_keys.iter().find(|key| key.id == event.constraint_id)?;
        let referenced_table = catalog.get_object(constraint.referenced_table_id)?.as_table()?;
        Some(Self { executor, table, referenced_table, constraint })
    }

    /// Returns whether the query for `purpose` finds a row.
    pub fn exists(self, purpose: Purpose, key: &[Value]) -> SqlResult<bool> {
        let exists = self.get_program(purpose)?.run(self.executor, key, &mut Vec::new())? > 0;
        match purpose {
            Purpose::LockReferenced(_) if exists => {}
            Purpose::LockReferenced(_) => self.check_written(self.referenced_table)?,
            _ => self.check_written(self.table)?,
        }
        Ok(exists)
    }

    /// Fails if the statement that has called the running function has deferred writes to `table`.
    fn check_written(self, table: &Table) -> SqlResult<()> {
        let Executor { connection, environment } = self.executor;
        connection.procedural.check_unwritten_tables(
            |id| id == table.id,
            "a function's foreign key check",
            environment.catalog,
        )
    }

    pub fn modify(
        self,
        purpose: Purpose,
        parameters: &[Value],
        events: &mut KeyEvents,
    ) -> SqlResult<()> {
        self.check_written(self.table)?;
        let program = self.get_program(purpose)?;
        self.executor.connection.procedural.enter_trigger(|| {
            program.run_steps(self.executor, parameters, &mut Vec::new(), events).map(drop)
        })
    }

    fn get_program(self, purpose: Purpose) -> SqlResult<Rc<Program>> {
        let (cached_hash, programs) =
            &mut *self.executor.connection.foreign_keys.helpers.0.borrow_mut();
        let catalog_hash = self.executor.environment.catalog.get_hash();
        if std::mem::replace(cached_hash, catalog_hash) != catalog_hash {
            programs.clear();
        }
        let cache_key = (self.constraint.id, purpose);
        if let Some(program) = programs.get(&cache_key) {
            return Ok(Rc::clone(program));
        }
        let program = Rc::new(self.compile(purpose)?);
        programs.insert(cache_key, Rc::clone(&program));
        Ok(program)
    }

    pub fn get_side(self, side: Side) -> (&'a Table, &'a [ColumnId]) {
        match side {
            Side::Referencing => (self.table, &self.constraint.column_ids),
            Side::Referenced => (self.referenced_table, &self.constraint.referenced_column_ids),
        }
    }

    fn compile(self, purpose: Purpose) -> SqlResult<Program> {
        let (key_table, column_ids) = self.get_side(purpose.get_key_side());
        let key_types = column_ids.iter().map(|&id| Ok(key_table.get_column(id)?.data_type));
        let types = key_types.collect::<SqlResult<Vec<_>>>()?.repeat(2);
        let text = self.format_statement(purpose)?;
        let parsed =
            parse_statements(&text)?.pop().ok_or_else(|| SqlError::internal("empty statement"))?;
        let catalog = self.executor.environment.catalog;
        let statement =
            Binder::new(catalog, Parameters::new(&types)).bind_statement(&parsed.statement)?;
        Program::new(statement, Vec::new(), catalog).map(Program::without_lookups)
    }

    fn format_statement(self, purpose: Purpose) -> SqlResult<String> {
        let is_referenced = matches!(purpose, Purpose::LockReferenced(_));
        let (table, column_ids) =
            self.get_side(if is_referenced { Side::Referenced } else { Side::Referencing });
        let columns: Vec<_> =
            table.get_column_names(column_ids)?.into_iter().map(quote_identifier).collect();
        let casts = self.constraint.list_casts(self.table, self.referenced_table)?;
        let format_comparison = |(number, (column, cast)): (usize, (_, &String))| {
            let column_cast = if is_referenced { "" } else { cast };
            let key_cast = if purpose.get_key_side() == Side::Referenced { "" } else { cast };
            format!("{column}{column_cast} = ${number}{key_cast}")
        };
        let comparisons: Vec<_> =
            (1..).zip(columns.iter().zip(&casts)).map(format_comparison).collect();
        let format_assignments = |format_value: &dyn Fn(usize) -> String| {
            let format_assignment =
                |(number, column)| format!("{column} = {}", format_value(number));
            (1..).zip(&columns).map(format_assignment).collect::<Vec<_>>().join(", ")
        };
        let name = self.executor.environment.catalog.qualify_name(table.id, &table.name).quote();
        let filter = comparisons.join(" AND ");
        let assignments = match purpose {
            Purpose::LockReferenced(_) => {
                return Ok(format!("SELECT FROM {name} WHERE {filter} FOR KEY SHARE"));
            }
            Purpose::FindReferencing(_) => {
                return Ok(format!("SELECT FROM {name} WHERE {filter} LIMIT 1 FOR KEY SHARE"));
            }
            Purpose::Delete => return Ok(format!("DELETE FROM {name} WHERE {filter}")),
            Purpose::Replace => {
                format_assignments(&|number| format!("${}", column_ids.len() + number))
            }
            Purpose::SetNull => format_assignments(&|_| "NULL".to_owned()),
            Purpose::SetDefault => format_assignments(&|_| "DEFAULT".to_owned()),
        };
        Ok(format!("UPDATE {name} SET {assignments} WHERE {filter}"))
    }
}
