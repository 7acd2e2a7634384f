//! Carries over the settings and the locale of the source, and finds what cannot be carried over.

use anyhow::{Context, ensure};
use celldb_sql_types::{quote_identifier, quote_literal};
use serde::Deserialize;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::differences::{Difference, describe_list};
use super::schema::{CollateClause, Script};
use super::source::Source;
use crate::definition_text::{DATABASE_WORDS, ROLE_WORDS, has_any_word};
use crate::stored_settings::{OWNER_NAME, format_stored_setting, try_store_user_schema};

/// Later queries must not resolve names in a schema that the source's users can write to.
const SECURE_SEARCH_PATH: &str = "SHOW search_path; SET search_path = pg_catalog";

const SETTINGS: &str = include_str!("settings.sql");
const SHADOWING_OBJECTS: &str = include_str!("shadowing_objects.sql");

/// The columns of `pg_database` depend on the version, so they are read from JSON.
const LOCALE: &str = "SELECT pg_encoding_to_char(encoding) AS encoding,
        coalesce(provider_locale, datcollate) AS collation,
        coalesce(provider_locale, datctype) AS character_type,
        provider_locale IS NULL AS is_libc
    FROM pg_database d,
        coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale') provider_locale
    WHERE datname = current_database()";

const NAMES: &str = "SELECT current_user AS role, current_database() AS database,
    ARRAY(SELECT nspname FROM pg_namespace) AS schemas";

#[derive(Deserialize)]
struct Names {
    role: String,
    database: String,
    schemas: Vec<String>,
}

#[derive(Deserialize)]
struct Setting {
    name: String,
    value: String,
    /// Whether `value` has the effect of celldb's default.
    is_default: bool,
    /// Other roles that set their own value, and that value.
    role_values: Vec<(String, String)>,
    /// It is an application's own setting, and `value` is that of the URL's role alone.
    is_for_role: bool,
    /// The stored value for all roles.
    database_value: Option<String>,
}

#[derive(Deserialize)]
struct Locale {
    encoding: String,
    collation: String,
    character_type: String,
    is_libc: bool,
}

#[derive(Deserialize)]
struct ShadowingObject {
    description: String,
}

/// What a new session of the URL's role gets from the source.
pub struct SourceSettings {
    settings: Vec<Setting>,
    locale: Locale,
    names: Names,
    /// The name of the new database, and of its owner.
    target_name: String,
    /// The objects that `search_path` prefers to a built-in one.
    shadowing_objects: Vec<ShadowingObject>,
}

impl SourceSettings {
    /// Must be the first request to `source`, because later ones change its settings.
    pub async fn read(source: &mut Source, target_name: &str) -> anyhow::Result<Self> {
        let first_schema =
            source.run_statements("SELECT (pg_catalog.current_schemas(true))[1]").await?;
        let search_path = source.run_statements(SECURE_SEARCH_PATH).await?;
        let settings = source.query_rows(SETTINGS).await?;
        let names = source.query_rows(NAMES).await?.pop().context("the source has no name")?;
        let locale =
            source.query_rows(LOCALE).await?.pop().context("pg_database lacks the source")?;
        let shadowing_objects = match first_schema.as_str() {
            "pg_catalog" => Vec::new(),
            _ => source.query_rows(SHADOWING_OBJECTS).await?,
        };
        let target_name = target_name.to_owned();
        let mut result = Self { settings, locale, names, target_name, shadowing_objects };
        if let Some(setting) = result.settings.iter_mut().find(|other| other.name == "search_path")
        {
            setting.value = search_path;
        }
        Ok(result)
    }

    /// Makes `"$user"` name the schema of the URL's role for the owner of `target`.
    pub async fn keep_user_schema(&self, target: &Client) -> anyhow::Result<()> {
        let Self { names: Names { role, schemas, .. }, target_name, .. } = self;
        let is_needed =
            role != target_name && (schemas.contains(role) || schemas.contains(target_name));
        ensure!(
            !is_needed || try_store_user_schema(target, role).await?,
            "\"$user\" would stand for the schema {target_name} instead of {role}; \
             finish the cell's upgrade, or name the database {role}"
        );
        Ok(())
    }

    /// Returns a text that changes with any value that [`Self::apply_to`] stores.
    pub fn format_copied_values(&self) -> String {
        let settings = self.settings.iter().filter(|setting| !setting.is_default);
        let format_setting = |Setting { name, value, is_for_role, database_value, .. }: &_| {
            format!("{:?}", (name, value, is_for_role, database_value))
        };
        settings.map(format_setting).collect()
    }

    /// Returns statements that give a session the settings which checks and functions can read,
    /// except those among `differences`.
    pub fn format_load_settings(&self, differences: &[Difference]) -> String {
        let is_selected = |Setting { name, is_default, .. }: &&Setting| {
            (name.contains('.') || ["intervalstyle", "search_path", "timezone"].contains(&&**name))
                && !is_default
                && differences.iter().all(|difference| difference.name != *name)
        };
        let assignments = self.settings.iter().filter(is_selected).map(|setting| {
            let (name, value) = (quote_literal(&setting.name), quote_literal(&setting.value));
            format!("SELECT pg_catalog.set_config({name}, {value}, false);")
        });
        assignments.collect()
    }

    /// Reports the definitions in `scripts` that read a name which the copy does not keep.
    pub fn compare_names(&self, scripts: &[&Script]) -> Vec<Difference> {
        let Self { names: Names { role, database, .. }, target_name, .. } = self;
        let compare = |(name, old_value, words): (&str, &String, &[&str])| {
            let statements = scripts.iter().flat_map(|script| {
                script.find_statements(|statement| has_any_word(statement, words))
            });
            let summary = format!("these will read the name {target_name} instead of {old_value}");
            describe_list(name, &summary, statements.collect()).filter(|_| old_value != target_name)
        };
        let cases = [("role_name", role, ROLE_WORDS), ("database_name", database, DATABASE_WORDS)];
        cases.into_iter().filter_map(compare).collect()
    }

    /// Stores the settings in the database of `target`, and leaves its session as it was.
    pub async fn apply_to(&self, target: &Client) -> anyhow::Result<Vec<Difference>> {
        let database: String =
            target.query_one("SELECT current_database()", &[]).await?.try_get(0)?;
        let command = format!("ALTER DATABASE {} SET", quote_identifier(&database));
        if self.locale.has_unicode_case_mapping() {
            target.batch_execute(&format!("{command} celldb.case_mapping = unicode")).await?;
            eprintln!("setting celldb.case_mapping");
        }
        let mut differences = self.locale.list_differences();
        differences.extend(self.compare_roles());
        differences.extend(describe_list(
            "name_resolution",
            "search_path prefers these to built-in objects, and celldb searches pg_catalog first",
            self.shadowing_objects.iter().map(|object| object.description.clone()).collect(),
        ));
        for Setting { name, value, is_for_role, database_value, .. } in
            self.settings.iter().filter(|setting| !setting.is_default)
        {
            let (role_value, database_value) = match is_for_role {
                true => (Some(value), database_value.as_ref()),
                false => (None, Some(value)),
            };
            let statements = [(Some(OWNER_NAME), role_value), (None, database_value)]
                .map(|(role, value)| value.map(|value| format_stored_setting(role, name, value)));
            let statements = Vec::from_iter(statements.into_iter().flatten()).join(";");
            match target.batch_execute(&statements).await {
                // The value of an application's own setting may be a secret.
                Ok(()) => eprintln!("setting {name}"),
                Err(error) if is_refusal(&error) => {
                    let description = format!(
                        "the source has {name} = '{value}', which celldb does not implement"
                    );
                    differences.push(Difference::new(name, description));
                }
                Err(error) => return Err(error).with_context(|| format!("cannot set {name}")),
            }
        }
        Ok(differences)
    }

    /// Reports the `clauses` that sort or map case differently from the target database.
    pub fn compare_collations<'a>(
        &self,
        clauses: impl Iterator<Item = &'a CollateClause>,
    ) -> Option<Difference> {
        let is_equivalent = |collation: &str| {
            collation == "default"
                || is_bytewise(collation)
                    && is_ascii_only(collation) != self.locale.has_unicode_case_mapping()
        };
        let clauses = clauses.filter(|clause| !is_equivalent(&clause.collation));
        describe_list(
            "column_collations",
            "these will sort by bytes, and use the database's case mapping",
            clauses.map(|clause| clause.location.clone()).collect(),
        )
    }

    fn compare_roles(&self) -> Option<Difference> {
        let overrides =
            self.settings.iter().flat_map(|Setting { name, value, role_values, .. }| {
                let other_values =
                    role_values.iter().filter(move |(_, role_value)| role_value != value);
                other_values.map(move |(role, _)| format!("{name} for {role}"))
            });
        describe_list(
            "role_settings",
            "all sessions will get the settings of the URL's role, but the source has other values",
            overrides.collect(),
        )
    }
}

impl Locale {
    fn has_unicode_case_mapping(&self) -> bool {
        !is_ascii_only(&self.character_type) && self.encoding != "SQL_ASCII"
    }

    fn list_differences(&self) -> Vec<Difference> {
        let Self { encoding, collation, character_type, is_libc } = self;
        let mut differences = Vec::new();
        if !is_bytewise(collation) {
            let description = format!(
                "the source sorts text as {collation}, and celldb by bytes, which changes \
                 ORDER BY, <, BETWEEN, min and max on text"
            );
            differences.push(Difference::new("sort_order", description));
        }
        let has_dotless_i = ["az_", "crh_", "ku_", "tr_"]
            .iter()
            .any(|language| character_type.starts_with(language));
        if self.has_unicode_case_mapping() && (has_dotless_i || !is_libc) {
            let description = format!(
                "the source's locale {character_type} has its own rules for some letters, such as \
                 ß, İ or final Σ, and celldb follows glibc's C.UTF-8"
            );
            differences.push(Difference::new("case_mapping", description));
        }
        if encoding != "UTF8" {
            let description = format!(
                "the source stores text as {encoding}, and celldb as UTF8, which changes the \
                 lengths, hashes and order of text outside ASCII"
            );
            differences.push(Difference::new("encoding", description));
        }
        differences
    }
}

fn is_ascii_only(locale: &str) -> bool {
    matches!(locale, "C" | "POSIX" | "ucs_basic")
}

fn is_bytewise(locale: &str) -> bool {
    is_ascii_only(locale) || matches!(locale.to_ascii_lowercase().as_str(), "c.utf8" | "c.utf-8")
}

fn is_refusal(error: &tokio_postgres::Error) -> bool {
    let states = [SqlState::FEATURE_NOT_SUPPORTED, SqlState::INVALID_PARAMETER_VALUE];
    error.code().is_some_and(|state| states.contains(state))
}
