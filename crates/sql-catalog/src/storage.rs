//! Stores a catalog in its database.
//!
//! The table `catalog` has one row per object, keyed by its id, and a header in row 0. The
//! first DDL statement creates the table, so an empty database has no pages. A statement rewrites
//! the header and the objects that it changed.

use std::sync::Arc;

use celldb_quota::Charge;
use celldb_sql_parser::ast::IndexOptions;
use celldb_sql_types::{SqlError, SqlResult, check_interrupt, sql_error};
use serde::{Deserialize, Serialize};

use super::id_map::Summary;
use super::{Bindings, ColumnId, Object, Oid};

/// Version 1 has only tables, views, sequences and enums, and no [`Addition`]. Version 2 has no
/// [`Bindings`]. Version 3 has no [`Addition::LegacyComparisons`].
const FORMAT_VERSION: u8 = 4;
pub(crate) const FIRST_BOUND_FORMAT_VERSION: u8 = 3;
const OLDEST_FORMAT_VERSION: u8 = 1;
pub(crate) const HEADER_ID: Oid = 0;
/// Objects have lower ids. The rows of their securities and of passwords have higher ones.
pub(crate) const OBJECT_ID_LIMIT: Oid = 1 << 30;
/// The rows from this one on are no part of the catalog or of its hash.
pub(crate) const FIRST_PASSWORD_ROW_ID: Oid = 3 * OBJECT_ID_LIMIT;

pub fn get_password_row_id(role_id: Oid) -> Oid {
    FIRST_PASSWORD_ROW_ID + role_id
}

/// Reads the table `catalog (id INTEGER PRIMARY KEY, definition BLOB)` in one snapshot.
pub trait CatalogReader {
    /// Returns `None` if the row or the table does not exist.
    fn read_catalog_row(&self, id: Oid) -> SqlResult<Option<Vec<u8>>>;
    /// Returns the id and the definition of every row.
    fn read_catalog_rows(&self) -> SqlResult<Vec<(Oid, Vec<u8>)>>;
}

/// Writes the table that a [`CatalogReader`] reads.
pub trait CatalogWriter {
    /// Inserts or replaces a row. Creates the table if it does not exist.
    fn write_catalog_row(&self, id: Oid, definition: &[u8]) -> SqlResult<()>;
    fn delete_catalog_row(&self, id: Oid) -> SqlResult<()>;
}

/// Follows the byte with the format version in row 0.
#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub hash: u128,
    pub next_id: Oid,
}

/// An object of a catalog. Catalogs that differ in other objects share it.
#[derive(Debug)]
pub(crate) struct Entry {
    pub object: Object,
    /// That of the object's row. `None` if the row must be written.
    pub summary: Option<Summary>,
    /// Present if the object has been decoded, and is large.
    pub _charge: Option<Charge>,
}

impl From<Object> for Entry {
    fn from(object: Object) -> Self {
        Self { object, summary: None, _charge: None }
    }
}

/// Also returns the format version.
pub(crate) fn read_header(reader: &dyn CatalogReader) -> SqlResult<Option<(u8, Header)>> {
    let Some(bytes) = reader.read_catalog_row(HEADER_ID)? else { return Ok(None) };
    match bytes.as_slice() {
        [OLDEST_FORMAT_VERSION..=FORMAT_VERSION, ..] => decode(&bytes, HEADER_ID).map(Some),
        [version, ..] => Err(sql_error!(
            DATA_CORRUPTED,
            "the catalog has format version {version}, expected at most {FORMAT_VERSION}"
        )),
        [] => Err(sql_error!(DATA_CORRUPTED, "the catalog's header is empty")),
    }
}

pub(crate) fn write_header(writer: &dyn CatalogWriter, header: Header) -> SqlResult<()> {
    writer.write_catalog_row(HEADER_ID, &encode(&(FORMAT_VERSION, header))?)
}

/// A property that the first encoding of an object lacks. A list of them follows the object, unless
/// it is empty.
#[derive(Serialize, Deserialize)]
enum Addition {
    IndexOptions(Oid, IndexOptions),
    /// The columns of a view are numbered from 1.
    ColumnDomain(ColumnId, Oid),
    /// Only read: [`Addition::FunctionSettings`] has replaced it.
    SearchPath(Vec<String>),
    /// The body of the function has bindings.
    BoundBody,
    /// In the order of [`Object::get_bindings_mut`].
    Bindings(Vec<Bindings>),
    /// [`Bindings::has_legacy_comparisons`] of each expression of a table or a domain. Without this
    /// addition, it holds for all.
    LegacyComparisons(Vec<bool>),
    Exclusion(Oid, super::Exclusion),
    Materialization(Box<super::Materialization>),
    /// Precedes [`Addition::Bindings`], which includes those of the partition key.
    Partitioning(super::Partitioning),
    ReplicaIdentity(super::ReplicaIdentity),
    FunctionSettings(Vec<(String, String)>),
    Procedure,
    Aggregate(super::Aggregate),
    TransitionTables(celldb_sql_parser::ast::TransitionTables),
    CommitAction(celldb_sql_parser::ast::CommitAction),
    DiscardedTables(Vec<Oid>),
}

fn list_additions(object: &Object) -> Vec<Addition> {
    let describe_domain = |id, domain_id: Option<Oid>| Some(Addition::ColumnDomain(id, domain_id?));
    let mut additions = match object {
        Object::Table(table) => {
            let indexes =
                table.indexes.iter().filter(|index| index.options != IndexOptions::default());
            let domains = table
                .columns
                .iter()
                .filter_map(|column| describe_domain(column.id, column.domain_id));
            indexes
                .map(|index| Addition::IndexOptions(index.id, index.options))
                .chain(domains)
                .chain(table.indexes.iter().filter_map(|index| {
                    Some(Addition::Exclusion(index.id, index.find_exclusion()?.clone()))
                }))
                .chain(table.materialization.clone().map(Addition::Materialization))
                .collect()
        }
        Object::View(view) => (1..)
            .zip(&view.columns)
            .filter_map(|(id, column)| describe_domain(id, column.domain_id))
            .collect(),
        Object::Trigger(trigger) if !trigger.transition_tables.is_empty() => {
            vec![Addition::TransitionTables(trigger.transition_tables.clone())]
        }
        Object::Composite(composite) => (composite.fields.iter())
            .filter_map(|field| describe_domain(field.id, field.domain_id))
            .collect(),
        Object::Function(function) => {
            let bound_body = function.body.bindings.as_ref().map(|_| Addition::BoundBody);
            let settings = Some(function.settings.clone()).filter(|settings| !settings.is_empty());
            (settings.map(Addition::FunctionSettings).into_iter())
                .chain(function.is_procedure.then_some(Addition::Procedure))
                .chain(function.aggregate.clone().map(Addition::Aggregate))
                .chain(bound_body)
                .collect()
        }
        Object::Settings(settings) if !settings.discarded_table_ids.is_empty() => {
            vec![Addition::DiscardedTables(settings.discarded_table_ids.clone())]
        }
        _ => Vec::new(),
    };
    let partitioning = object.as_table().map(|table| &table.partitioning);
    let partitioning = partitioning.filter(|&partitioning| *partitioning != Default::default());
    additions.extend(partitioning.cloned().map(Addition::Partitioning));
    additions.extend(
        object.as_table().and_then(|table| table.commit_action).map(Addition::CommitAction),
    );
    let identity = object.as_table().map(|table| table.replica_identity);
    let identity = identity.filter(|&identity| identity != Default::default());
    additions.extend(identity.map(Addition::ReplicaIdentity));
    let bindings: Vec<_> = object
        .clone()
        .get_bindings_mut()
        .into_iter()
        .map(|shared| Bindings::clone(shared))
        .collect();
    if !bindings.is_empty() {
        let flags = bindings.iter().map(|bindings| bindings.has_legacy_comparisons).collect();
        additions.push(Addition::Bindings(bindings));
        additions.extend(constrains_rows(object).then_some(Addition::LegacyComparisons(flags)));
    }
    additions
}

fn constrains_rows(object: &Object) -> bool {
    matches!(object, Object::Table(_) | Object::Domain(_))
}

fn set_legacy_comparisons(object: &mut Object, flags: impl IntoIterator<Item = bool>) {
    for (bindings, flag) in object.get_bindings_mut().into_iter().zip(flags) {
        Arc::make_mut(bindings).has_legacy_comparisons = flag;
    }
}

/// Returns `None` if `object` has no such property.
fn apply_addition(object: &mut Object, addition: Addition) -> Option<()> {
    match (object, addition) {
        (Object::Table(table), Addition::IndexOptions(id, options)) => {
            table.indexes.iter_mut().find(|index| index.id == id)?.options = options;
        }
        (Object::Table(table), Addition::Exclusion(id, exclusion)) => {
            let index = table.indexes.iter_mut().find(|index| index.id == id)?;
            index.constraint.as_mut()?.exclusion = Some(exclusion);
        }
        (Object::Table(table), Addition::Materialization(materialization)) => {
            table.materialization = Some(materialization);
        }
        (Object::Table(table), Addition::ColumnDomain(id, domain_id)) => {
            table.get_column_mut(id).ok()?.domain_id = Some(domain_id);
        }
        (Object::View(view), Addition::ColumnDomain(id, domain_id)) => {
            view.columns.get_mut(usize::try_from(id).ok()?.checked_sub(1)?)?.domain_id =
                Some(domain_id);
        }
        (Object::Composite(composite), Addition::ColumnDomain(id, type_oid)) => {
            composite.fields.iter_mut().find(|field| field.id == id)?.domain_id = Some(type_oid);
        }
        (Object::Function(function), Addition::SearchPath(schemas)) => {
            let value =
                celldb_sql_parser::ast::join_setting_values("search_path", &schemas).ok()??;
            function.settings = vec![("search_path".to_owned(), value)];
        }
        (Object::Function(function), Addition::FunctionSettings(settings)) => {
            function.settings = settings;
        }
        (Object::Function(function), Addition::Procedure) => function.is_procedure = true,
        (Object::Function(function), Addition::Aggregate(aggregate)) => {
            function.aggregate = Some(aggregate);
        }
        (Object::Trigger(trigger), Addition::TransitionTables(tables)) => {
            trigger.transition_tables = tables;
        }
        (Object::Table(table), Addition::CommitAction(action)) => {
            table.commit_action = Some(action)
        }
        (Object::Function(function), Addition::BoundBody) => {
            function.body.bindings = Some(Arc::default());
        }
        (Object::Table(table), Addition::Partitioning(partitioning)) => {
            table.partitioning = partitioning
        }
        (Object::Settings(settings), Addition::DiscardedTables(ids)) => {
            settings.discarded_table_ids = ids
        }
        (Object::Table(table), Addition::ReplicaIdentity(identity)) => {
            table.replica_identity = identity
        }
        (object, Addition::LegacyComparisons(flags)) => set_legacy_comparisons(object, flags),
        (object, Addition::Bindings(list)) => {
            let mut list = list.into_iter();
            for bindings in object.get_bindings_mut() {
                *bindings = Arc::new(list.next()?);
            }
        }
        _ => return None,
    }
    Some(())
}

pub(crate) fn encode_object(object: &Object) -> SqlResult<Vec<u8>> {
    match list_additions(object) {
        additions if additions.is_empty() => encode(object),
        additions => encode(&(object, additions)),
    }
}

pub(crate) fn decode_object(bytes: &[u8], id: Oid) -> SqlResult<Object> {
    let (mut object, rest) =
        postcard::take_from_bytes(bytes).map_err(|error| create_decoding_error(error, id))?;
    let additions: Vec<Addition> = if rest.is_empty() { Vec::new() } else { decode(rest, id)? };
    let is_legacy = constrains_rows(&object)
        && !additions.iter().any(|addition| matches!(addition, Addition::LegacyComparisons(_)));
    for addition in additions {
        apply_addition(&mut object, addition).ok_or_else(|| {
            sql_error!(DATA_CORRUPTED, "catalog row {id} has a property that its object lacks")
        })?;
    }
    if is_legacy {
        set_legacy_comparisons(&mut object, std::iter::repeat(true));
    }
    Ok(object)
}

/// Decoding parses stored text, so `error` may stand for a cancellation.
fn create_decoding_error(error: postcard::Error, id: Oid) -> SqlError {
    check_interrupt()
        .err()
        .unwrap_or_else(|| sql_error!(DATA_CORRUPTED, "catalog row {id} is invalid: {error}"))
}

fn encode(value: &impl Serialize) -> SqlResult<Vec<u8>> {
    postcard::to_stdvec(value).map_err(SqlError::internal)
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], id: Oid) -> SqlResult<T> {
    postcard::from_bytes(bytes).map_err(|error| create_decoding_error(error, id))
}

/// Stores a type as its OID, which is stable when types are added.
pub(crate) mod type_as_oid {
    use celldb_sql_types::Type;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(data_type: &Type, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(data_type.get_oid())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Type, D::Error> {
        let oid = u32::deserialize(deserializer)?;
        Type::from_oid(oid).ok_or_else(|| D::Error::custom(format!("unknown type OID {oid}")))
    }
}
