//! The errors of the HTTP API.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use celldb_control::{ControlError, ControlErrorKind};
use serde::Serialize;
use utoipa::ToSchema;

use crate::restore::SourceError;

pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug, Serialize, ToSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

/// A copy would give a suspended tenant its database back.
#[derive(Debug, thiserror::Error)]
#[error("database {0:?} is suspended, so only an operator can copy it")]
pub struct SuspendedSource(pub String);

/// After `in_progress` and `unavailable`, repeat the request with its `Idempotency-Key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    AlreadyExists,
    InProgress,
    Superseded,
    KeyReused,
    SourceUnusable,
    Unavailable,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Display) -> ApiError {
        ApiError { code: self, message: format!("{message:#}") }
    }

    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::AlreadyExists | Self::InProgress | Self::Superseded => StatusCode::CONFLICT,
            Self::KeyReused | Self::SourceUnusable => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        let code = match ControlError::get_kind(&error) {
            _ if error.is::<SourceError>() => ErrorCode::SourceUnusable,
            _ if error.is::<SuspendedSource>() => ErrorCode::Forbidden,
            ControlErrorKind::NotFound => ErrorCode::NotFound,
            ControlErrorKind::AlreadyExists => ErrorCode::AlreadyExists,
            ControlErrorKind::Superseded => ErrorCode::Superseded,
            ControlErrorKind::Other => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.code.get_status(), Json(&self)).into_response();
        if self.code == ErrorCode::Unauthenticated {
            let challenge = HeaderValue::from_static("Bearer");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}
