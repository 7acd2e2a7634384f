//! `ALTER DATABASE`.

use std::collections::BTreeMap;

use celldb_sql_binder::settings::normalize_database_value;
use celldb_sql_catalog::{
    CASE_MAPPING_SETTING, Catalog, Index, Object, Table, USER_SCHEMA_SETTING,
};
use celldb_sql_parser::ast::{
    AlterAction, Collation, ColumnChange, Definition, SettingChange, TableElement,
    join_setting_values,
};
use celldb_sql_types::{CaseMapping, SqlError, SqlResult, TimeZone, sql_error};

use super::SchemaEditor;

/// The limit on the names and values. Every session of the database holds a copy of them.
const MAX_SETTING_BYTES: usize = 16 << 10;

impl SchemaEditor<'_> {
    /// A tenant sees only its own database.
    pub(super) fn check_database_name(&self, name: &str) -> SqlResult<()> {
        if name == self.host.get_database_name() {
            return Ok(());
        }
        Err(sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"))
    }

    /// Applies `change` to the initial `settings` of a database or a role.
    pub(super) fn change_stored_settings(
        &self,
        settings: &mut BTreeMap<String, String>,
        change: &SettingChange,
    ) -> SqlResult<()> {
        let (name, value) = match change {
            SettingChange::Set { name, values } => (name, join_setting_values(name, values)?),
            SettingChange::SetFromCurrent(name) => {
                let value = self.host.get_setting(name).ok_or_else(|| {
                    sql_error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
                })?;
                (name, Some(value))
            }
            SettingChange::ResetAll => {
                settings.clear();
                return Ok(());
            }
        };
        match normalize_database_value(name, value.as_deref())? {
            Some(value) => settings.insert(name.clone(), value),
            None => settings.remove(name),
        };
        let size: usize = settings.iter().map(|(name, value)| name.len() + value.len()).sum();
        if size > MAX_SETTING_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the stored settings have {size} bytes, and the limit is {MAX_SETTING_BYTES}"
            ));
        }
        Ok(())
    }

    pub(super) fn alter_database(&mut self, name: &str, change: &SettingChange) -> SqlResult<()> {
        self.check_database_name(name)?;
        let mut settings = self.catalog.get_settings().clone();
        match change {
            SettingChange::ResetAll => settings.reset_all(),
            _ => self.change_stored_settings(&mut settings.values, change)?,
        }
        if settings.values.contains_key(USER_SCHEMA_SETTING) {
            self.host.check_upgrade_finished(USER_SCHEMA_SETTING)?;
        }
        let old_offset = self.catalog.get_settings().get_transaction_id_offset();
        if settings.get_transaction_id_offset() < old_offset {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "celldb.transaction_id_offset must be an integer from {} to 2^62",
                old_offset.unwrap_or_default()
            ));
        }
        if settings.get_case_mapping() != self.catalog.get_settings().get_case_mapping()
            && let Some(dependent) = self.catalog.get_objects().find_map(find_evaluated_expression)
        {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot change {CASE_MAPPING_SETTING} because {dependent} may depend on it"
            )
            .with_hint("Drop it, change the setting and create it again, in one transaction."));
        }
        if settings != *self.catalog.get_settings() {
            if let Some(name) = settings.values.get("timezone") {
                celldb_sql_binder::bind_legacy_time_literals(
                    self.edit_catalog(),
                    &TimeZone::parse_setting(name)?,
                )?;
            }
            self.edit_catalog().put_object(Object::Settings(settings));
        }
        Ok(())
    }
}

/// Describes a part of `object` that stored rows or index keys have been computed or checked with.
#[deny(clippy::wildcard_enum_match_arm)]
fn find_evaluated_expression(object: &Object) -> Option<String> {
    match object {
        Object::Extension(extension) => {
            (extension.name == "citext").then(|| "extension citext".to_owned())
        }
        Object::Domain(domain) => domain.checks.first().map(|_| format!("domain {}", domain.name)),
        Object::Table(table) => find_table_expression(table),
        // These are evaluated at each use, or have no expression.
        Object::View(_)
        | Object::Sequence(_)
        | Object::Enum(_)
        | Object::Function(_)
        | Object::Trigger(_)
        | Object::Settings(_)
        | Object::Schema(_)
        | Object::Composite(_)
        | Object::Publication(_)
        | Object::PublicationMember(_)
        | Object::Role(_)
        | Object::Security(_)
        | Object::Policy(_) => None,
    }
}

fn find_table_expression(table: &Table) -> Option<String> {
    let has_expression = |index: &Index| index.get_expressions().next().is_some();
    let index = table.indexes.iter().find(|index| has_expression(index));
    let column = table.columns.iter().find(|column| column.is_generated());
    let key = table.partitioning.key.as_ref().filter(|key| has_expression(&key.to_index()));
    index
        .map(|index| format!("index {}", index.name))
        .or(table.checks.first().map(|check| format!("constraint {}", check.name)))
        .or(column.map(|column| format!("generated column {}", column.name)))
        .or(key.map(|_| format!("the partition key of table {}", table.name)))
}

/// Columns do not store a collation, so none can override the database's case mapping.
pub(super) fn check_column_collations(definition: &Definition, catalog: &Catalog) -> SqlResult<()> {
    const ASCII: Option<Collation> = Some(Collation::Ascii);
    let has_ascii_column = match definition {
        Definition::CreateDomain { column, .. } => column.collation == ASCII,
        Definition::CreateTable(table) => table.elements.iter().any(
            |element| matches!(element, TableElement::Column(column) if column.collation == ASCII),
        ),
        Definition::Alter { actions, .. } => actions.iter().any(|action| match action {
            AlterAction::AddColumn { column, .. } => column.collation == ASCII,
            AlterAction::AlterColumn { change, .. } => {
                matches!(change, ColumnChange::SetType { collation: ASCII, .. })
            }
            _ => false,
        }),
        _ => false,
    };
    if has_ascii_column && catalog.get_settings().get_case_mapping() == CaseMapping::Unicode {
        return Err(SqlError::unsupported("a column with COLLATE \"C\" with Unicode case mapping")
            .with_hint("Omit the clause. All text sorts by bytes."));
    }
    Ok(())
}
