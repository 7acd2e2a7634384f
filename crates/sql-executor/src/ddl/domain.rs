//! `CREATE DOMAIN` and `ALTER DOMAIN ... ADD`.

use celldb_sql_catalog::{Check, Domain, Object, Table};
use celldb_sql_parser::ast::{
    self, CodeObject, ColumnDefinition, ConstraintDefinition, ConstraintKind, QualifiedName,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;
use super::column::check_column_type;

impl SchemaEditor<'_> {
    pub(super) fn create_domain(
        &mut self,
        name: &QualifiedName,
        column: &ColumnDefinition,
        constraints: &[ConstraintDefinition],
    ) -> SqlResult<()> {
        let name = &self.qualify_new_name(name)?;
        self.check_user_type_name(name)?;
        let (data_type, type_modifier) = self.catalog.resolve_type(&column.type_name)?;
        check_column_type(&name.name, data_type)?;
        let mut domain = Domain {
            id: self.edit_catalog().allocate_member_id(name)?,
            name: name.name.clone(),
            data_type,
            type_modifier,
            is_not_null: column.is_nullable == Some(false),
            default: None,
            checks: Vec::new(),
            comment: None,
        };
        let scope = domain.create_scope();

        domain.default = match &column.default {
            Some(ast::ColumnDefault::Expression(value)) => {
                Some(self.store_column_value(value, &Table::default(), &scope.columns[0])?)
            }
            Some(_) => return Err(create_constraint_error()),
            None => None,
        };
        for constraint in constraints {
            self.add_domain_check(&mut domain, constraint)?;
        }
        self.edit_catalog().put_object(Object::Domain(domain));
        Ok(())
    }

    pub(super) fn alter_domain(
        &mut self,
        name: &QualifiedName,
        constraint: &ConstraintDefinition,
    ) -> SqlResult<()> {
        let id = self.resolve_code_object(&CodeObject::Domain(name.clone()))?;
        let Some(mut domain) = self.catalog.get_object(id).and_then(Object::as_domain).cloned()
        else {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a domain"));
        };
        let check = self.add_domain_check(&mut domain, constraint)?;
        if check.is_validated {
            // The open writers have not checked their values.
            self.store.lock_database()?;
            self.validate_domain_check(&domain, &check)?;
        }
        self.edit_catalog().put_object(Object::Domain(domain));
        Ok(())
    }

    fn add_domain_check(
        &mut self,
        domain: &mut Domain,
        constraint: &ConstraintDefinition,
    ) -> SqlResult<Check> {
        let ConstraintKind::Check(condition) = &constraint.kind else {
            return Err(create_constraint_error());
        };
        let check = Check {
            name: choose_check_name(domain, constraint.name.as_deref())?,
            condition: self.store_condition(condition, &domain.create_scope())?,
            id: self.edit_catalog().allocate_id()?,
            is_validated: !constraint.is_not_valid,
            comment: None,
        };
        domain.checks.push(check.clone());
        domain.checks.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(check)
    }
}

fn create_constraint_error() -> SqlError {
    sql_error!(SYNTAX_ERROR, "a domain can have only a default, NOT NULL and checks")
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
