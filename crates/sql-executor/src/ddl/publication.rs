//! `CREATE`, `ALTER` and `DROP PUBLICATION`, and `REPLICA IDENTITY`.

use celldb_sql_binder::settings::parse_bool;
use celldb_sql_catalog::{
    ColumnId, Item, Object, Oid, PUBLIC_SCHEMA, Publication, PublicationMember, PublicationTarget,
    Relation, ReplicaIdentity, Table, parse_temporary_schema,
};
use celldb_sql_parser::ast::{
    self, PublicationChange, PublicationOption, PublicationStatement, PublishedObject,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::{CapturedChange, PublishedOperations};

use super::SchemaEditor;
use super::column::resolve_column;

/// Each commit stores the names of the publications of its tables.
const MAX_PUBLICATION_COUNT: usize = 64;

impl SchemaEditor<'_> {
    pub(super) fn run_publication_statement(
        &mut self,
        statement: &PublicationStatement,
    ) -> SqlResult<()> {
        // An open writer has captured its earlier changes by the previous publications.
        self.store.lock_database()?;
        match statement {
            PublicationStatement::Create { name, has_all_tables, objects, options } => {
                self.check_new_publication_name(name)?;
                if self.catalog.get_publications().count() >= MAX_PUBLICATION_COUNT {
                    return Err(sql_error!(
                        PROGRAM_LIMIT_EXCEEDED,
                        "a database can have at most {MAX_PUBLICATION_COUNT} publications"
                    ));
                }
                let mut publication = Publication {
                    id: self.edit_catalog().allocate_id()?,
                    name: name.clone(),
                    has_all_tables: *has_all_tables,
                    operations: PublishedOperations::ALL,
                    uses_partition_root: false,
                    comment: None,
                };
                apply_options(&mut publication, options)?;
                self.edit_catalog().put_object(Object::Publication(publication.clone()));
                self.add_members(&publication, objects)
            }
            PublicationStatement::Alter { name, change } => self.alter_publication(name, change),
            PublicationStatement::Drop { names, if_exists } => {
                names.iter().try_for_each(|name| match self.catalog.resolve_publication(name) {
                    Ok(publication) => self.drop_items(vec![Item::Object(publication.id)], false),
                    Err(error) => self.skip_or_fail(*if_exists, error),
                })
            }
        }
    }

    fn check_new_publication_name(&self, name: &str) -> SqlResult<()> {
        match self.catalog.resolve_publication(name) {
            Ok(_) => Err(sql_error!(DUPLICATE_OBJECT, "publication \"{name}\" already exists")),
            Err(_) => Ok(()),
        }
    }

    fn alter_publication(&mut self, name: &str, change: &PublicationChange) -> SqlResult<()> {
        use PublicationChange::{Add, Comment, Drop, Rename, Set, SetOptions, SetOwner};
        let mut publication = self.catalog.resolve_publication(name)?.clone();
        match change {
            Add(_) | Set(_) | Drop(_) if publication.has_all_tables => {
                return Err(sql_error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "publication \"{name}\" is defined as FOR ALL TABLES"
                ));
            }
            Add(objects) => self.add_members(&publication, objects)?,
            Set(objects) => {
                let members = self.catalog.get_publication_members(publication.id);
                for id in Vec::from_iter(members.map(|member| member.id)) {
                    self.edit_catalog().remove_object(id);
                }
                self.add_members(&publication, objects)?;
            }
            Drop(objects) => {
                objects.iter().try_for_each(|object| self.drop_member(&publication, object))?
            }
            SetOptions(options) => apply_options(&mut publication, options)?,
            Rename(new_name) => {
                self.check_new_publication_name(new_name)?;
                publication.name.clone_from(new_name);
            }
            Comment(comment) => publication.comment.clone_from(comment),
            SetOwner => {}
        }
        self.edit_catalog().put_object(Object::Publication(publication));
        Ok(())
    }

    fn find_member_id(&self, publication: &Publication, target: PublicationTarget) -> Option<Oid> {
        let id = if let PublicationTarget::Table(id) = target { id } else { publication.id };
        let mut members = self.catalog.get_publication_members(id);
        members
            .find(|member| (member.publication_id, member.target) == (publication.id, target))
            .map(|member| member.id)
    }

    fn add_members(
        &mut self,
        publication: &Publication,
        objects: &[PublishedObject],
    ) -> SqlResult<()> {
        let mut added_members = std::collections::BTreeMap::new();
        for object in objects {
            let (target, column_ids, description) = self.resolve_published_object(object)?;
            if let Some(id) = self.find_member_id(publication, target) {
                if added_members.get(&id) == Some(&Vec::new()) && column_ids.is_empty() {
                    continue;
                }
                return Err(sql_error!(
                    DUPLICATE_OBJECT,
                    "{description} is already member of publication \"{}\"",
                    publication.name
                ));
            }
            let (id, publication_id) = (self.edit_catalog().allocate_id()?, publication.id);
            added_members.insert(id, column_ids.clone());
            let member = PublicationMember { id, publication_id, target, column_ids };
            self.edit_catalog().put_object(Object::PublicationMember(member));
        }
        let list_members = || self.catalog.get_publication_members(publication.id);
        if list_members().any(|member| matches!(member.target, PublicationTarget::Schema(_)))
            && list_members().any(|member| !member.column_ids.is_empty())
        {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "publication \"{}\" cannot have both a column list and a schema",
                publication.name
            ));
        }
        Ok(())
    }

    fn drop_member(
        &mut self,
        publication: &Publication,
        object: &PublishedObject,
    ) -> SqlResult<()> {
        let (target, column_ids, description) = self.resolve_published_object(object)?;
        if !column_ids.is_empty() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "column list must not be specified in ALTER PUBLICATION ... DROP"
            ));
        }
        let id = self.find_member_id(publication, target).ok_or_else(|| {
            sql_error!(UNDEFINED_OBJECT, "{description} is not part of the publication")
        })?;
        self.edit_catalog().remove_object(id);
        Ok(())
    }

    /// Also returns the column list, and the name of `object` for an error message.
    fn resolve_published_object(
        &self,
        object: &PublishedObject,
    ) -> SqlResult<(PublicationTarget, Vec<ColumnId>, String)> {
        celldb_sql_types::check_interrupt()?;
        let create_error = |description: &str| {
            sql_error!(INVALID_PARAMETER_VALUE, "cannot add {description} to publication")
        };
        match object {
            PublishedObject::Table { name, column_names } => {
                let description = format!("relation \"{}\"", name.name);
                match self.resolve_relation(name)? {
                    Relation::Table(table) if self.catalog.is_publishable(table) => {
                        let column_ids = resolve_column_list(table, column_names)?;
                        Ok((PublicationTarget::Table(table.id), column_ids, description))
                    }
                    _ => Err(create_error(&description)
                        .with_detail("Only permanent tables can be published.")),
                }
            }
            PublishedObject::Schema(name) => {
                let is_permanent = |name: &&String| parse_temporary_schema(name).is_none();
                let name =
                    name.as_ref().or(self.catalog.get_search_path().iter().find(is_permanent));
                let name = name.map_or("", String::as_str);
                let description = format!("schema \"{name}\"");
                let id = match self.catalog.find_schema(name) {
                    Some(schema) if is_permanent(&&schema.name) => Some(schema.id),
                    _ if name == PUBLIC_SCHEMA => None,
                    _ if self.catalog.has_schema(name) => return Err(create_error(&description)),
                    _ => {
                        return Err(sql_error!(
                            INVALID_SCHEMA_NAME,
                            "{description} does not exist"
                        ));
                    }
                };
                Ok((PublicationTarget::Schema(id), Vec::new(), description))
            }
        }
    }

    pub(super) fn set_replica_identity(
        &mut self,
        table_id: Oid,
        identity: &ast::ReplicaIdentity,
    ) -> SqlResult<()> {
        let identity = match identity {
            ast::ReplicaIdentity::Default => ReplicaIdentity::Default,
            ast::ReplicaIdentity::Full => ReplicaIdentity::Full,
            ast::ReplicaIdentity::Nothing => ReplicaIdentity::Nothing,
            ast::ReplicaIdentity::Index(name) => {
                ReplicaIdentity::Index(resolve_identity_index(self.get_table(table_id)?, name)?)
            }
        };
        self.edit_catalog().update_table(table_id, |table| {
            table.replica_identity = identity;
            Ok(())
        })
    }

    /// Adds a `TRUNCATE` of `table_ids` to the change feed.
    pub(super) fn capture_truncation(
        &self,
        table_ids: &[Oid],
        is_cascade: bool,
        restarts_identity: bool,
    ) -> SqlResult<()> {
        let mut tables = Vec::new();
        for &id in table_ids {
            tables
                .extend(self.catalog.describe_published_table(self.get_table(id)?).map(Into::into));
        }
        if !tables.is_empty() {
            self.store.capture_change(CapturedChange::Truncate {
                tables,
                is_cascade,
                restarts_identity,
            });
        }
        Ok(())
    }
}

fn resolve_column_list(table: &Table, names: &[String]) -> SqlResult<Vec<ColumnId>> {
    let mut ids = Vec::new();
    for name in names {
        let column = resolve_column(table, name)?;
        if column.is_generated() {
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "cannot use generated column \"{name}\" in publication column list"
            ));
        } else if ids.contains(&column.id) {
            return Err(sql_error!(
                DUPLICATE_OBJECT,
                "duplicate column \"{name}\" in publication column list"
            ));
        }
        ids.push(column.id);
    }
    ids.sort_unstable();
    Ok(ids)
}

fn resolve_identity_index(table: &Table, name: &str) -> SqlResult<Oid> {
    let index = table.indexes.iter().find(|index| index.name == name).ok_or_else(|| {
        sql_error!(UNDEFINED_OBJECT, "index \"{name}\" for table \"{}\" does not exist", table.name)
    })?;
    if !index.is_unique && !index.is_deferrable_key() {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "cannot use non-unique index \"{name}\" as replica identity"
        ));
    }
    if index.is_deferrable_key() {
        return Err(SqlError::unsupported("a deferrable index as replica identity"));
    }
    let column_ids =
        (index.get_column_ids().filter(|_| index.predicate.is_none())).ok_or_else(|| {
            SqlError::unsupported("an expression index or a partial index as replica identity")
        })?;
    for id in column_ids {
        let column = table.get_column(id)?;
        if !column.is_not_null {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "index \"{name}\" cannot be used as replica identity because column \"{}\" is nullable",
                column.name
            ));
        }
    }
    Ok(index.id)
}

fn apply_options(publication: &mut Publication, options: &[PublicationOption]) -> SqlResult<()> {
    for (index, (name, value)) in options.iter().enumerate() {
        if options[..index].iter().any(|(earlier_name, _)| earlier_name == name) {
            return Err(sql_error!(SYNTAX_ERROR, "conflicting or redundant options"));
        }
        match (name.as_str(), value.as_deref()) {
            ("publish", Some(list)) => publication.operations = parse_operations(list)?,
            ("publish", None) => {
                return Err(sql_error!(SYNTAX_ERROR, "publish requires a parameter"));
            }
            ("publish_via_partition_root", value) => {
                publication.uses_partition_root = (value.map_or(Some(true), parse_bool))
                    .ok_or_else(|| sql_error!(SYNTAX_ERROR, "{name} requires a Boolean value"))?;
            }
            _ => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "unrecognized publication parameter: \"{name}\""
                ));
            }
        }
    }
    Ok(())
}

fn parse_operations(list: &str) -> SqlResult<PublishedOperations> {
    let mut operations = PublishedOperations::default();
    for name in list.split(',').filter(|_| !list.trim().is_empty()) {
        *match name.trim().to_ascii_lowercase().as_str() {
            "insert" => &mut operations.has_insert,
            "update" => &mut operations.has_update,
            "delete" => &mut operations.has_delete,
            "truncate" => &mut operations.has_truncate,
            name => {
                return Err(sql_error!(SYNTAX_ERROR, "unrecognized \"publish\" value: \"{name}\""));
            }
        } = true;
    }
    Ok(operations)
}
