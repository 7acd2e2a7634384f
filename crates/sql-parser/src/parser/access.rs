//! The statements on roles, privileges and policies.

use celldb_sql_types::{KeywordCategory, SqlResult, sql_error};

use super::Parser;
use crate::ast::{
    AccessCommand, GrantTarget, MembershipChange, ObjectClass, ObjectKind, Password, PolicyAction,
    PolicyClauses, PrivilegeChange, Privileges, RoleAttribute, RoleName, RoleOption,
    SecurityAction, SecurityOption,
};
use crate::lexer::{MAX_IDENTIFIER_BYTES, READER_SUFFIX};

const ROLE_KEYWORDS: &[&str] = &["role", "user", "group"];

const ROLE_ATTRIBUTES: [(&str, RoleAttribute); 7] = [
    ("superuser", RoleAttribute::Superuser),
    ("inherit", RoleAttribute::Inherit),
    ("createrole", RoleAttribute::CreateRole),
    ("createdb", RoleAttribute::CreateDatabase),
    ("login", RoleAttribute::Login),
    ("replication", RoleAttribute::Replication),
    ("bypassrls", RoleAttribute::BypassRowSecurity),
];

const OBJECT_CLASSES: &[(&[&str], ObjectClass)] = &[
    (&["table"], ObjectClass::Table),
    (&["sequence"], ObjectClass::Sequence),
    (&["function"], ObjectClass::Function),
    (&["procedure"], ObjectClass::Function),
    (&["routine"], ObjectClass::Function),
    (&["type"], ObjectClass::Type),
    (&["domain"], ObjectClass::Type),
    (&["schema"], ObjectClass::Schema),
    (&["database"], ObjectClass::Database),
];

const PLURAL_CLASSES: &[(&[&str], ObjectClass)] = &[
    (&["tables"], ObjectClass::Table),
    (&["sequences"], ObjectClass::Sequence),
    (&["functions"], ObjectClass::Function),
    (&["routines"], ObjectClass::Function),
    (&["types"], ObjectClass::Type),
    (&["schemas"], ObjectClass::Schema),
];

const POLICY_COMMANDS: &[(&[&str], Option<Privileges>)] = &[
    (&["all"], None),
    (&["select"], Some(Privileges::SELECT)),
    (&["insert"], Some(Privileges::INSERT)),
    (&["update"], Some(Privileges::UPDATE)),
    (&["delete"], Some(Privileges::DELETE)),
];

const OPTION_ACTIONS: &[(&[&str], (SecurityOption, bool))] = &[
    (&["enable", "row", "level", "security"], (SecurityOption::RowSecurity, true)),
    (&["disable", "row", "level", "security"], (SecurityOption::RowSecurity, false)),
    (&["force", "row", "level", "security"], (SecurityOption::ForcedRowSecurity, true)),
    (&["no", "force", "row", "level", "security"], (SecurityOption::ForcedRowSecurity, false)),
];

const VIEW_OPTIONS: &[(&[&str], SecurityOption)] = &[
    (&["security_invoker"], SecurityOption::Invoker),
    (&["security_barrier"], SecurityOption::Barrier),
];

impl Parser<'_> {
    pub(super) fn is_at_access_command(&self) -> bool {
        match [0, 1, 2].map(|distance| self.peek_symbol(distance)) {
            ["create" | "alter" | "drop", "user", "mapping"] => {
                !matches!(self.peek_symbol(3), "for" | "if")
            }
            ["grant" | "revoke" | "reassign", ..]
            | ["create" | "alter" | "drop", "role" | "user" | "group" | "policy", _]
            | ["alter", "default", "privileges"]
            | ["drop", "owned", _]
            | ["comment", "on", "role" | "policy"] => true,
            _ => false,
        }
    }

    pub(super) fn parse_access_command(&mut self) -> SqlResult<AccessCommand> {
        let command = self.parse_label()?;
        match command.as_str() {
            "grant" | "revoke" => self.parse_grant(command == "grant"),
            "reassign" => {
                self.expect_sequence(&["owned", "by"])?;
                let roles = self.parse_role_names()?;
                self.expect("to")?;
                Ok(AccessCommand::ReassignOwned { roles, new_owner: self.parse_role_name()? })
            }
            "comment" if self.accept_sequence(&["on", "role"]) => Ok(AccessCommand::CommentRole {
                role: self.parse_role_name()?,
                comment: self.parse_comment_text()?,
            }),
            _ if self.accept("policy") || self.accept_sequence(&["on", "policy"]) => {
                self.parse_policy_command(&command)
            }
            "create" => self.parse_create_role(),
            "alter" if self.accept_any(ROLE_KEYWORDS) => self.parse_alter_role(),
            "alter" => self.parse_default_privileges(),
            _ if self.accept_any(ROLE_KEYWORDS) => Ok(AccessCommand::DropRoles {
                if_exists: self.parse_if_exists(),
                roles: self.parse_role_names()?,
            }),
            _ => {
                self.expect_sequence(&["owned", "by"])?;
                let roles = self.parse_role_names()?;
                Ok(AccessCommand::DropOwned { roles, is_cascade: self.parse_cascade() })
            }
        }
    }

    pub(super) fn parse_role_name(&mut self) -> SqlResult<RoleName> {
        if self.accept_any(&["current_user", "current_role"]) {
            return Ok(RoleName::Current);
        } else if self.accept("session_user") {
            return Ok(RoleName::Session);
        } else if self.peek_category(0) == Some(KeywordCategory::Reserved) {
            return Err(self.create_syntax_error());
        }
        match self.parse_role_label()? {
            name if name == "public" => Ok(RoleName::Public),
            name if name == "none" => {
                Err(self.locate_error(sql_error!(RESERVED_NAME, "role name \"none\" is reserved")))
            }
            name => Ok(RoleName::Named(name)),
        }
    }

    /// Does not truncate a name that may be the read-only user's, which could make it the owner's.
    pub(super) fn parse_role_label(&mut self) -> SqlResult<String> {
        let (index, name) = (self.index, self.parse_label()?);
        let text = &self.text[self.tokens[index].start..self.tokens[index].end];
        let full_name = match text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted_name) => quoted_name.to_owned(),
            None => text.to_ascii_lowercase(),
        };
        let is_kept = (full_name.strip_suffix(READER_SUFFIX))
            .is_some_and(|owner| owner.len() <= MAX_IDENTIFIER_BYTES && !owner.contains('"'));
        Ok(if is_kept { full_name } else { name })
    }

    fn parse_role_names(&mut self) -> SqlResult<Vec<RoleName>> {
        self.parse_list(Self::parse_role_name)
    }

    fn parse_new_role_name(&mut self) -> SqlResult<String> {
        let position = self.get_position().0;
        match self.parse_role_name()? {
            RoleName::Named(name) => Ok(name),
            _ => {
                Err(sql_error!(RESERVED_NAME, "this role name is reserved").with_position(position))
            }
        }
    }

    fn parse_create_role(&mut self) -> SqlResult<AccessCommand> {
        let is_user = self.parse_label()? == "user";
        let (name, mut options) = (self.parse_new_role_name()?, self.parse_role_options(true)?);
        let is_login =
            |option: &_| matches!(option, RoleOption::Attribute(RoleAttribute::Login, _));
        if is_user && !options.iter().any(is_login) {
            options.push(RoleOption::Attribute(RoleAttribute::Login, true));
        }
        Ok(AccessCommand::CreateRole { name, options })
    }

    fn parse_alter_role(&mut self) -> SqlResult<AccessCommand> {
        self.refuse(&["all"], "ALTER ROLE ALL")?;
        let role = self.parse_role_name()?;
        if self.accept_sequence(&["rename", "to"]) {
            return Ok(AccessCommand::RenameRole { role, new_name: self.parse_new_role_name()? });
        }
        if let Some(is_grant) =
            self.accept_choice(&[(&["add", "user"], true), (&["drop", "user"], false)])
        {
            return Ok(AccessCommand::ChangeMembership(MembershipChange {
                is_grant,
                roles: vec![role],
                members: self.parse_role_names()?,
                has_admin_option: false,
            }));
        }
        let database = self.parse_clause(&["in", "database"], Self::parse_identifier)?;
        if database.is_some() || self.is_at_any(&["set", "reset"]) {
            let change = self.parse_setting_change()?;
            return Ok(AccessCommand::SetRoleSetting { role, database, change });
        }
        Ok(AccessCommand::AlterRole { role, options: self.parse_role_options(false)? })
    }

    fn parse_role_options(&mut self, is_new: bool) -> SqlResult<Vec<RoleOption>> {
        self.accept("with");
        let mut options: Vec<RoleOption> = Vec::new();
        while !self.is_at_statement_end() {
            let (position, option) = (self.get_position().0, self.parse_role_option(is_new)?);
            let is_repeated = |other: &RoleOption| match (other, &option) {
                (RoleOption::Attribute(left, _), RoleOption::Attribute(right, _)) => left == right,
                (left, right) => std::mem::discriminant(left) == std::mem::discriminant(right),
            };
            if options.iter().any(is_repeated) {
                let error = sql_error!(SYNTAX_ERROR, "conflicting or redundant options");
                return Err(error.with_position(position));
            }
            options.push(option);
        }
        Ok(options)
    }

    fn parse_role_option(&mut self, is_new: bool) -> SqlResult<RoleOption> {
        let word = self.peek_symbol(0);
        let (keyword, is_set) = word.strip_prefix("no").map_or((word, true), |rest| (rest, false));
        if let Some(&(_, attribute)) = ROLE_ATTRIBUTES.iter().find(|(name, _)| *name == keyword) {
            self.advance();
            return Ok(RoleOption::Attribute(attribute, is_set));
        }
        self.refuse(&["unencrypted"], "UNENCRYPTED PASSWORD")?;
        Ok(if self.accept_sequence(&["password", "null"]) {
            RoleOption::Password(None)
        } else if self.accept("password") || self.accept_sequence(&["encrypted", "password"]) {
            RoleOption::Password(Some(Password(self.parse_string()?)))
        } else if self.accept_sequence(&["connection", "limit"]) {
            RoleOption::ConnectionLimit(self.parse_integer()?)
        } else if self.accept_sequence(&["valid", "until"]) {
            RoleOption::ValidUntil(self.parse_string()?)
        } else if is_new && self.accept("in") {
            self.expect_choice(&[(&["role"], ()), (&["group"], ())])?;
            RoleOption::Parents(self.parse_role_names()?)
        } else if is_new && self.accept_any(&["role", "user"]) {
            RoleOption::Members(self.parse_role_names()?)
        } else if is_new && self.accept("admin") {
            RoleOption::Administrators(self.parse_role_names()?)
        } else {
            return Err(self.create_syntax_error());
        })
    }

    fn parse_grant(&mut self, is_grant: bool) -> SqlResult<AccessCommand> {
        let mut symbols = (0..self.tokens.len() - self.index).map(|index| self.peek_symbol(index));
        if symbols.find(|symbol| matches!(*symbol, "on" | "to" | "from" | ";")) != Some("on") {
            return self.parse_membership_change(is_grant).map(AccessCommand::ChangeMembership);
        }
        let (change, (class, target)) =
            self.parse_privilege_change(is_grant, Self::parse_grant_target)?;
        Ok(AccessCommand::ChangePrivileges { change, class, target })
    }

    fn parse_membership_change(&mut self, is_grant: bool) -> SqlResult<MembershipChange> {
        let mut has_admin_option = !is_grant && self.accept_sequence(&["admin", "option", "for"]);
        let roles = self.parse_role_names()?;
        self.expect(if is_grant { "to" } else { "from" })?;
        let members = self.parse_role_names()?;
        has_admin_option |= is_grant && self.accept_sequence(&["with", "admin", "option"]);
        self.refuse(&["with"], "a membership option other than ADMIN OPTION")?;
        // In PostgreSQL 15, the grantor of a membership has no effect on its revocation.
        self.parse_clause(&["granted", "by"], Self::parse_role_name)?;
        if !is_grant {
            self.parse_cascade();
        }
        Ok(MembershipChange { is_grant, roles, members, has_admin_option })
    }

    /// `parse_target` parses what follows `ON`.
    fn parse_privilege_change<T>(
        &mut self,
        is_grant: bool,
        parse_target: fn(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(PrivilegeChange, T)> {
        let mut has_grant_option = !is_grant && self.accept_sequence(&["grant", "option", "for"]);
        let privileges = self.parse_list(Self::parse_privilege)?;
        self.expect("on")?;
        let target = parse_target(self)?;
        self.expect(if is_grant { "to" } else { "from" })?;
        let grantees = self.parse_list(|parser| {
            parser.accept("group");
            parser.parse_role_name()
        })?;
        has_grant_option |= is_grant && self.accept_sequence(&["with", "grant", "option"]);
        let grantor = self.parse_clause(&["granted", "by"], Self::parse_role_name)?;
        let is_cascade = !is_grant && self.parse_cascade();
        let change = PrivilegeChange {
            is_grant,
            privileges,
            grantees,
            has_grant_option,
            grantor,
            is_cascade,
        };
        Ok((change, target))
    }

    fn parse_privilege(&mut self) -> SqlResult<(Option<Privileges>, Vec<String>)> {
        self.refuse_keywords("the privilege", &["set", "alter", "maintain"])?;
        let privilege = if self.accept("all") {
            self.accept("privileges");
            None
        } else {
            let keyword = self.parse_label()?;
            Some(Privileges::from_keyword(&keyword).ok_or_else(|| {
                sql_error!(SYNTAX_ERROR, "unrecognized privilege type \"{keyword}\"")
            })?)
        };
        Ok((privilege, self.parse_optional_list(Self::parse_identifier)?))
    }

    fn parse_grant_target(&mut self) -> SqlResult<(ObjectClass, GrantTarget)> {
        if self.accept("all") {
            let is_procedure = (self.is_at("functions") || self.is_at("procedures"))
                .then(|| self.is_at("procedures"));
            let class = match self.accept("procedures") {
                true => ObjectClass::Function,
                false => self.expect_choice(&PLURAL_CLASSES[..4])?,
            };
            self.expect_sequence(&["in", "schema"])?;
            let schemas = self.parse_list(Self::parse_identifier)?;
            return Ok((class, GrantTarget::SchemaMembers { schemas, is_procedure }));
        }
        let mut class = ObjectClass::Table;
        // Most of these keywords can also be the name of a table.
        if !matches!(self.peek_symbol(1), "to" | "from" | "," | ".") {
            let keywords = ["foreign", "language", "large", "parameter", "tablespace"];
            self.refuse_keywords("a privilege on", &keywords)?;
            class = self.accept_choice(OBJECT_CLASSES).unwrap_or(class);
        }
        let target = match class {
            ObjectClass::Function => GrantTarget::Functions(
                self.parse_list(|parser| parser.parse_code_object("routine"))?,
            ),
            _ => GrantTarget::Names(self.parse_list(Self::parse_name)?),
        };
        Ok((class, target))
    }

    fn parse_default_privileges(&mut self) -> SqlResult<AccessCommand> {
        self.expect_sequence(&["default", "privileges"])?;
        let (mut roles, mut schemas) = (Vec::new(), Vec::new());
        loop {
            if roles.is_empty() && self.accept("for") {
                self.expect_choice(&[(&["role"], ()), (&["user"], ())])?;
                roles = self.parse_role_names()?;
            } else if schemas.is_empty() && self.accept_sequence(&["in", "schema"]) {
                schemas = self.parse_list(Self::parse_identifier)?;
            } else {
                break;
            }
        }
        let is_grant = self.expect_choice(&[(&["grant"], true), (&["revoke"], false)])?;
        let (change, class) =
            self.parse_privilege_change(is_grant, |parser| parser.expect_choice(PLURAL_CLASSES))?;
        Ok(AccessCommand::ChangeDefaultPrivileges { change, class, roles, schemas })
    }

    fn parse_policy_command(&mut self, command: &str) -> SqlResult<AccessCommand> {
        let if_exists = command == "drop" && self.parse_if_exists();
        let name = self.parse_identifier()?;
        self.expect("on")?;
        let table = self.parse_name()?;
        let action = match command {
            "create" => {
                let kinds: &[(&[&str], bool)] =
                    &[(&["permissive"], true), (&["restrictive"], false)];
                let kind = self.parse_clause(&["as"], |parser| parser.expect_choice(kinds))?;
                let command =
                    self.parse_clause(&["for"], |parser| parser.expect_choice(POLICY_COMMANDS))?;
                PolicyAction::Create {
                    is_permissive: kind.unwrap_or(true),
                    command: command.flatten(),
                    clauses: self.parse_policy_clauses()?,
                }
            }
            "alter" if self.accept_sequence(&["rename", "to"]) => {
                PolicyAction::Rename(self.parse_identifier()?)
            }
            "alter" => PolicyAction::Alter(self.parse_policy_clauses()?),
            "comment" => PolicyAction::Comment(self.parse_comment_text()?),
            _ => {
                self.parse_cascade();
                PolicyAction::Drop { if_exists }
            }
        };
        Ok(AccessCommand::ChangePolicy { name, table, action })
    }

    fn parse_policy_clauses(&mut self) -> SqlResult<PolicyClauses> {
        let parse_condition = |parser: &mut Self| {
            parser.parse_parenthesized(|parser| {
                Ok(parser.parse_with_text(Self::parse_expression)?.1.to_owned())
            })
        };
        Ok(PolicyClauses {
            roles: self.parse_list_clause(&["to"], Self::parse_role_name)?,
            filter: self.parse_clause(&["using"], parse_condition)?,
            check: self.parse_clause(&["with", "check"], parse_condition)?,
        })
    }

    /// Parses `OWNER TO`, or a change of the security options of an object of `kind`, if one is next.
    pub(super) fn parse_security_action(
        &mut self,
        kind: ObjectKind,
    ) -> SqlResult<Option<SecurityAction>> {
        if let Some(owner) = self.parse_clause(&["owner", "to"], Self::parse_role_name)? {
            return Ok(Some(SecurityAction::SetOwner(owner)));
        }
        let choices: &[(&[&str], bool)] = &[(&["set"], true), (&["reset"], false)];
        let options = match kind {
            ObjectKind::Table => self.accept_choice(OPTION_ACTIONS).map(|option| vec![option]),
            ObjectKind::View if self.peek_symbol(1) == "(" => self
                .accept_choice(choices)
                .map(|is_set| self.parse_view_options(is_set))
                .transpose()?,
            _ => None,
        };
        Ok(options.map(SecurityAction::SetOptions))
    }

    /// Parses `SECURITY DEFINER` or `SECURITY INVOKER`, and returns whether it is the former.
    pub(super) fn parse_function_security(&mut self) -> Option<bool> {
        self.accept_choice(&[
            (&["security", "definer"], true),
            (&["security", "invoker"], false),
            (&["external", "security", "definer"], true),
            (&["external", "security", "invoker"], false),
        ])
    }

    /// Parses a parenthesized list of the options of a view. An option without a value is `default`.
    pub(super) fn parse_view_options(
        &mut self,
        default: bool,
    ) -> SqlResult<Vec<(SecurityOption, bool)>> {
        self.parse_parenthesized_list(|parser| {
            parser.refuse(&["check_option"], "WITH CHECK OPTION")?;
            let error = parser.locate_error(sql_error!(
                INVALID_PARAMETER_VALUE,
                "a view has only the boolean options security_invoker and security_barrier"
            ));
            let option = parser.accept_choice(VIEW_OPTIONS).ok_or_else(|| error.clone())?;
            let value = parser.parse_clause(&["="], Self::parse_option_value)?;
            match value.map(|value| value.to_ascii_lowercase()).as_deref() {
                None => Ok((option, default)),
                Some("true" | "on" | "yes" | "1") => Ok((option, true)),
                Some("false" | "off" | "no" | "0") => Ok((option, false)),
                Some(_) => Err(error),
            }
        })
    }
}
