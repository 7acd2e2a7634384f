//! The errors that control sends to its clients.

use celldb_protocol::map_service::MapChangeError;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ControlError {
    pub(crate) kind: ControlErrorKind,
    pub(crate) message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlErrorKind {
    /// No cell has published a database of that name.
    NotFound,
    AlreadyExists,
    Other,
    /// Another request has replaced the password that this one was to replace.
    Superseded,
}

impl ControlError {
    pub fn get_kind(error: &anyhow::Error) -> ControlErrorKind {
        match (error.downcast_ref::<Self>(), error.downcast_ref()) {
            (Some(error), _) => error.kind,
            (_, Some(MapChangeError::DatabaseExists { .. })) => ControlErrorKind::AlreadyExists,
            _ => ControlErrorKind::Other,
        }
    }

    pub(crate) fn create_not_found(message: String) -> Self {
        Self { kind: ControlErrorKind::NotFound, message }
    }
}

impl From<anyhow::Error> for ControlError {
    fn from(error: anyhow::Error) -> Self {
        Self { kind: Self::get_kind(&error), message: format!("{error:#}") }
    }
}
