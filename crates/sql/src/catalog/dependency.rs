//! The dependency graph of a catalog, which decides what a `DROP` removes or refuses.

use celldb_sql_types::Type;

use super::{Catalog, ColumnId, Object, Oid, Reference, Relation, StoredExpr, Table, ValueType};
use crate::schema_support::find_used_objects;

/// Anything that can be dropped. All but `Object` belong to the table in their first field.
///
/// Items are dropped in the order of the variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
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
pub(crate) struct Dependency {
    pub dependent: Item,
    pub referenced: Item,
    /// `dependent` is dropped with `referenced` even without `CASCADE`.
    pub is_automatic: bool,
}

impl Catalog {
    pub(crate) fn get_dependencies(&self) -> Vec<Dependency> {
        let has_functions =
            self.get_functions().next().is_some() || self.get_extensions().next().is_some();
        let mut graph = GraphBuilder { catalog: self, has_functions, dependencies: Vec::new() };
        for object in self.get_objects() {
            let item = Item::Object(object.get_id());
            match object {
                Object::Table(table) => {
                    graph.add_columns(table);
                    graph.add_indexes(table);
                    graph.add_constraints(table);
                }
                Object::View(view) => {
                    let objects = view.object_ids.iter().map(|&id| Item::Object(id));
                    let columns = view.table_columns.iter().map(|&(t, c)| Item::Column(t, c));
                    graph.add(item, objects.chain(columns), false);
                }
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
                    for default in
                        function.parameters.iter().flat_map(|parameter| &parameter.default)
                    {
                        graph.add_expression(item, &Table::default(), default);
                    }
                }
                Object::Domain(domain) => {
                    graph.add(
                        item,
                        ValueType::Scalar(domain.data_type).get_object_id().map(Item::Object),
                        false,
                    );
                    for expression in
                        domain.checks.iter().map(|check| &check.condition).chain(&domain.default)
                    {
                        graph.add_expression(item, &domain.create_scope(), expression);
                    }
                }
                Object::Trigger(trigger) => {
                    let object_ids =
                        trigger.condition_object_ids.iter().chain([&trigger.function_id]);
                    let column_ids = trigger.column_ids.iter().chain(&trigger.condition_column_ids);
                    graph.add(item, object_ids.map(|&id| Item::Object(id)), false);
                    graph.add(
                        item,
                        column_ids.map(|&id| Item::Column(trigger.table_id, id)),
                        false,
                    );
                    graph.add(item, [Item::Object(trigger.table_id)], true);
                }
                Object::Enum(_) | Object::Extension(_) => {}
            }
        }
        graph.dependencies
    }
}

struct GraphBuilder<'a> {
    catalog: &'a Catalog,
    has_functions: bool,
    dependencies: Vec<Dependency>,
}

impl GraphBuilder<'_> {
    fn add(&mut self, dependent: Item, items: impl IntoIterator<Item = Item>, is_automatic: bool) {
        let create_dependency = |referenced| Dependency { dependent, referenced, is_automatic };
        self.dependencies.extend(items.into_iter().map(create_dependency));
    }

    /// Makes `dependent` a part of `table` that is dropped with any of the columns `column_ids`.
    fn add_member(&mut self, dependent: Item, table: &Table, column_ids: &[ColumnId]) {
        let columns = column_ids.iter().map(|&id| Item::Column(table.id, id));
        self.add(dependent, columns.chain([Item::Object(table.id)]), true);
    }

    /// Adds the relations, enums, functions and extensions that `expression` uses.
    fn add_expression(&mut self, dependent: Item, table: &Table, expression: &StoredExpr) {
        let catalog = self.catalog;
        let items = expression.references.iter().filter_map(|reference| match reference {
            Reference::Column(_) => None,
            Reference::Type(name) => Some(Item::Object(catalog.find_enum_by_name(name)?.id)),
            Reference::Relation(name) => catalog.find_relation(name).map(Item::from),
        });
        self.add(dependent, items, false);
        if self.has_functions {
            self.add(
                dependent,
                find_used_objects(&expression.expr, table, catalog).into_iter().map(Item::Object),
                false,
            );
        }
    }

    fn add_columns(&mut self, table: &Table) {
        for column in &table.columns {
            let item = Item::Column(table.id, column.id);
            self.add_member(item, table, &[]);
            if let Type::Enum(id) = column.data_type.get_element_type().unwrap_or(column.data_type)
            {
                self.add(item, [Item::Object(id)], false);
            }
            self.add(item, column.domain_id.map(Item::Object), false);
            let Some(expression) = column.get_expression() else { continue };
            if column.is_generated() {
                let operands = table.get_used_column_ids(expression).into_iter();
                self.add(item, operands.map(|id| Item::Column(table.id, id)), false);
                self.add_expression(item, table, expression);
            } else {
                self.add_member(Item::Default(table.id, column.id), table, &[column.id]);
                self.add_expression(Item::Default(table.id, column.id), table, expression);
            }
        }
    }

    fn add_indexes(&mut self, table: &Table) {
        for index in &table.indexes {
            let item = Item::Index(table.id, index.id);
            self.add_member(item, table, &table.get_index_column_ids(index));
            index
                .get_expressions()
                .for_each(|expression| self.add_expression(item, table, expression));
        }
    }

    fn add_constraints(&mut self, table: &Table) {
        for check in &table.checks {
            let item = Item::Check(table.id, check.id);
            self.add_member(item, table, &table.get_used_column_ids(&check.condition));
            self.add_expression(item, table, &check.condition);
        }
        for key in &table.foreign_keys {
            let item = Item::ForeignKey(table.id, key.id);
            self.add_member(item, table, &key.column_ids);
            self.add(item, [Item::Index(key.referenced_table_id, key.referenced_index_id)], false);
        }
    }
}
