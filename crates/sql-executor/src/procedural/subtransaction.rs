//! Undoes the effects of a block whose exception handler catches an error.

use celldb_sql_types::SqlResult;
use celldb_transaction::Savepoint;

use super::CatalogVersion;
use super::settings::SettingScope;
use crate::TransactionState;
use crate::environment::Environment;

/// Dropping it keeps the block's effects.
pub(super) struct Subtransaction<'a> {
    environment: &'a Environment<'a>,
    savepoint: Savepoint,
    state: TransactionState,
    settings: SettingScope,
    catalog_version: CatalogVersion,
}

impl<'a> Subtransaction<'a> {
    pub fn begin(environment: &'a Environment<'a>) -> SqlResult<Self> {
        let procedural = &environment.state.procedural;
        Ok(Self {
            environment,
            savepoint: environment.store.create_savepoint()?,
            state: environment.state.get_transaction_state(),
            settings: procedural.settings.open_scope(),
            catalog_version: procedural.catalog_version.get(),
        })
    }

    pub fn roll_back(self) -> SqlResult<()> {
        let Environment { store, state, .. } = self.environment;
        store.roll_back_to(&self.savepoint)?;
        state.restore_transaction_state(&self.state);
        state.procedural.record_rollback_to(self.catalog_version);
        state.procedural.settings.roll_back_to(&self.settings);
        Ok(())
    }
}

impl Drop for Subtransaction<'_> {
    fn drop(&mut self) {
        self.environment.state.procedural.settings.close_scope();
    }
}
