//! The endpoints of the HTTP API, from which its OpenAPI description is generated.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use celldb_protocol::credentials::Access;
use serde::{Deserialize, Serialize};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::error::{ApiError, ApiResult, ErrorCode};
use super::request::Call;
use super::tokens::Scope;
use crate::restore::{RestoreArgs, parse_time};
use crate::usage::{Usage, read_usage};

const PAGE_LENGTH: usize = 1000;

#[derive(OpenApi)]
#[openapi(info(title = "celldb"), security(("token" = [])))]
struct Description;

pub fn build_router(api: Arc<Api>) -> Router {
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(list_databases, create_database))
        .routes(routes!(delete_database))
        .routes(routes!(clone_database))
        .routes(routes!(get_url))
        .routes(routes!(get_usage))
        .routes(routes!(rotate_password))
        .routes(routes!(revoke_old_passwords))
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);
    router
        .route("/v1/openapi.json", get(Json(description)))
        .fallback(async || ErrorCode::NotFound.with_message("see /v1/openapi.json for the paths"))
        .method_not_allowed_fallback(async || {
            ErrorCode::MethodNotAllowed.with_message("see /v1/openapi.json for the methods")
        })
        .layer(map_response(forbid_caching))
        .with_state(api)
}

async fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
struct KeyHeader {
    /// Makes the request safe to repeat for 24 hours.
    #[param(rename = "Idempotency-Key", nullable = false, min_length = 1, max_length = 255)]
    _key: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Connection {
    /// A PostgreSQL connection URL, with its password.
    url: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    /// The `next` of the previous page.
    after: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct DatabasePage {
    /// At most 1,000, sorted by name.
    databases: Vec<Database>,
    /// Null on the last page.
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Database {
    name: String,
    cell: String,
}

/// List the databases that the token covers
///
/// Needs the scope `read`.
#[utoipa::path(get, path = "/v1/databases", params(PageQuery),
    responses((status = OK, description = "Success", body = DatabasePage),
        (status = "default", description = "An error", body = ApiError)))]
async fn list_databases(call: Call) -> ApiResult<Json<DatabasePage>> {
    call.token.authorize(Scope::Read, &[])?;
    let after = call.parse_query::<PageQuery>()?.after.unwrap_or_default();
    let listing = celldb_control::list_databases(&call.api.config).await?;
    listing.require_complete()?;
    let locations = listing.databases.into_iter();
    let databases: Vec<_> = locations
        .filter(|location| location.name > after && call.token.covers_database(&location.name))
        .map(|location| Database { name: location.name, cell: location.cell })
        .take(PAGE_LENGTH)
        .collect();
    let next = databases.get(PAGE_LENGTH - 1).map(|database| database.name.clone());
    Ok(Json(DatabasePage { databases, next }))
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Creation {
    name: String,
    /// The default is the cell with the most room.
    cell: Option<String>,
    /// A database whose current schema and rows are copied. The token must list it as a template.
    template: Option<String>,
}

/// Create a database
///
/// Needs the scope `create`.
#[utoipa::path(post, path = "/v1/databases", params(KeyHeader), request_body = Creation,
    responses((status = CREATED, description = "Created", body = Connection),
        (status = "default", description = "An error", body = ApiError)))]
async fn create_database(call: Call) -> ApiResult<(StatusCode, Json<Connection>)> {
    let creation: Creation = call.parse_body()?;
    let description = format!("create {creation:?}");
    let Creation { name, cell, template } = creation;
    call.token.authorize(Scope::Create, &[&name])?;
    template.iter().try_for_each(|template| call.token.authorize_template(template))?;
    check_cell(&call, cell.as_deref())?;
    let url = call.run_change(description, async move |api, record| match template {
        Some(source) => api.clone_database(record, RestoreArgs::new(source, name, cell)).await,
        None => api.create_database(record, &name, cell.as_deref()).await,
    });
    Ok((StatusCode::CREATED, Json(Connection { url: url.await? })))
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Cloning {
    /// The name of the new database.
    name: String,
    /// The default is the cell with the most room.
    cell: Option<String>,
    /// Restores the state at this time. The default is the current state.
    #[schema(format = DateTime)]
    time: Option<String>,
}

/// Clone a database, or restore an earlier state of it, under a new name
///
/// Needs the scope `clone` for both names. The source may have been deleted.
#[utoipa::path(post, path = "/v1/databases/{name}/clones",
    params(("name" = String, Path), KeyHeader), request_body = Cloning,
    responses((status = CREATED, description = "Created", body = Connection),
        (status = "default", description = "An error", body = ApiError)))]
async fn clone_database(mut call: Call) -> ApiResult<(StatusCode, Json<Connection>)> {
    let (source, cloning): (_, Cloning) = (call.parse_name().await?, call.parse_body()?);
    let description = format!("clone {source} {cloning:?}");
    call.token.authorize(Scope::Clone, &[&source, &cloning.name])?;
    check_cell(&call, cloning.cell.as_deref())?;
    let time = cloning.time.as_deref().map(parse_time).transpose();
    let time = time.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    let arguments = RestoreArgs { time, ..RestoreArgs::new(source, cloning.name, cloning.cell) };
    let url = call
        .run_change(description, async |api, record| api.clone_database(record, arguments).await);
    Ok((StatusCode::CREATED, Json(Connection { url: url.await? })))
}

fn check_cell(call: &Call, cell: Option<&str>) -> ApiResult<()> {
    let result = cell.map(|name| call.api.config.get_cell(name)).transpose();
    result.map(drop).map_err(|error| ErrorCode::InvalidRequest.with_message(error))
}

/// Delete a database and its data
///
/// Needs the scope `delete`.
#[utoipa::path(delete, path = "/v1/databases/{name}", params(("name" = String, Path), KeyHeader),
    responses((status = NO_CONTENT, description = "Done"),
        (status = "default", description = "An error", body = ApiError)))]
async fn delete_database(mut call: Call) -> ApiResult<StatusCode> {
    let name = call.parse_name().await?;
    call.token.authorize(Scope::Delete, &[&name])?;
    let deletion = call.run_change(format!("delete {name}"), async move |api, record| {
        api.delete_database(record, &name).await
    });
    deletion.await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Debug, Deserialize, IntoParams, ToSchema)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct User {
    /// Selects the read-only user instead of the owner.
    #[serde(default)]
    read_only: bool,
}

fn get_access(is_read_only: bool) -> Access {
    if is_read_only { Access::ReadOnly } else { Access::ReadWrite }
}

/// Get what a database has used
///
/// Needs the scope `read`.
#[utoipa::path(get, path = "/v1/databases/{name}/usage", params(("name" = String, Path)),
    responses((status = OK, description = "Success", body = Usage),
        (status = "default", description = "An error", body = ApiError)))]
async fn get_usage(mut call: Call) -> ApiResult<Json<Usage>> {
    let name = call.parse_name().await?;
    call.token.authorize(Scope::Read, &[&name])?;
    Ok(Json(read_usage(&call.api.config, &name).await?))
}

/// Get a database's connection URL
///
/// Needs the scope `credentials`.
#[utoipa::path(get, path = "/v1/databases/{name}/url", params(("name" = String, Path), User),
    responses((status = OK, description = "Success", body = Connection),
        (status = "default", description = "An error", body = ApiError)))]
async fn get_url(mut call: Call) -> ApiResult<Json<Connection>> {
    let (name, user): (_, User) = (call.parse_name().await?, call.parse_query()?);
    call.token.authorize(Scope::Credentials, &[&name])?;
    tracing::info!(token = call.token.name, name, "handling an API request for a URL");
    Ok(Json(Connection { url: call.api.get_url(&name, get_access(user.read_only)).await? }))
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Rotation {
    /// Selects the read-only user instead of the owner.
    #[serde(default)]
    read_only: bool,
    /// How long the old password is still accepted.
    overlap_seconds: Option<u32>,
}

/// Replace a password
///
/// Needs the scope `credentials`.
#[utoipa::path(post, path = "/v1/databases/{name}/rotate-password",
    params(("name" = String, Path), KeyHeader), request_body = Rotation,
    responses((status = OK, description = "Success", body = Connection),
        (status = "default", description = "An error", body = ApiError)))]
async fn rotate_password(mut call: Call) -> ApiResult<Json<Connection>> {
    let (name, rotation): (_, Rotation) = (call.parse_name().await?, call.parse_body()?);
    call.token.authorize(Scope::Credentials, &[&name])?;
    let overlap = rotation.overlap_seconds.map(|seconds| Duration::from_secs(seconds.into()));
    let url = call.run_change(format!("rotate {name} {rotation:?}"), async move |api, record| {
        api.rotate_password(record, &name, get_access(rotation.read_only), overlap).await
    });
    Ok(Json(Connection { url: url.await? }))
}

/// Refuse all but the current password, and end the connections that have used others
///
/// Needs the scope `credentials`.
#[utoipa::path(post, path = "/v1/databases/{name}/revoke-old-passwords",
    params(("name" = String, Path), KeyHeader), request_body = User,
    responses((status = NO_CONTENT, description = "Done"),
        (status = "default", description = "An error", body = ApiError)))]
async fn revoke_old_passwords(mut call: Call) -> ApiResult<StatusCode> {
    let (name, user): (_, User) = (call.parse_name().await?, call.parse_body()?);
    call.token.authorize(Scope::Credentials, &[&name])?;
    let revocation =
        call.run_change(format!("revoke {name} {user:?}"), async move |api, record| {
            api.revoke_old_passwords(record, &name, get_access(user.read_only)).await
        });
    revocation.await.map(|()| StatusCode::NO_CONTENT)
}
