//! What the handlers extract from a request, and how they run a change.

use std::sync::Arc;

use axum::body::{Bytes, to_bytes};
use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, header};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::error::{ApiError, ApiResult, ErrorCode};
use super::idempotency::RequestRecord;
use super::tokens::Token;
use super::{Api, READ_TIMEOUT};

const MAX_BODY_BYTES: usize = 16 << 10;
const MAX_KEY_LENGTH: usize = 255;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

/// A request whose token is valid.
pub struct Call {
    pub api: Arc<Api>,
    pub token: Token,
    parts: Parts,
    body: Bytes,
}

impl FromRequest<Arc<Api>> for Call {
    type Rejection = ApiError;

    async fn from_request(request: Request, api: &Arc<Api>) -> ApiResult<Self> {
        let (parts, body) = request.into_parts();
        let token = match find_bearer_token(&parts.headers) {
            Some(text) => Token::verify(&api.config, &api.store, text).await,
            None => {
                Err(ErrorCode::Unauthenticated.with_message("send Authorization: Bearer TOKEN"))
            }
        };
        let (method, path) = (&parts.method, parts.uri.path());
        let token = token.inspect_err(|error| {
            tracing::warn!(%method, ?path, error.message, "refused an API request");
        })?;
        let body = timeout(READ_TIMEOUT, to_bytes(body, MAX_BODY_BYTES)).await;
        let body = body.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("the body exceeds {MAX_BODY_BYTES} bytes or {READ_TIMEOUT:?}");
            ErrorCode::InvalidRequest.with_message(message)
        })?;
        let call = Self { api: Arc::clone(api), token, parts, body };
        // An ignored parameter could make a change hit another target than its sender means.
        if call.parts.method != Method::GET {
            call.parse_query::<NoFields>()?;
        }
        if call.parts.method != Method::POST {
            call.parse_body::<NoFields>()?;
        }
        Ok(call)
    }
}

impl Call {
    /// Returns the path's parameter.
    pub async fn parse_name(&mut self) -> ApiResult<String> {
        let name = axum::extract::Path::from_request_parts(&mut self.parts, &()).await;
        Ok(name.map_err(|error| ErrorCode::InvalidRequest.with_message(error.body_text()))?.0)
    }

    pub fn parse_query<T: DeserializeOwned>(&self) -> ApiResult<T> {
        let query = Query::try_from_uri(&self.parts.uri);
        Ok(query.map_err(|error| ErrorCode::InvalidRequest.with_message(error.body_text()))?.0)
    }

    /// An empty body counts as `{}`.
    pub fn parse_body<T: DeserializeOwned>(&self) -> ApiResult<T> {
        let text = self.body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.body);
        serde_json::from_slice(if text.is_empty() { b"{}" } else { text })
            .map_err(|error| ErrorCode::InvalidRequest.with_message(format!("bad body: {error}")))
    }

    /// Runs `change` to its end even if the client disconnects, and logs it. `description` identifies
    /// the request, and has no secret.
    pub async fn run_change<T: Send + 'static>(
        self,
        description: String,
        change: impl AsyncFnOnce(&Api, &RequestRecord<'_>) -> ApiResult<T> + 'static,
    ) -> ApiResult<T> {
        let key = self.parse_key()?.map(|key| (self.token.name.clone(), key));
        let task = spawn_local(async move {
            let record = RequestRecord::begin(&self.api, key, &description).await?;
            let result = change(&self.api, &record).await;
            let error = result.as_ref().err().map(|error| &error.message);
            tracing::info!(token = self.token.name, description, error, "handled an API request");
            result
        });
        task.await.map_err(anyhow::Error::new)?
    }

    fn parse_key(&self) -> ApiResult<Option<String>> {
        let Some(value) = self.parts.headers.get("idempotency-key") else { return Ok(None) };
        let key = value.to_str().ok().filter(|key| (1..=MAX_KEY_LENGTH).contains(&key.len()));
        key.map(|key| Some(key.to_owned())).ok_or_else(|| {
            let message =
                format!("Idempotency-Key must have 1 to {MAX_KEY_LENGTH} ASCII characters");
            ErrorCode::InvalidRequest.with_message(message)
        })
    }
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
