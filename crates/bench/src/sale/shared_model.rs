//! The model of one database, for all threads that send it requests.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::OnceCell;

use super::dataset::Dataset;
use super::model::TenantModel;

pub struct SharedModel {
    model: Mutex<TenantModel>,
    /// Set by the thread that has loaded the database.
    pub loaded: OnceCell<()>,
}

impl SharedModel {
    pub fn new(dataset: Dataset) -> Self {
        Self { model: Mutex::new(TenantModel::new(dataset)), loaded: OnceCell::new() }
    }

    pub fn lock(&self) -> MutexGuard<'_, TenantModel> {
        self.model.lock().expect("no holder of the lock panics")
    }
}
