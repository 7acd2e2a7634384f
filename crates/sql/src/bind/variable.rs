//! The variables of a function, as a scope around each of its statements. Their values are the
//! statement's parameters.

use std::collections::HashSet;
use std::rc::Rc;

use celldb_sql_parser::ast;
use celldb_sql_parser::ast::procedural::NamePriority;
use celldb_sql_types::{SqlResult, sql_error};

use super::from::create_range;
use super::scope::{NamedColumn, Namespace, Range, RangeKind, Scope, find_column};
use super::{Binder, Clause};
use crate::ResultColumn;
use crate::catalog::{Catalog, Oid, TypeDescriptor, get_row_type_oid};
use crate::tree::{Expr, ExprKind, Statement};

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Variable {
    pub name: String,
    /// The name of the function or the label of the block, by which `name` can be qualified.
    pub qualifier: Option<Rc<str>>,
    pub shape: Shape,
    /// The index of the variable's first parameter.
    pub first_index: usize,
    pub is_constant: bool,
    pub is_not_null: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Shape {
    Scalar(TypeDescriptor),
    /// One parameter says whether the row is null, and the fields follow it. A `record` has no
    /// `relation_id`, and takes the columns of each row that is assigned to it.
    Row {
        columns: Rc<[ResultColumn]>,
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
                        self.find_or_add_range(&mut namespace, qualifier, RangeKind::Derived)
                            .columns
                            .push(column.clone());
                    }
                    namespace.columns.extend(is_visible.then_some(column));
                }
                Shape::Row { ref columns, relation_id } if is_visible => {
                    let fields = (first_index + 1..)
                        .zip(columns.iter())
                        .map(|(index, field)| create_column(&field.name, index, field.get_type()));
                    let range = self.find_or_add_range(
                        &mut namespace,
                        name,
                        RangeKind::Variable(*first_index),
                    );
                    range.columns = fields.collect();
                    range.relation_id = relation_id;
                    range.row_type_oid = relation_id.map(get_row_type_oid);
                }
                Shape::Row { .. } => {}
            }
        }
        self.enter_scope(Clause::Values, |binder| {
            let scope = binder.get_scope_mut();
            (scope.namespaces, scope.variable_priority) = (vec![namespace], Some(priority));
            binder.bind_statement(statement)
        })
    }

    fn find_or_add_range<'n>(
        &mut self,
        namespace: &'n mut Namespace,
        name: &str,
        kind: RangeKind,
    ) -> &'n mut Range {
        let index = namespace
            .ranges
            .iter()
            .take_while(|range| range.name != name || range.kind != kind)
            .count();
        if index == namespace.ranges.len() {
            namespace.ranges.push(create_range(name, self.allocate_source_id(), kind, &[]));
        }
        &mut namespace.ranges[index]
    }

    /// Returns what `name` refers to, given that `column` is its innermost meaning.
    pub(super) fn resolve_variable_conflict<'s>(
        &'s self,
        name: &str,
        column: &'s NamedColumn,
    ) -> SqlResult<&'s NamedColumn> {
        let Some(scope @ Scope { variable_priority: Some(priority), .. }) = self.scopes.first()
        else {
            return Ok(column);
        };
        match (find_column(scope.get_columns(), name)?, priority) {
            (Some(variable), NamePriority::Variable) => Ok(variable),
            (Some(variable), NamePriority::Ambiguous) if !std::ptr::eq(variable, column) => {
                let error =
                    sql_error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous");
                Err(error
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            _ => Ok(column),
        }
    }
}
