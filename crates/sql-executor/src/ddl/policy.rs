//! `CREATE POLICY`, `ALTER POLICY` and `DROP POLICY`.

use celldb_sql_binder::schema_support::record_query;
use celldb_sql_catalog::{Object, PUBLIC_ROLE_ID, Policy, StoredQuery, Table};
use celldb_sql_parser::ast::{PolicyAction, PolicyClauses, Privileges, QualifiedName};
use celldb_sql_types::{SqlResult, sql_error};

use super::SchemaEditor;

impl SchemaEditor<'_> {
    pub(super) fn change_policy(
        &mut self,
        name: &str,
        table_name: &QualifiedName,
        action: &PolicyAction,
    ) -> SqlResult<()> {
        let if_exists = *action == PolicyAction::Drop { if_exists: true };
        if if_exists && self.find_relation(table_name)?.is_none() {
            return self.skip_or_fail(true, self.create_missing_error("relation", table_name));
        }
        let table = self.resolve_table(table_name)?.clone();
        let find_policy = |name: &str| {
            self.catalog.list_table_policies(table.id).find(|policy| policy.name == name)
        };
        let check_new_name = |name: &str| match find_policy(name) {
            Some(_) => Err(sql_error!(
                DUPLICATE_OBJECT,
                "policy \"{name}\" for table \"{}\" already exists",
                table.name
            )),
            None => Ok(()),
        };
        let policy = match (action, find_policy(name).cloned()) {
            (&PolicyAction::Create { is_permissive, command, ref clauses }, _) => {
                check_new_name(name)?;
                let policy = Policy {
                    id: self.edit_catalog().allocate_id()?,
                    name: name.to_owned(),
                    table_id: table.id,
                    command,
                    is_permissive,
                    role_ids: vec![PUBLIC_ROLE_ID],
                    filter: None,
                    check: None,
                    comment: None,
                };
                self.apply_policy_clauses(policy, clauses, &table)?
            }
            (_, None) => {
                let error = sql_error!(
                    UNDEFINED_OBJECT,
                    "policy \"{name}\" for table \"{}\" does not exist",
                    table.name
                );
                return self.skip_or_fail(if_exists, error);
            }
            (PolicyAction::Alter(clauses), Some(policy)) => {
                self.apply_policy_clauses(policy, clauses, &table)?
            }
            (PolicyAction::Rename(new_name), Some(policy)) => {
                check_new_name(new_name)?;
                Policy { name: new_name.clone(), ..policy }
            }
            (PolicyAction::Comment(comment), Some(policy)) => {
                Policy { comment: comment.clone(), ..policy }
            }
            (PolicyAction::Drop { .. }, Some(policy)) => {
                self.edit_catalog().remove_object(policy.id);
                return Ok(());
            }
        };
        self.edit_catalog().put_object(Object::Policy(policy));
        Ok(())
    }

    fn apply_policy_clauses(
        &self,
        mut policy: Policy,
        PolicyClauses { roles, filter, check }: &PolicyClauses,
        table: &Table,
    ) -> SqlResult<Policy> {
        match policy.command {
            Some(Privileges::SELECT | Privileges::DELETE) if check.is_some() => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "WITH CHECK cannot be applied to SELECT or DELETE"
                ));
            }
            Some(Privileges::INSERT) if filter.is_some() => {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "only WITH CHECK expression allowed for INSERT"
                ));
            }
            _ => {}
        }
        if !roles.is_empty() {
            policy.role_ids =
                roles.iter().map(|name| self.resolve_grantee(name)).collect::<SqlResult<_>>()?;
            if policy.role_ids.contains(&PUBLIC_ROLE_ID) {
                policy.role_ids = vec![PUBLIC_ROLE_ID];
            }
        }
        for (stored, text) in [(&mut policy.filter, filter), (&mut policy.check, check)] {
            if let Some(text) = text {
                *stored = Some(self.store_policy_condition(text, table)?);
            }
        }
        Ok(policy)
    }

    fn store_policy_condition(&self, text: &str, table: &Table) -> SqlResult<StoredQuery> {
        let name = self.catalog.qualify_name(table.id, &table.name).quote();
        let mut query = StoredQuery::try_from(format!("SELECT FROM {name} WHERE ({text})"))?;
        query.bindings = self.finish_body_recording(record_query(&query.query, &self.catalog))?;
        Ok(query)
    }
}
