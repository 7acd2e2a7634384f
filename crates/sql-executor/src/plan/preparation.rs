//! Fixes the meaning of a statement at the time when a session prepares it.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_parser::ast::Statement;
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult, SqlState, TimeContext, Type, check_statement_failure};
use xxhash_rust::xxh3::xxh3_64;

use super::{Plan, PlanSource};
use celldb_sql_binder::bind::{Parameters, Recording};
use celldb_sql_binder::deparse::make_explicit;
use celldb_sql_catalog::{Bindings, BoundLiteral, Catalog, Object, Oid};

fn find_enum_id(literal: &BoundLiteral) -> Option<Oid> {
    let BoundLiteral::Names { data_type, .. } = literal else { return None };
    match data_type.get_element_type().unwrap_or(*data_type) {
        Type::Enum(id) => Some(id),
        _ => None,
    }
}

/// The parts of a catalog whose change binds the text of a prepared statement again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SchemaStamp {
    /// The objects that the statement names.
    pub object_ids: Vec<Oid>,
    /// Covers their existence, their columns and the search path. It is equal on all nodes.
    pub hash: u64,
}

impl SchemaStamp {
    pub fn matches_catalog(&self, catalog: &Catalog) -> bool {
        hash_schema(&self.object_ids, catalog) == self.hash
    }
}

/// An enum rewrites the text of the definitions that use its labels, so only columns count.
fn hash_schema(object_ids: &[Oid], catalog: &Catalog) -> u64 {
    let mut text = catalog.get_search_path().join("\0");
    for &id in object_ids.iter().filter(|&&id| catalog.get_object(id).is_some()) {
        text += &format!("\0\0{id}");
        for column in catalog.get_row_columns(id) {
            let type_oid = column.get_type().get_oid();
            text += &format!("\0{} {type_oid} {}", column.name, column.type_modifier);
        }
    }
    xxh3_64(text.as_bytes())
}

impl Plan {
    /// Returns whether a literal gets its value from the time or the time zone of each execution.
    pub fn has_time_literals(&self) -> bool {
        self.has_time_literals
    }

    /// Returns whether another time, time zone or overload could give the statement's text another
    /// meaning, by changing the value of a literal or the conversion of an argument.
    pub fn has_implicit_conversions(&self) -> bool {
        self.has_time_literals || self.has_converted_arguments
    }

    /// Returns `text`, from which the plan is compiled, with the conversions that it has in the
    /// session `context` written out. Plans hold nothing of a session, and a prepared statement
    /// outlives its plan and its node, so only its text can keep them.
    pub fn write_conversions(&self, text: &str, context: &dyn TimeContext) -> SqlResult<String> {
        let PlanSource::Statement(statement) = &self.source else { return Ok(text.to_owned()) };
        make_explicit(
            text,
            &self.get_recording(statement)?.evaluate_time_literals(context)?,
            &self.catalog,
        )
    }

    /// Returns a plan for the newer `catalog` whose enum literals have the values that they have in
    /// this one, or `None` if the statement's text gives its meaning. As in PostgreSQL, renaming a
    /// label or its type does not change a prepared statement until one of its relations changes.
    pub fn keep_enum_values(&self, catalog: &Arc<Catalog>) -> SqlResult<Option<Arc<Plan>>> {
        let is_changed = |id| self.catalog.get_object(id) != catalog.get_object(id);
        let has_changed_enum = || {
            let mut objects = self.catalog.get_objects();
            objects.any(|object| matches!(object, Object::Enum(_)) && is_changed(object.get_id()))
        };
        let PlanSource::Statement(statement) = &self.source else { return Ok(None) };
        if !self.is_data_statement() || (self.enum_literals.is_none() && !has_changed_enum()) {
            return Ok(None);
        }
        let is_label_renamed = |literal: &BoundLiteral| {
            let format = |catalog| literal.format(catalog, |oid, _| oid.to_string());
            format(&self.catalog) != format(catalog)
        };
        let is_type_renamed = |&id| self.catalog.find_type_name(id) != catalog.find_type_name(id);
        let Some(bindings) = self.find_enum_bindings()? else { return Ok(None) };
        let is_renamed = self.enum_literals.is_some()
            || bindings.literals.values().any(is_label_renamed)
            || bindings.types.values().any(is_type_renamed);
        if !is_renamed || !self.create_schema_stamp()?.matches_catalog(catalog) {
            return Ok(None);
        }
        Self::with_bindings(Arc::clone(statement), &self.described_types, catalog, Some(bindings))
            .map(|plan| Some(Arc::new(plan)))
    }

    /// The plan must have [enum bindings](Self::find_enum_bindings).
    pub fn create_schema_stamp(&self) -> SqlResult<SchemaStamp> {
        let PlanSource::Statement(statement) = &self.source else {
            return Err(SqlError::internal("a plan of COPY has no enum bindings"));
        };
        let ids = self.get_recording(statement)?.bindings.list_object_ids();
        let object_ids = Vec::from_iter(BTreeSet::from_iter(ids));
        Ok(SchemaStamp { hash: hash_schema(&object_ids, &self.catalog), object_ids })
    }

    /// Returns the values of the statement's enum literals and the ids of the enums that it names, or
    /// `None` if it has no such literal.
    pub fn find_enum_bindings(&self) -> SqlResult<Option<Arc<Bindings>>> {
        let (PlanSource::Statement(statement), true, None) =
            (&self.source, self.has_enum_literals, &self.enum_literals)
        else {
            return Ok(self.enum_literals.clone());
        };
        let recorded = match self.get_recording(statement) {
            // A statement can have forms that no stored definition can.
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => return Ok(None),
            result => &result?.bindings,
        };
        let (mut literals, mut types) = (recorded.literals.clone(), recorded.types.clone());
        literals.retain(|_, literal| find_enum_id(literal).is_some());
        types.retain(|_, id| self.catalog.find_enum(*id).is_some());
        Ok((!literals.is_empty())
            .then(|| Arc::new(Bindings { literals, types, ..Bindings::default() })))
    }

    /// Compiles `text` with the result of an earlier plan's [`Plan::find_enum_bindings`]. Returns
    /// `None` if `catalog` lacks one of those enums.
    pub fn restore_enum_values(
        text: &str,
        declared_types: &[Type],
        catalog: &Arc<Catalog>,
        bindings: &Arc<Bindings>,
    ) -> SqlResult<Option<Arc<Plan>>> {
        let has_enum = |id: Option<Oid>| id.and_then(|id| catalog.find_enum(id)).is_some();
        let literal_ids = bindings.literals.values().map(find_enum_id);
        if !literal_ids.chain(bindings.types.values().copied().map(Some)).all(has_enum) {
            return Ok(None);
        }
        let Some(parsed) = parse_statements(text)?.pop() else { return Ok(None) };
        let (statement, bindings) = (Arc::new(parsed.statement), Some(Arc::clone(bindings)));
        Ok(Some(Arc::new(Self::with_bindings(statement, declared_types, catalog, bindings)?)))
    }

    fn get_recording(&self, statement: &Statement) -> SqlResult<&Recording> {
        Ok(match self.recording.get() {
            Some(recording) => recording,
            None => {
                let parameters =
                    Parameters::new(&self.described_types).resolve_domains(&self.catalog);
                // Binding may yield to another session that prepares the same statement.
                let recording = Recording::create(&self.catalog, parameters, |binder| {
                    binder.bindings = self.enum_literals.clone().unwrap_or_default();
                    binder.bind_statement(statement)
                })?;
                check_statement_failure()?;
                self.recording.get_or_init(|| Box::new(recording))
            }
        })
    }
}
