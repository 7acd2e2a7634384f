//! Publications and replica identities, which select what the change feed contains.

use super::QualifiedName;

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationStatement {
    Create {
        name: String,
        has_all_tables: bool,
        objects: Vec<PublishedObject>,
        options: Vec<PublicationOption>,
    },
    Alter {
        name: String,
        change: PublicationChange,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

impl PublicationStatement {
    pub fn get_command(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE PUBLICATION",
            Self::Alter { change: PublicationChange::Comment(_), .. } => "COMMENT",
            Self::Alter { .. } => "ALTER PUBLICATION",
            Self::Drop { .. } => "DROP PUBLICATION",
        }
    }
}

/// A name and its value.
pub type PublicationOption = (String, Option<String>);

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationChange {
    Add(Vec<PublishedObject>),
    Set(Vec<PublishedObject>),
    Drop(Vec<PublishedObject>),
    SetOptions(Vec<PublicationOption>),
    Rename(String),
    /// `OWNER TO`, which has no effect because publications belong to the owner of the database.
    SetOwner,
    Comment(Option<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum PublishedObject {
    /// An empty `column_names` means all columns.
    Table { name: QualifiedName, column_names: Vec<String> },
    /// `None` for `CURRENT_SCHEMA`.
    Schema(Option<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ReplicaIdentity {
    Default,
    Full,
    Nothing,
    Index(String),
}
