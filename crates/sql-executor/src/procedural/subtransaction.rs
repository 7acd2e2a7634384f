//! Undoes the effects of a block whose exception handler catches an error.

use std::cell::{Cell, RefCell};

use celldb_sql_types::SqlResult;
use celldb_transaction::Savepoint;

use crate::environment::Environment;
use crate::rows::MemoryBudget;
use crate::{Host, TransactionState};

/// The calls of `set_config` inside the running blocks that have handlers.
#[derive(Default)]
pub(crate) struct SettingLog {
    block_count: Cell<usize>,
    changes: RefCell<(Vec<SettingChange>, MemoryBudget)>,
}

struct SettingChange {
    name: String,
    old_value: Option<String>,
    is_local: bool,
}

/// Dropping it keeps the block's effects.
pub(super) struct Subtransaction<'a> {
    environment: &'a Environment<'a>,
    savepoint: Savepoint,
    state: TransactionState,
    setting_change_count: usize,
}

impl SettingLog {
    pub fn set_setting(
        &self,
        host: &dyn Host,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<String> {
        if self.block_count.get() == 0 {
            return host.set_setting(name, value, is_local);
        }
        let old_value = host.get_setting(name);
        let byte_count =
            size_of::<SettingChange>() + name.len() + old_value.as_ref().map_or(0, String::len);
        self.changes.borrow_mut().1.charge_bytes(byte_count)?;
        let new_value = host.set_setting(name, value, is_local)?;
        self.changes.borrow_mut().0.push(SettingChange {
            name: name.to_owned(),
            old_value,
            is_local,
        });
        Ok(new_value)
    }
}

impl<'a> Subtransaction<'a> {
    pub fn begin(environment: &'a Environment<'a>) -> SqlResult<Self> {
        let (savepoint, state) =
            (environment.store.create_savepoint()?, environment.state.get_transaction_state());
        let log = &environment.state.procedural.settings;
        log.block_count.update(|count| count + 1);
        Ok(Self {
            environment,
            savepoint,
            state,
            setting_change_count: log.changes.borrow().0.len(),
        })
    }

    pub fn roll_back(self) -> SqlResult<()> {
        let Environment { host, store, state, .. } = self.environment;
        store.roll_back_to(&self.savepoint)?;
        state.restore_transaction_state(&self.state);
        let changes =
            state.procedural.settings.changes.borrow_mut().0.split_off(self.setting_change_count);
        changes.iter().rev().try_for_each(|SettingChange { name, old_value, is_local }| {
            host.set_setting(name, old_value.as_deref(), *is_local).map(drop)
        })
    }
}

impl Drop for Subtransaction<'_> {
    fn drop(&mut self) {
        let log = &self.environment.state.procedural.settings;
        log.block_count.update(|count| count - 1);
        if log.block_count.get() == 0 {
            log.changes.take();
        }
    }
}
