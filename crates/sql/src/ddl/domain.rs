//! `CREATE DOMAIN`.

use celldb_sql_parser::ast::{
    self, ColumnDefinition, ConstraintDefinition, ConstraintKind, QualifiedName,
};
use celldb_sql_types::{SqlResult, sql_error};

use super::SchemaEditor;
use super::column::check_column_type;
use super::naming::check_creation_schema;
use crate::catalog::{Check, Domain, Object, Table};

impl SchemaEditor<'_> {
    pub(super) fn create_domain(
        &mut self,
        name: &QualifiedName,
        column: &ColumnDefinition,
        constraints: &[ConstraintDefinition],
    ) -> SqlResult<()> {
        check_creation_schema(name)?;
        self.check_user_type_name(&name.name)?;
        self.check_type_search(&column.type_name)?;
        let (data_type, type_modifier) = self.catalog.resolve_type(&column.type_name)?;
        check_column_type(&name.name, data_type)?;
        let mut domain = Domain {
            id: self.catalog.allocate_id()?,
            name: name.name.clone(),
            data_type,
            type_modifier,
            is_not_null: column.is_nullable == Some(false),
            default: None,
            checks: Vec::new(),
            comment: None,
        };
        let scope = domain.create_scope();
        let create_error =
            || sql_error!(SYNTAX_ERROR, "a domain can have only a default, NOT NULL and checks");
        domain.default = match &column.default {
            Some(ast::ColumnDefault::Expression(value)) => {
                Some(self.store_column_value(value, &Table::default(), &scope.columns[0])?)
            }
            Some(_) => return Err(create_error()),
            None => None,
        };
        for constraint in constraints {
            let ConstraintKind::Check(condition) = &constraint.kind else {
                return Err(create_error());
            };
            let name = choose_check_name(&domain, constraint.name.as_deref())?;
            let condition = self.store_condition(condition, &scope)?;
            domain.checks.push(Check {
                id: self.catalog.allocate_id()?,
                name,
                condition,
                is_validated: true,
                comment: None,
            });
        }
        domain.checks.sort_by(|left, right| left.name.cmp(&right.name));
        self.catalog.put_object(Object::Domain(domain));
        Ok(())
    }
}

fn choose_check_name(domain: &Domain, name: Option<&str>) -> SqlResult<String> {
    let suffixes = [String::new()]
        .into_iter()
        .chain((1..=domain.checks.len()).map(|number| number.to_string()));
    let mut candidates = suffixes
        .map(|suffix| name.map_or_else(|| format!("{}_check{suffix}", domain.name), str::to_owned));
    let unused_name =
        candidates.find(|candidate| domain.checks.iter().all(|check| check.name != *candidate));
    unused_name.ok_or_else(|| {
        sql_error!(
            DUPLICATE_OBJECT,
            "domain \"{}\" already has a constraint with this name",
            domain.name
        )
    })
}
