//! The tokens of the HTTP API, and `celldb token`.
//!
//! A token is `NAME.SECRET`. Its row holds its permissions, and an HMAC of both under the control
//! secret, so neither reading nor writing the table gives a valid token.

use std::io::{Write, stdout};
use std::sync::Arc;

use anyhow::ensure;
use celldb_config::{RegionConfig, Secret};
use celldb_placement::validate_database_name;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::error::{ApiResult, ErrorCode};
use super::store::{API_DATABASE, Store};
use crate::config_option::ConfigOption;
use crate::table::format_table;

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(flatten)]
    config: ConfigOption,
    #[command(subcommand)]
    command: TokenCommand,
}

#[derive(clap::Subcommand)]
enum TokenCommand {
    /// Create a token and print it; it cannot be printed again
    Create {
        /// The name that the log and `token list` show
        name: String,
        #[command(flatten)]
        permissions: Permissions,
    },
    /// List the tokens and their permissions
    List,
    /// Refuse a token from now on
    Revoke {
        /// The token's name
        name: String,
    },
}

#[derive(clap::Args, Serialize, Deserialize)]
struct Permissions {
    /// What the token may do
    #[arg(long = "scope", value_name = "SCOPE", value_delimiter = ',', required = true)]
    scopes: Vec<Scope>,
    /// Limit the token to the databases whose names start with this text
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    prefix: String,
    /// Let the scope `create` copy this database
    #[arg(long = "template", value_name = "NAME")]
    templates: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// List databases
    Read,
    /// Create databases, and receive their first URLs
    Create,
    /// Clone and restore databases, and so read their data
    Clone,
    /// Read URLs and rotate passwords
    Credentials,
    /// Delete databases
    Delete,
}

impl Scope {
    fn get_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }
}

/// A token that has been verified.
pub struct Token {
    pub name: String,
    permissions: Permissions,
}

impl Token {
    pub(super) async fn verify(
        config: &RegionConfig,
        store: &Store,
        text: &str,
    ) -> ApiResult<Self> {
        let name = text.split_once('.').map_or("", |(name, _)| name);
        let query = "SELECT permissions, signature FROM tokens WHERE name = $1";
        for row in store.query(query, &[name]).await? {
            let (permissions, signature): (&str, &str) = (row.get(0), row.get(1));
            // The time of a comparison of digests reveals nothing about the signature.
            if Sha256::digest(sign_token(config, text, permissions)) == Sha256::digest(signature) {
                let permissions = serde_json::from_str(permissions).map_err(anyhow::Error::new)?;
                return Ok(Self { name: name.to_owned(), permissions });
            }
        }
        Err(ErrorCode::Unauthenticated.with_message("the token is unknown or has been revoked"))
    }

    pub fn covers_database(&self, name: &str) -> bool {
        name != API_DATABASE && name.starts_with(&self.permissions.prefix)
    }

    /// Fails unless the token has `scope` for each of the databases `names`.
    pub(super) fn authorize(&self, scope: Scope, names: &[&str]) -> ApiResult<()> {
        if !self.permissions.scopes.contains(&scope) {
            let message = format!("the token lacks the scope {}", scope.get_name());
            return Err(ErrorCode::Forbidden.with_message(message));
        }
        for name in names {
            validate_database_name(name)
                .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
            if !self.covers_database(name) {
                let message = format!("the token does not cover database {name:?}");
                return Err(ErrorCode::Forbidden.with_message(message));
            }
        }
        Ok(())
    }

    pub(super) fn authorize_template(&self, name: &str) -> ApiResult<()> {
        if self.permissions.templates.iter().any(|template| template == name) {
            return Ok(());
        }
        Err(ErrorCode::Forbidden.with_message(format!("{name:?} is not a template of the token")))
    }
}

fn sign_token(config: &RegionConfig, text: &str, permissions: &str) -> String {
    format_secret(&config.control.secret.derive(&format!("API token {text:?} {permissions}")))
}

pub(super) fn format_secret(secret: &Secret) -> String {
    String::from_utf8_lossy(secret.as_bytes()).into_owned()
}

pub async fn run(arguments: TokenArgs) -> anyhow::Result<()> {
    let config = Arc::new(arguments.config.load()?);
    let store = Store::new(Arc::clone(&config));
    match arguments.command {
        TokenCommand::Create { name, permissions } => {
            Ok(writeln!(stdout(), "{}", create_token(&config, &store, &name, &permissions).await?)?)
        }
        TokenCommand::List => print_tokens(&store).await,
        TokenCommand::Revoke { name } => {
            let rows =
                store.query("DELETE FROM tokens WHERE name = $1 RETURNING 1", &[&name]).await?;
            ensure!(!rows.is_empty(), "token {name:?} does not exist");
            Ok(())
        }
    }
}

async fn create_token(
    config: &RegionConfig,
    store: &Store,
    name: &str,
    permissions: &Permissions,
) -> anyhow::Result<String> {
    ensure!(
        validate_database_name(name).is_ok(),
        "token name {name:?} must have 1 to 63 ASCII letters, digits, underscores and hyphens"
    );
    for template in &permissions.templates {
        validate_database_name(template)?;
        ensure!(template != API_DATABASE, "{API_DATABASE} cannot be a template");
    }
    store.create_database().await?;
    let text = format!("{name}.{}", format_secret(&Secret::generate()));
    let permissions = serde_json::to_string(permissions)?;
    let insert = "INSERT INTO tokens VALUES ($1, $2, $3) ON CONFLICT DO NOTHING RETURNING 1";
    let signature = sign_token(config, &text, &permissions);
    let rows = store.query(insert, &[name, &permissions, &signature]).await?;
    ensure!(!rows.is_empty(), "token {name:?} already exists");
    Ok(text)
}

async fn print_tokens(store: &Store) -> anyhow::Result<()> {
    let query = "SELECT name, permissions, created_at::timestamptz(0)::text FROM tokens ORDER BY 1";
    let mut rows = Vec::new();
    for row in store.query(query, &[]).await? {
        let Permissions { scopes, prefix, templates } = serde_json::from_str(row.get(1))?;
        let scopes = Vec::from_iter(scopes.into_iter().map(Scope::get_name)).join(",");
        rows.push([row.get(0), scopes, prefix, templates.join(","), row.get(2)]);
    }
    let header = ["NAME", "SCOPES", "PREFIX", "TEMPLATES", "CREATED"];
    Ok(write!(stdout(), "{}", format_table(header, rows.into_iter()))?)
}
