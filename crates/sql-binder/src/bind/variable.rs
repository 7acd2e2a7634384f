//! The variables of a function, as a scope around each of its statements. Their values are the
//! statement's parameters.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;

use celldb_sql_catalog::ResultColumn;
use celldb_sql_catalog::{Catalog, Oid, TypeDescriptor, get_row_type_oid};
use celldb_sql_parser::ast::procedural::NamePriority;
use celldb_sql_parser::ast::{self, QualifiedName};
use celldb_sql_types::{SqlResult, Type, sql_error};

use super::from::create_range;
use super::scope::{NamedColumn, Namespace, Qualifier, Range, RangeKind, Scope, find_column};
use super::{Binder, Clause};
use crate::tree::{Expr, ExprKind, Statement};

#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    pub name: String,
    /// The name of the function or the label of the block, by which `name` can be qualified.
    pub qualifier: Option<Arc<str>>,
    pub shape: Shape,
    /// The index of the variable's first parameter.
    pub first_index: usize,
    pub is_constant: bool,
    pub is_not_null: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Shape {
    Scalar(TypeDescriptor),
    /// One parameter says whether the row is null, and the fields follow it. A `record` has no
    /// `relation_id`, and takes the columns of each row that is assigned to it.
    Row {
        columns: Arc<[ResultColumn]>,
        relation_id: Option<Oid>,
    },
}

impl Shape {
    pub fn from_relation(id: Oid, catalog: &Catalog) -> Self {
        Self::Row { columns: catalog.get_row_columns(id).into(), relation_id: Some(id) }
    }

    pub fn get_parameter_count(&self) -> usize {
        match self {
            Self::Scalar(_) => 1,
            Self::Row { columns, .. } => 1 + columns.len(),
        }
    }
}

/// What a column reference stands for.
#[derive(Clone, Copy)]
pub(super) enum Referent<'s> {
    Column(&'s NamedColumn),
    Row(&'s Range),
}

/// Blocks may have equal labels, but each has its own allocation.
fn is_in_block(range: &Range, label: &Arc<str>) -> bool {
    matches!(&range.qualifier, Some(Qualifier::Label(own)) if Arc::ptr_eq(own, label))
}

fn are_in_one_block(left: &Range, right: &Range) -> bool {
    matches!(&right.qualifier, Some(Qualifier::Label(label)) if is_in_block(left, label))
}

fn create_column(name: &str, index: usize, descriptor: TypeDescriptor) -> NamedColumn {
    NamedColumn {
        name: name.to_owned(),
        expr: Expr::from_descriptor(ExprKind::Parameter(index), descriptor),
        origin: None,
    }
}

impl Binder<'_> {
    /// Binds `statement`, which sees `variables`. A later variable hides an earlier one.
    pub fn bind_with_variables(
        &mut self,
        statement: &ast::Statement,
        variables: &[Variable],
        priority: NamePriority,
    ) -> SqlResult<Statement> {
        self.count_nodes(
            variables.iter().map(|variable| variable.shape.get_parameter_count()).sum(),
        )?;
        let mut namespace = Namespace::default();
        let mut visible_names = HashSet::new();
        for Variable { name, qualifier, shape, first_index, .. } in variables.iter().rev() {
            let is_visible = visible_names.insert(name);
            match *shape {
                Shape::Scalar(descriptor) => {
                    self.parameters.set_nominal_oid(*first_index, descriptor.nominal_oid);
                    let column = create_column(name, *first_index, descriptor);
                    if let Some(qualifier) = qualifier {
                        self.find_or_add_label(&mut namespace, qualifier)
                            .columns
                            .push(column.clone());
                    }
                    namespace.columns.extend(is_visible.then_some(column));
                }
                Shape::Row { ref columns, relation_id } => {
                    self.row_array_parameters.extend(
                        (first_index + 1..)
                            .zip(columns.iter())
                            .filter_map(|(index, field)| Some((index, field.element_relation_id?))),
                    );
                    let fields = (first_index + 1..)
                        .zip(columns.iter())
                        .map(|(index, field)| create_column(&field.name, index, field.get_type()));
                    let mut range = create_range(
                        name,
                        self.allocate_source_id(),
                        RangeKind::Variable(*first_index),
                        &[],
                    );
                    range.columns = fields.collect();
                    range.relation_id = relation_id;
                    range.qualifier = qualifier.clone().map(Qualifier::Label);
                    range.row_type_oid = relation_id.map(get_row_type_oid);
                    namespace.ranges.push(range);
                }
            }
        }
        if priority != NamePriority::SqlFunction {
            // The row variables of the parameters are declared first, in the same order.
            let numbered = variables.iter().filter(|variable| {
                variable.name.is_empty()
                    && matches!(
                        variable.shape,
                        Shape::Scalar(TypeDescriptor {
                            data_type: Type::Record,
                            nominal_oid: Some(_),
                            ..
                        })
                    )
            });
            let rows = namespace.ranges.iter().rev().filter(|range| range.kind != RangeKind::Label);
            self.row_parameters = numbered
                .zip(rows)
                .map(|(variable, row)| (variable.first_index, row.source))
                .collect();
        }
        self.enter_scope(Clause::Values, |binder| {
            let scope = binder.get_scope_mut();
            (scope.namespaces, scope.variable_priority) = (vec![namespace], Some(priority));
            binder.bind_statement(statement)
        })
    }

    fn find_or_add_label<'n>(
        &mut self,
        namespace: &'n mut Namespace,
        label: &Arc<str>,
    ) -> &'n mut Range {
        let mut ranges = namespace.ranges.iter();
        let index = ranges
            .position(|range| range.kind == RangeKind::Label && is_in_block(range, label))
            .unwrap_or_else(|| {
                let range = create_range(label, self.allocate_source_id(), RangeKind::Label, &[]);
                namespace
                    .ranges
                    .push(Range { qualifier: Some(Qualifier::Label(Arc::clone(label))), ..range });
                namespace.ranges.len() - 1
            });
        &mut namespace.ranges[index]
    }

    /// Binds `$number`.
    pub(super) fn bind_parameter(&mut self, number: u16) -> SqlResult<Expr> {
        let source = self.row_parameters.iter().find(|(index, _)| index + 1 == usize::from(number));
        match source.and_then(|(_, source)| {
            self.list_variable_ranges().find(|range| range.source == *source)
        }) {
            Some(row) => self.create_whole_row(row.clone()),
            None => {
                let parameter = self.parameters.bind_reference(number)?;
                match self.parameters.use_row_type(&parameter) {
                    Some(target) => self.parse_row_parameter(parameter, target),
                    None => self.apply_domain_modifier(parameter),
                }
            }
        }
    }

    /// Returns `None` outside a function.
    pub(super) fn get_variable_priority(&self) -> Option<NamePriority> {
        self.scopes.first()?.variable_priority
    }

    fn find_variable_scope(&self) -> Option<&Scope> {
        self.scopes.first().filter(|scope| scope.variable_priority.is_some())
    }

    /// Returns the row variables and the labels, innermost first.
    fn list_variable_ranges(&self) -> impl Iterator<Item = &Range> {
        self.find_variable_scope().into_iter().flat_map(Scope::get_ranges)
    }

    /// Finds `row` or `label.row`.
    pub(super) fn find_row_variable(&self, name: &QualifiedName) -> Option<&Range> {
        let label = name.schema.as_deref().map(|label| Qualifier::Label(label.into()));
        let list_rows =
            || self.list_variable_ranges().filter(|range| range.kind != RangeKind::Label);
        let Some(label) = label else { return list_rows().find(|row| row.name == name.name) };
        let (index, found) = list_rows()
            .enumerate()
            .find(|(_, row)| row.name == name.name && row.qualifier.as_ref() == Some(&label))?;
        // A row variable hides the label of its own block and of those around it.
        let is_hidden = self.get_variable_priority() != Some(NamePriority::SqlFunction)
            && list_rows().enumerate().any(|(other_index, other)| {
                Some(&other.name) == name.schema.as_ref()
                    && (other_index < index || are_in_one_block(other, found))
            });
        (!is_hidden).then_some(found)
    }

    pub(super) fn find_variable(&self, name: &str) -> Option<Referent<'_>> {
        let scalar = self.find_variable_scope()?.get_columns().find(|column| column.name == name);
        scalar
            .map(Referent::Column)
            .or_else(|| self.find_row_variable(&QualifiedName::new(name)).map(Referent::Row))
    }

    /// Finds `row.field`, `label.row.field` or `label.variable`. Fails if the row lacks the field.
    pub(super) fn find_qualified_variable<'s>(
        &'s self,
        prefix: &QualifiedName,
        name: &str,
    ) -> SqlResult<Option<Referent<'s>>> {
        let label = Qualifier::Label(prefix.name.as_str().into());
        let find_in_label = |range: &'s Range| match range {
            _ if prefix.schema.is_some() => None,
            Range { kind: RangeKind::Label, name: label_name, columns, .. }
                if *label_name == prefix.name =>
            {
                columns.iter().find(|column| column.name == name).map(Referent::Column)
            }
            _ => (range.kind != RangeKind::Label
                && range.name == name
                && range.qualifier.as_ref() == Some(&label))
            .then_some(Referent::Row(range)),
        };
        let Some(row) = self.find_row_variable(prefix) else {
            return Ok(self.list_variable_ranges().find_map(find_in_label));
        };
        let field = find_column(row.columns.iter(), name)?.map(Referent::Column);
        if self.get_variable_priority() == Some(NamePriority::SqlFunction) {
            return Ok(self.list_variable_ranges().find_map(find_in_label).or(field));
        }
        // Only the label of an inner block hides the row.
        let inner_ranges =
            self.list_variable_ranges().take_while(|range| range.source != row.source);
        let in_label =
            inner_ranges.filter(|range| !are_in_one_block(range, row)).find_map(find_in_label);
        let referent = in_label.or(field).ok_or_else(|| {
            sql_error!(UNDEFINED_COLUMN, "record \"{}\" has no field \"{name}\"", row.name)
        })?;
        Ok(Some(referent))
    }

    /// Chooses between the meanings that `name` has in the statement and among the variables.
    pub(super) fn resolve_conflict<T>(
        &self,
        name: impl Display,
        in_query: Option<T>,
        variable: Option<T>,
    ) -> SqlResult<Option<T>> {
        match self.get_variable_priority() {
            Some(NamePriority::Variable) => Ok(variable.or(in_query)),
            Some(NamePriority::Ambiguous) if in_query.is_some() && variable.is_some() => {
                let error =
                    sql_error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous");
                Err(error
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            _ => Ok(in_query.or(variable)),
        }
    }
}
