//! The variables of a function, as a scope around each of its statements. Their values are the
//! statement's parameters.

use std::collections::HashSet;
use std::rc::Rc;

use celldb_sql_parser::ast::procedural::NamePriority;
use celldb_sql_parser::ast::{self, ExprKind as Syntax, QualifiedName};
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type, sql_error};

use super::from::create_range;
use super::scope::{NamedColumn, Namespace, Range, RangeKind, Scope, find_column};
use super::{Binder, Clause};
use crate::ResultColumn;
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
    Scalar {
        data_type: Type,
        type_modifier: i32,
    },
    /// One parameter says whether the row is null, and the fields follow it. A `record` takes the
    /// columns of each row that is assigned to it.
    Row {
        columns: Rc<[ResultColumn]>,
        is_record: bool,
    },
}

impl Shape {
    pub fn from_type(data_type: Type) -> Self {
        Self::Scalar { data_type, type_modifier: NO_TYPMOD }
    }

    pub fn get_parameter_count(&self) -> usize {
        match self {
            Self::Scalar { .. } => 1,
            Self::Row { columns, .. } => 1 + columns.len(),
        }
    }
}

fn create_column(name: &str, index: usize, data_type: Type, type_modifier: i32) -> NamedColumn {
    NamedColumn {
        name: name.to_owned(),
        expr: Expr { kind: ExprKind::Parameter(index), data_type, type_modifier },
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
                Shape::Scalar { data_type, type_modifier } => {
                    let column = create_column(name, *first_index, data_type, type_modifier);
                    if let Some(qualifier) = qualifier {
                        self.find_or_add_range(&mut namespace, qualifier, RangeKind::Derived)
                            .columns
                            .push(column.clone());
                    }
                    namespace.columns.extend(is_visible.then_some(column));
                }
                Shape::Row { ref columns, .. } if is_visible => {
                    let fields = (first_index + 1..).zip(columns.iter()).map(|(index, field)| {
                        create_column(&field.name, index, field.data_type, field.type_modifier)
                    });
                    self.find_or_add_range(
                        &mut namespace,
                        name,
                        RangeKind::Variable(*first_index),
                    )
                    .columns = fields.collect();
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

    /// Returns references to the fields of `expr` if that names a row variable or a `FROM` item.
    pub(super) fn expand_row_reference(
        &self,
        expr: &ast::Expr,
    ) -> SqlResult<Option<Vec<ast::Expr>>> {
        let table = match &expr.kind {
            Syntax::WholeRow(table) => table.clone(),
            Syntax::Column { table: None, name } if self.find_visible_column(name)?.is_none() => {
                QualifiedName::new(name)
            }
            _ => return Ok(None),
        };
        let create_field = |column: &NamedColumn| ast::Expr {
            kind: Syntax::Column { table: Some(table.clone()), name: column.name.clone() },
            position: expr.position,
        };
        let range = self.find_range(&table).filter(|range| range.kind != RangeKind::ScalarFunction);
        Ok(range.map(|range| range.columns.iter().map(create_field).collect()))
    }
}
