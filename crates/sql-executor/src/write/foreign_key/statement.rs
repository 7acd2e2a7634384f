//! The SQL statements that check a foreign key and carry out its actions.

use std::sync::Arc;

use celldb_sql_binder::{Binder, Parameters};
use celldb_sql_catalog::Oid;
use celldb_sql_parser::{parse_statements, quote_identifier};
use celldb_sql_types::{SqlResult, Type, Value};

use super::{Reference, Side};
use crate::environment::Environment;
use crate::statement::{DataStatement, DiscardSink, StatementCache};
use crate::write::{EventQueue, StatementRole};

/// The statements of each foreign key.
pub(crate) type KeyStatementCache = StatementCache<(Oid, Purpose), DataStatement>;

/// What a statement does. Its parameters are a key: a *new* one that a referencing row has gained, or
/// else a *lost* one of a referenced row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    /// Locks the referenced row.
    LockNewKey,
    /// Finds a referencing row. A null in the key matches null.
    FindNewKey,
    LockLostKey,
    FindLostKey,
    Delete,
    /// The replacement follows the lost key in the parameters.
    Replace,
    SetNull,
    SetDefault,
}

impl Purpose {
    /// Returns the side whose column types the key has.
    fn get_key_side(self) -> Side {
        if matches!(self, Self::LockNewKey | Self::FindNewKey) {
            Side::Referencing
        } else {
            Side::Referenced
        }
    }

    fn get_searched_side(self) -> Side {
        if matches!(self, Self::LockNewKey | Self::LockLostKey) {
            Side::Referenced
        } else {
            Side::Referencing
        }
    }
}

impl Reference<'_> {
    /// Returns whether the query for `purpose` finds a row.
    pub(super) fn finds_row(self, purpose: Purpose, key: &[Value]) -> SqlResult<bool> {
        Ok(self.run_statement(purpose, key, &mut EventQueue::default())? > 0)
    }

    pub(super) fn modify_rows(
        self,
        purpose: Purpose,
        parameters: &[Value],
        events: &mut EventQueue,
    ) -> SqlResult<()> {
        // As in PostgreSQL, the defaults and the `BEFORE` triggers run as the table's owner.
        let Environment { catalog, host, state, .. } = *self.environment;
        state.procedural.run_as_role(
            catalog.get_owner_id(self.table.id),
            catalog,
            host,
            |catalog| {
                let environment = &Environment { catalog, ..*self.environment };
                let reference = Reference { environment, ..self };
                state.procedural.enter_trigger(|| {
                    reference.run_statement(purpose, parameters, events).map(drop)
                })
            },
        )
    }

    /// Returns the number of rows.
    fn run_statement(
        self,
        purpose: Purpose,
        parameters: &[Value],
        events: &mut EventQueue,
    ) -> SqlResult<u64> {
        let (catalog_hash, key) =
            (self.environment.catalog.get_plan_key(), (self.constraint.id, purpose));
        let statement = match self.statements.find(catalog_hash, key) {
            Some(statement) => statement,
            None => {
                let statement = Arc::new(self.compile_statement(purpose)?);
                self.statements.insert(catalog_hash, key, Arc::clone(&statement));
                statement
            }
        };
        self.environment
            .state
            .check_table_access(&statement.table_locks, self.environment.catalog)?;
        statement.run_with_events(parameters, events, self.environment, &mut DiscardSink)
    }

    fn compile_statement(self, purpose: Purpose) -> SqlResult<DataStatement> {
        let (text, mut catalog) =
            (self.format_statement(purpose)?, self.environment.catalog.track_reads());
        if !catalog.is_unrestricted() {
            catalog.set_table_exemption(true);
        }
        let catalog = &Arc::new(catalog);
        let mut binder =
            Binder::new(catalog, Parameters::new(&self.list_parameter_types(purpose)?));
        let tree = binder.bind_statement(&parse_statements(&text)?[0].statement)?;
        let mut statement = DataStatement::new(tree, &binder, catalog)?;
        statement.role = StatementRole::Constraint;
        Ok(statement)
    }

    fn list_parameter_types(self, purpose: Purpose) -> SqlResult<Vec<Type>> {
        let (table, column_ids) = self.get_side(purpose.get_key_side());
        let types = column_ids.iter().map(|&id| Ok(table.get_column(id)?.data_type));
        Ok(types.collect::<SqlResult<Vec<_>>>()?.repeat(if purpose == Purpose::Replace {
            2
        } else {
            1
        }))
    }

    fn format_statement(self, purpose: Purpose) -> SqlResult<String> {
        let (table, column_ids) = self.get_side(purpose.get_searched_side());
        let columns =
            Vec::from_iter(table.get_column_names(column_ids)?.into_iter().map(quote_identifier));
        let casts = self.constraint.list_casts(self.table, self.referenced_table)?;
        let operator = if purpose == Purpose::FindNewKey && self.constraint.is_match_full {
            "IS NOT DISTINCT FROM"
        } else {
            "="
        };
        let format_comparison = |(number, (column, cast)): (usize, (_, &String))| {
            let [column_cast, key_cast] = [purpose.get_searched_side(), purpose.get_key_side()]
                .map(|side| if side == Side::Referenced { "" } else { cast });
            format!("{column}{column_cast} {operator} ${number}{key_cast}")
        };
        let filter = Vec::from_iter((1..).zip(columns.iter().zip(&casts)).map(format_comparison))
            .join(" AND ");
        let name = self.environment.catalog.qualify_name(table.id, &table.name).quote();
        let format_update = |format_value: &dyn Fn(usize) -> String| {
            let format_assignment =
                |(number, column)| format!("{column} = {}", format_value(number));
            let assignments = Vec::from_iter((1..).zip(&columns).map(format_assignment));
            format!("UPDATE {name} SET {} WHERE {filter}", assignments.join(", "))
        };
        Ok(match purpose {
            Purpose::LockNewKey | Purpose::LockLostKey => {
                format!("SELECT FROM {name} WHERE {filter} FOR KEY SHARE")
            }
            Purpose::FindNewKey | Purpose::FindLostKey => {
                format!("SELECT FROM {name} WHERE {filter} LIMIT 1 FOR KEY SHARE")
            }
            Purpose::Delete => format!("DELETE FROM {name} WHERE {filter}"),
            Purpose::Replace => format_update(&|number| format!("${}", columns.len() + number)),
            Purpose::SetNull => format_update(&|_| "NULL".to_owned()),
            Purpose::SetDefault => format_update(&|_| "DEFAULT".to_owned()),
        })
    }
}
