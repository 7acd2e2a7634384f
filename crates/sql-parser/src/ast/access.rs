//! Roles, privileges, ownership and row security.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use serde::{Deserialize, Serialize};

use super::{CodeObject, QualifiedName, SettingChange};

#[derive(Clone, Debug, PartialEq)]
pub enum AccessCommand {
    CreateRole {
        name: String,
        options: Vec<RoleOption>,
    },
    AlterRole {
        role: RoleName,
        options: Vec<RoleOption>,
    },
    RenameRole {
        role: RoleName,
        new_name: String,
    },
    SetRoleSetting {
        role: RoleName,
        database: Option<String>,
        change: SettingChange,
    },
    CommentRole {
        role: RoleName,
        comment: Option<String>,
    },
    DropRoles {
        roles: Vec<RoleName>,
        if_exists: bool,
    },
    ChangeMembership(MembershipChange),
    ChangePrivileges {
        change: PrivilegeChange,
        class: ObjectClass,
        target: GrantTarget,
    },
    /// Empty `roles` stand for the current one, and empty `schemas` for all.
    ChangeDefaultPrivileges {
        change: PrivilegeChange,
        class: ObjectClass,
        roles: Vec<RoleName>,
        schemas: Vec<String>,
    },
    ChangePolicy {
        name: String,
        table: QualifiedName,
        action: PolicyAction,
    },
    ReassignOwned {
        roles: Vec<RoleName>,
        new_owner: RoleName,
    },
    DropOwned {
        roles: Vec<RoleName>,
        is_cascade: bool,
    },
}

impl AccessCommand {
    /// Returns the command tag.
    pub fn get_command(&self) -> &'static str {
        match self {
            Self::CreateRole { .. } => "CREATE ROLE",
            Self::AlterRole { .. } | Self::RenameRole { .. } | Self::SetRoleSetting { .. } => {
                "ALTER ROLE"
            }
            Self::CommentRole { .. } => "COMMENT",
            Self::DropRoles { .. } => "DROP ROLE",
            Self::ChangeMembership(change) if change.is_grant => "GRANT ROLE",
            Self::ChangeMembership(_) => "REVOKE ROLE",
            Self::ChangePrivileges { change, .. } if change.is_grant => "GRANT",
            Self::ChangePrivileges { .. } => "REVOKE",
            Self::ChangeDefaultPrivileges { .. } => "ALTER DEFAULT PRIVILEGES",
            Self::ChangePolicy { action, .. } => match action {
                PolicyAction::Create { .. } => "CREATE POLICY",
                PolicyAction::Alter(_) | PolicyAction::Rename(_) => "ALTER POLICY",
                PolicyAction::Comment(_) => "COMMENT",
                PolicyAction::Drop { .. } => "DROP POLICY",
            },
            Self::ReassignOwned { .. } => "REASSIGN OWNED",
            Self::DropOwned { .. } => "DROP OWNED",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoleName {
    Named(String),
    Public,
    /// `CURRENT_ROLE` or `CURRENT_USER`.
    Current,
    Session,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoleOption {
    Attribute(RoleAttribute, bool),
    /// `None` for `PASSWORD NULL`.
    Password(Option<Password>),
    ConnectionLimit(i32),
    ValidUntil(String),
    /// `IN ROLE`.
    Parents(Vec<RoleName>),
    /// `ROLE`.
    Members(Vec<RoleName>),
    /// `ADMIN`.
    Administrators(Vec<RoleName>),
}

/// Its `Debug` output omits the text.
#[derive(Clone, PartialEq)]
pub struct Password(pub String);

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Password")
    }
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RoleAttribute {
    Superuser,
    Inherit,
    CreateRole,
    CreateDatabase,
    Login,
    Replication,
    BypassRowSecurity,
}

#[derive(Clone, Debug, PartialEq)]
pub struct MembershipChange {
    pub is_grant: bool,
    pub roles: Vec<RoleName>,
    pub members: Vec<RoleName>,
    /// `WITH ADMIN OPTION` or `ADMIN OPTION FOR`.
    pub has_admin_option: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PrivilegeChange {
    pub is_grant: bool,
    /// Each is `None` for `ALL`, and has the columns to which it is limited.
    pub privileges: Vec<(Option<Privileges>, Vec<String>)>,
    pub grantees: Vec<RoleName>,
    /// `WITH GRANT OPTION` or `GRANT OPTION FOR`.
    pub has_grant_option: bool,
    pub grantor: Option<RoleName>,
    pub is_cascade: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum GrantTarget {
    Names(Vec<QualifiedName>),
    Functions(Vec<CodeObject>),
    /// `ALL ... IN SCHEMA`.
    /// `is_procedure` is `None` unless the statement selects either functions or procedures.
    SchemaMembers {
        schemas: Vec<String>,
        is_procedure: Option<bool>,
    },
}

/// The kinds of object that have privileges. The order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectClass {
    Table,
    Sequence,
    Function,
    Type,
    Schema,
    Database,
}

impl ObjectClass {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Table => "table",
            Self::Sequence => "sequence",
            Self::Function => "function",
            Self::Type => "type",
            Self::Schema => "schema",
            Self::Database => "database",
        }
    }

    /// Returns what `ALL` stands for.
    pub fn get_privileges(self) -> Privileges {
        match self {
            Self::Table => {
                Privileges::COLUMN | Privileges::DELETE | Privileges::TRUNCATE | Privileges::TRIGGER
            }
            Self::Sequence => Privileges::SELECT | Privileges::UPDATE | Privileges::USAGE,
            Self::Function => Privileges::EXECUTE,
            Self::Type => Privileges::USAGE,
            Self::Schema => Privileges::USAGE | Privileges::CREATE,
            Self::Database => Privileges::CREATE | Privileges::TEMPORARY | Privileges::CONNECT,
        }
    }
}

/// A set with PostgreSQL's bits, which are part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Self = Self(0);
    pub const INSERT: Self = Self(1);
    pub const SELECT: Self = Self(1 << 1);
    pub const UPDATE: Self = Self(1 << 2);
    pub const DELETE: Self = Self(1 << 3);
    pub const TRUNCATE: Self = Self(1 << 4);
    pub const REFERENCES: Self = Self(1 << 5);
    pub const TRIGGER: Self = Self(1 << 6);
    pub const EXECUTE: Self = Self(1 << 7);
    pub const USAGE: Self = Self(1 << 8);
    pub const CREATE: Self = Self(1 << 9);
    pub const TEMPORARY: Self = Self(1 << 10);
    pub const CONNECT: Self = Self(1 << 11);
    /// Those that a column can have.
    pub const COLUMN: Self =
        Self(Self::INSERT.0 | Self::SELECT.0 | Self::UPDATE.0 | Self::REFERENCES.0);

    /// Each privilege with its keyword and its letter in an `aclitem`.
    const NAMES: [(Self, &str, char); 12] = [
        (Self::INSERT, "INSERT", 'a'),
        (Self::SELECT, "SELECT", 'r'),
        (Self::UPDATE, "UPDATE", 'w'),
        (Self::DELETE, "DELETE", 'd'),
        (Self::TRUNCATE, "TRUNCATE", 'D'),
        (Self::REFERENCES, "REFERENCES", 'x'),
        (Self::TRIGGER, "TRIGGER", 't'),
        (Self::EXECUTE, "EXECUTE", 'X'),
        (Self::USAGE, "USAGE", 'U'),
        (Self::CREATE, "CREATE", 'C'),
        (Self::TEMPORARY, "TEMPORARY", 'T'),
        (Self::CONNECT, "CONNECT", 'c'),
    ];

    pub fn from_keyword(keyword: &str) -> Option<Self> {
        let keyword = if keyword.eq_ignore_ascii_case("temp") { "temporary" } else { keyword };
        let mut names = Self::NAMES.into_iter();
        names.find(|(_, name, _)| name.eq_ignore_ascii_case(keyword)).map(|entry| entry.0)
    }

    pub fn from_letter(letter: char) -> Option<Self> {
        Self::NAMES.into_iter().find(|entry| entry.2 == letter).map(|entry| entry.0)
    }

    /// Returns each member with its keyword and its letter.
    pub fn list_members(self) -> impl Iterator<Item = (Self, &'static str, char)> {
        Self::NAMES.into_iter().filter(move |(member, ..)| self.contains(*member))
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn contains(self, other: Self) -> bool {
        self & other == other
    }

    pub fn intersects(self, other: Self) -> bool {
        !(self & other).is_empty()
    }
}

impl BitOr for Privileges {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Privileges {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Privileges {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Privileges {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum PolicyAction {
    /// `command` is `None` for `ALL`.
    Create {
        is_permissive: bool,
        command: Option<Privileges>,
        clauses: PolicyClauses,
    },
    Alter(PolicyClauses),
    Rename(String),
    Comment(Option<String>),
    Drop {
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct PolicyClauses {
    /// Empty without `TO`.
    pub roles: Vec<RoleName>,
    /// The source of the condition of `USING`.
    pub filter: Option<String>,
    /// The source of the condition of `WITH CHECK`.
    pub check: Option<String>,
}

/// An action of `ALTER` that changes only who may use an object.
#[derive(Clone, Debug, PartialEq)]
pub enum SecurityAction {
    SetOwner(RoleName),
    SetOptions(Vec<(SecurityOption, bool)>),
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SecurityOption {
    /// Of a table.
    RowSecurity,
    /// Of a table: its policies apply to its owner too.
    ForcedRowSecurity,
    /// Of a function.
    Definer,
    /// Of a view.
    Invoker,
    /// Of a view.
    Barrier,
}
