//! The dependency graph of a catalog, which decides what a `DROP` removes or refuses.

use celldb_sql_types::{Type, count_infallible_steps};
use serde::{Deserialize, Serialize};

use super::{Bindings, Catalog, ColumnId, Object, ObjectKey, Oid, Relation, Table, ValueType};

/// Anything that can be dropped. All but `Object` belong to the object in their first field.
///
/// Items are dropped in the order of the variants, which is also part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Item {
    ForeignKey(Oid, Oid),
    Check(Oid, Oid),
    Index(Oid, Oid),
    Default(Oid, ColumnId),
    Column(Oid, ColumnId),
    Object(Oid),
}

impl Item {
    /// Returns the id of the object that is or contains the item.
    pub fn get_object_id(self) -> Oid {
        let (Self::ForeignKey(id, _)
        | Self::Check(id, _)
        | Self::Index(id, _)
        | Self::Default(id, _)
        | Self::Column(id, _)
        | Self::Object(id)) = self;
        id
    }
}

impl From<Relation<'_>> for Item {
    fn from(relation: Relation<'_>) -> Self {
        match relation {
            Relation::Index(table, index) => Self::Index(table.id, index.id),
            _ => Self::Object(relation.get_id()),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Dependency {
    pub dependent: Item,
    pub referenced: Item,
    /// `dependent` is dropped with `referenced` even without `CASCADE`.
    pub is_automatic: bool,
}

impl Catalog {
    /// Returns the object or the index that has the OID `id`, or that defines the type with it.
    pub fn find_item(&self, id: Oid) -> Option<Item> {
        let owner_id = id - id % 2;
        match self.get_object(owner_id) {
            Some(_) => Some(Item::Object(owner_id)),
            None => self.find_relation_by_id(id).map(Item::from),
        }
    }

    pub fn get_dependencies(&self) -> Vec<Dependency> {
        self.get_objects().flat_map(Object::list_dependencies).collect()
    }

    /// Returns the dependencies on the object `id` and on its parts.
    pub fn list_dependencies_on(&self, id: Oid) -> Vec<Dependency> {
        let objects =
            self.get_object(id).into_iter().chain(self.find_objects(ObjectKey::Referenced(id)));
        // A cancellation also fails the next check, which can report it.
        let dependencies =
            objects.flat_map(Object::list_dependencies).inspect(|_| count_infallible_steps(2));
        dependencies.filter(|dependency| dependency.referenced.get_object_id() == id).collect()
    }
}

impl Object {
    /// Returns the dependencies of this object and of its parts. Those of a schema are its members'.
    pub fn list_dependencies(&self) -> Vec<Dependency> {
        let (mut graph, item) = (GraphBuilder::default(), Item::Object(self.get_id()));
        match self {
            Object::Table(table) => {
                graph.add_columns(table);
                graph.add_indexes(table);
                graph.add_constraints(table);
                if let Some(materialization) = &table.materialization {
                    graph.add_definition(item, &materialization.query.bindings);
                }
                graph.add_partitioning(table);
            }
            Object::View(view) => graph.add_definition(item, &view.query.bindings),
            Object::Sequence(sequence) => {
                let owner = sequence.owner.map(|o| Item::Column(o.table_id, o.column_id));
                graph.add(item, owner, true);
            }
            Object::Function(function) => {
                let types = function
                    .parameters
                    .iter()
                    .map(|parameter| parameter.value_type)
                    .chain(function.get_result_type());
                graph.add(
                    item,
                    types.filter_map(ValueType::get_object_id).map(Item::Object),
                    false,
                );
                if let Some(aggregate) = &function.aggregate {
                    let ids =
                        aggregate.list_function_ids().chain(aggregate.state_type.get_object_id());
                    graph.add(item, ids.map(Item::Object), false);
                }
                let defaults = function.parameters.iter().flat_map(|input| &input.default);
                for bindings in
                    defaults.map(|default| &default.bindings).chain(&function.body.bindings)
                {
                    graph.add_definition(item, bindings);
                }
            }
            Object::Domain(domain) => {
                graph.add(
                    item,
                    ValueType::Scalar(domain.data_type).get_object_id().map(Item::Object),
                    false,
                );
                if let Some(default) = &domain.default {
                    graph.add_definition(item, &default.bindings);
                }
                for check in &domain.checks {
                    let check_item = Item::Check(domain.id, check.id);
                    graph.add(check_item, [item], true);
                    graph.add_definition(check_item, &check.condition.bindings);
                }
            }
            Object::Trigger(trigger) => {
                let columns =
                    trigger.column_ids.iter().map(|&id| Item::Column(trigger.table_id, id));
                graph.add(item, columns.chain([Item::Object(trigger.function_id)]), false);
                for bindings in trigger.condition.iter().flat_map(|body| &body.bindings) {
                    graph.add_definition(item, bindings);
                }
                graph.add(item, [Item::Object(trigger.table_id)], true);
            }
            Object::Schema(schema) => {
                schema.member_ids.iter().for_each(|&id| graph.add(Item::Object(id), [item], false));
            }
            Object::Composite(composite) => {
                let types = composite
                    .fields
                    .iter()
                    .map(|field| ValueType::from_descriptor(field.get_type()));
                graph.add(
                    item,
                    types.filter_map(ValueType::get_object_id).map(Item::Object),
                    false,
                );
            }
            Object::PublicationMember(member) => return member.list_dependencies(),
            Object::Publication(_) => {}
            Object::Policy(policy) => {
                for query in policy.filter.iter().chain(&policy.check) {
                    graph.add_definition(item, &query.bindings);
                }
                let table = Item::Object(policy.table_id);
                graph.dependencies.retain(|dependency| dependency.referenced != table);
                graph.add(item, [table], true);
            }
            Object::Role(_)
            | Object::Security(_)
            | Object::Enum(_)
            | Object::Extension(_)
            | Object::Settings(_) => {}
        }
        graph.dependencies
    }
}

#[derive(Default)]
struct GraphBuilder {
    dependencies: Vec<Dependency>,
}

impl GraphBuilder {
    fn add(&mut self, dependent: Item, items: impl IntoIterator<Item = Item>, is_automatic: bool) {
        let create_dependency = |referenced| Dependency { dependent, referenced, is_automatic };
        self.dependencies.extend(items.into_iter().map(create_dependency));
    }

    /// Makes `dependent` a part of `table` that is dropped with any of the columns `column_ids`.
    fn add_member(&mut self, dependent: Item, table: &Table, column_ids: &[ColumnId]) {
        let columns = column_ids.iter().map(|&id| Item::Column(table.id, id));
        self.add(dependent, columns.chain([Item::Object(table.id)]), true);
    }

    fn add_definition(&mut self, dependent: Item, bindings: &Bindings) {
        self.add(dependent, bindings.dependencies.iter().copied(), false);
    }

    fn add_columns(&mut self, table: &Table) {
        for column in &table.columns {
            let item = Item::Column(table.id, column.id);
            self.add_member(item, table, &[]);
            if let Type::Enum(id) = column.data_type.get_element_type().unwrap_or(column.data_type)
            {
                self.add(item, [Item::Object(id)], false);
            }
            let nominal_type =
                column.domain_id.map(|_| ValueType::from_descriptor(column.get_type()));
            self.add(
                item,
                nominal_type.and_then(ValueType::get_object_id).map(Item::Object),
                false,
            );
            let Some(expression) = column.get_expression() else { continue };
            if column.is_generated() {
                let operands = table.get_used_column_ids(expression).into_iter();
                self.add(item, operands.map(|id| Item::Column(table.id, id)), false);
                self.add_definition(item, &expression.bindings);
            } else {
                self.add_member(Item::Default(table.id, column.id), table, &[column.id]);
                self.add_definition(Item::Default(table.id, column.id), &expression.bindings);
            }
        }
    }

    fn add_indexes(&mut self, table: &Table) {
        for index in &table.indexes {
            let item = Item::Index(table.id, index.id);
            self.add_member(item, table, &table.list_named_column_ids(index));
            index
                .get_expressions()
                .for_each(|expression| self.add_definition(item, &expression.bindings));
        }
    }

    fn add_partitioning(&mut self, table: &Table) {
        let item = Item::Object(table.id);
        if let Some(parent) = &table.partitioning.parent {
            self.add(item, [Item::Object(parent.table_id)], true);
            for (&inherited, &source) in &parent.inherited_items {
                self.add(inherited, [source], true);
            }
        }
        if let Some(key) = &table.partitioning.key {
            for expression in key.to_index().get_expressions() {
                let used_items = expression.bindings.dependencies.iter().copied();
                self.add(item, used_items.filter(|used| used.get_object_id() != table.id), false);
            }
        }
    }

    fn add_constraints(&mut self, table: &Table) {
        for check in &table.checks {
            let item = Item::Check(table.id, check.id);
            self.add_member(item, table, &table.get_used_column_ids(&check.condition));
            self.add_definition(item, &check.condition.bindings);
        }
        for key in &table.foreign_keys {
            let item = Item::ForeignKey(table.id, key.id);
            self.add_member(item, table, &key.column_ids);
            self.add(item, [Item::Index(key.referenced_table_id, key.referenced_index_id)], false);
        }
    }
}
