//! The `USAGE` that DDL needs on types, and on the schemas of the types and functions that it names.

use celldb_sql_binder::system_catalog::parse_object_name;
use celldb_sql_catalog::{Column, Object, Oid, TypeDescriptor, ValueType};
use celldb_sql_parser::ast::{
    AlterAction, CodeObject, ColumnChange, ColumnDefault, ColumnDefinition, CommentTarget,
    ConstraintDefinition, ConstraintKind, Definition, Expr, ExprKind, Literal, ObjectClass,
    Privileges, QualifiedName, TableElement,
};
use celldb_sql_types::{SqlResult, SqlState, Type};

use super::SchemaEditor;

impl SchemaEditor<'_> {
    /// The binder checks the names in queries.
    pub(super) fn check_qualifiers(&self, definition: &Definition) -> SqlResult<()> {
        list_type_and_function_names(definition)
            .into_iter()
            .try_for_each(|name| self.catalog.check_qualifier(name))?;
        let mut result = Ok(());
        for expr in list_expressions(definition) {
            expr.clone().visit_mut(&mut |node| {
                if result.is_ok() {
                    result = self.check_node_qualifiers(node);
                }
            });
        }
        result
    }

    fn check_node_qualifiers(&self, node: &Expr) -> SqlResult<()> {
        let (operand, data_type) = match &node.kind {
            ExprKind::Cast { operand, type_name } => {
                self.catalog.check_qualifier(&type_name.name)?;
                (Some(&**operand), Type::from_name(&type_name.name.name))
            }
            ExprKind::Function(call) => {
                self.catalog.check_qualifier(&call.name)?;
                let has_sequence = ["currval", "nextval", "setval"].contains(&&*call.name.name);
                (call.arguments.first(), has_sequence.then_some(Type::Regclass))
            }
            _ => return Ok(()),
        };
        // The binder reports a name that is invalid.
        if let Some(Expr { kind: ExprKind::Literal(Literal::String(text)), .. }) = operand
            && let Some(data_type) = data_type.filter(|data_type| data_type.is_object_id())
            && let Err(error) = parse_object_name(text, data_type, &self.catalog)
            && error.state == SqlState::INSUFFICIENT_PRIVILEGE
        {
            return Err(error);
        }
        Ok(())
    }

    /// Fails unless the current role has `USAGE` on each type of a column, a parameter or a result
    /// that `new` has and `old` has not.
    pub(super) fn check_type_usage(
        &self,
        old: Option<&Object>,
        new: Option<&Object>,
    ) -> SqlResult<()> {
        let [old_uses, new_uses] =
            [old, new].map(|object| object.map(list_type_uses).unwrap_or_default());
        (new_uses.iter().filter(|type_use| old_uses.binary_search(type_use).is_err()))
            .filter(|(_, id)| self.catalog.find_object_class(*id) == Some(ObjectClass::Type))
            .try_for_each(|&(_, id)| self.catalog.check_privilege(id, Privileges::USAGE))
    }
}

/// Returns the user's types in `object`, each after the id of its column or another position, sorted.
fn list_type_uses(object: &Object) -> Vec<(usize, Oid)> {
    let describe_column =
        |column: &Column| (column.id as usize, ValueType::from_descriptor(column.get_type()));
    let types: Vec<_> = match object {
        Object::Table(table) => table.columns.iter().map(describe_column).collect(),
        Object::Composite(composite) => composite.fields.iter().map(describe_column).collect(),
        Object::View(view) => (view.columns.iter())
            .map(|column| TypeDescriptor {
                nominal_oid: column.domain_id,
                ..column.data_type.into()
            })
            .map(ValueType::from_descriptor)
            .enumerate()
            .collect(),
        Object::Domain(domain) => vec![(0, ValueType::Scalar(domain.data_type))],
        Object::Function(function) => (function.parameters.iter())
            .map(|parameter| parameter.value_type)
            .chain(function.get_result_type())
            .chain(function.aggregate.as_ref().map(|aggregate| aggregate.state_type))
            .enumerate()
            .collect(),
        _ => Vec::new(),
    };
    let find_id = |(index, value_type): (_, ValueType)| Some((index, value_type.get_object_id()?));
    let mut uses = Vec::from_iter(types.into_iter().filter_map(find_id));
    uses.sort_unstable();
    uses
}

fn list_type_and_function_names(definition: &Definition) -> Vec<&QualifiedName> {
    match definition {
        Definition::CreateTable(table) => (table.elements.iter())
            .filter_map(|element| match element {
                TableElement::Column(column) => Some(&column.type_name.name),
                TableElement::Like { .. } => None,
            })
            .collect(),
        Definition::CreateComposite { fields, .. } => {
            fields.iter().map(|(_, type_name)| &type_name.name).collect()
        }
        Definition::CreateDomain { column, .. } => vec![&column.type_name.name],
        Definition::CreateFunction(function) => (function.parameters.iter())
            .map(|parameter| &parameter.type_name.name)
            .chain(function.result.iter().map(|result| &result.name))
            .collect(),
        Definition::CreateAggregate(aggregate) => (aggregate.parameters.iter())
            .map(|parameter| &parameter.type_name.name)
            .chain([&aggregate.state_type.name, &aggregate.transition_function])
            .chain(&aggregate.final_function)
            .collect(),
        Definition::CreateTrigger(trigger) => vec![&trigger.function],
        Definition::Alter { actions, .. } => (actions.iter())
            .filter_map(|action| match action {
                AlterAction::AddColumn { column, .. } => Some(&column.type_name.name),
                AlterAction::AddField { type_name, .. }
                | AlterAction::AlterColumn {
                    change: ColumnChange::SetType { type_name, .. },
                    ..
                } => Some(&type_name.name),
                _ => None,
            })
            .collect(),
        Definition::DropCode { objects, .. } => objects.iter().flat_map(list_code_names).collect(),
        Definition::SetCodeOwner(object, _)
        | Definition::AlterFunction { function: object, .. }
        | Definition::Comment { target: CommentTarget::Code(object), .. } => {
            list_code_names(object)
        }
        _ => Vec::new(),
    }
}

fn list_code_names(object: &CodeObject) -> Vec<&QualifiedName> {
    match object {
        CodeObject::Function { name, input_types, .. } => {
            input_types.iter().flatten().map(|type_name| &type_name.name).chain([name]).collect()
        }
        CodeObject::Trigger { table: name, .. } | CodeObject::Domain(name) => vec![name],
        _ => Vec::new(),
    }
}

/// Returns the defaults, checks, keys and conversions in `definition`.
fn list_expressions(definition: &Definition) -> Vec<&Expr> {
    match definition {
        Definition::CreateTable(table) => {
            let columns = table.elements.iter().filter_map(|element| match element {
                TableElement::Column(column) => Some(column),
                TableElement::Like { .. } => None,
            });
            list_member_expressions(columns, &table.constraints)
        }
        Definition::CreateDomain { column, constraints, .. } => {
            list_member_expressions([column], constraints)
        }
        Definition::AddDomainCheck { constraint, .. } => list_member_expressions([], [constraint]),
        Definition::CreateIndex(index) => {
            index.keys.iter().map(|key| &key.value).chain(&index.predicate).collect()
        }
        Definition::CreateFunction(function) => {
            function.parameters.iter().flat_map(|parameter| &parameter.default).collect()
        }
        Definition::Alter { actions, .. } => (actions.iter())
            .flat_map(|action| match action {
                AlterAction::AddColumn { column, constraints, .. } => {
                    list_member_expressions([column], constraints)
                }
                AlterAction::AddConstraint(constraint) => list_member_expressions([], [constraint]),
                AlterAction::AlterColumn {
                    change:
                        ColumnChange::SetDefault(expr) | ColumnChange::SetType { using: expr, .. },
                    ..
                } => Vec::from_iter(expr),
                _ => Vec::new(),
            })
            .collect(),
        _ => Vec::new(),
    }
}

fn list_member_expressions<'a>(
    columns: impl IntoIterator<Item = &'a ColumnDefinition>,
    constraints: impl IntoIterator<Item = &'a ConstraintDefinition>,
) -> Vec<&'a Expr> {
    let defaults = columns.into_iter().filter_map(|column| match column.default.as_ref()? {
        ColumnDefault::Expression(expr) | ColumnDefault::Generated(expr) => Some(expr),
        ColumnDefault::Identity(_) => None,
    });
    let conditions = constraints.into_iter().flat_map(|constraint| match &constraint.kind {
        ConstraintKind::Check(expr) => vec![expr],
        ConstraintKind::Exclusion(exclusion) => (exclusion.elements.iter())
            .map(|(key, _)| &key.value)
            .chain(&exclusion.predicate)
            .collect(),
        _ => Vec::new(),
    });
    defaults.chain(conditions).collect()
}
