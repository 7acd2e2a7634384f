//! Data definition and maintenance statements.

use serde::{Deserialize, Serialize};

use super::{
    CodeObject, Collation, CreateFunction, CreateTrigger, Expr, QualifiedName, Query, TypeName,
};

/// The setting that `ALTER DATABASE ... CONNECTION LIMIT` changes.
pub const CONNECTION_LIMIT_SETTING: &str = "celldb.connection_limit";

#[derive(Clone, Debug, PartialEq)]
pub enum Definition {
    Access(Box<super::AccessCommand>),
    CreateSchema {
        name: String,
        if_not_exists: bool,
        owner: Option<super::RoleName>,
    },
    CreateTable(CreateTable),
    CreateTableAs(CreateTableAs),
    CreateIndex(CreateIndex),
    CreateSequence {
        name: QualifiedName,
        options: Vec<SequenceOption>,
        if_not_exists: bool,
    },
    CreateView(CreateView),
    CreateMaterializedView {
        table: CreateTableAs,
        /// The source of the query.
        text: String,
    },
    Refresh {
        name: QualifiedName,
        is_concurrent: bool,
        has_data: bool,
    },
    CreateEnum {
        name: QualifiedName,
        labels: Vec<String>,
    },
    CreateComposite {
        name: QualifiedName,
        fields: Vec<(String, TypeName)>,
    },
    /// The checks of the domain call its value `value`.
    CreateDomain {
        name: QualifiedName,
        column: ColumnDefinition,
        constraints: Vec<ConstraintDefinition>,
    },
    AddDomainCheck {
        name: QualifiedName,
        constraint: ConstraintDefinition,
    },
    /// `REINDEX`. Indexes do not bloat, so it only builds those that have no tree.
    Reindex {
        name: QualifiedName,
    },
    CreateFunction(CreateFunction),
    CreateAggregate(super::CreateAggregate),
    AlterFunction {
        function: CodeObject,
        options: Vec<super::FunctionOption>,
    },
    CreateTrigger(CreateTrigger),
    CreateExtension {
        name: String,
        if_not_exists: bool,
    },
    /// `ALTER FUNCTION` or `ALTER DOMAIN` with `OWNER TO`.
    SetCodeOwner(CodeObject, super::RoleName),
    /// All of `objects` are of one kind.
    DropCode {
        objects: Vec<CodeObject>,
        if_exists: bool,
        is_cascade: bool,
    },
    Do(std::sync::Arc<super::procedural::Body>),
    /// `ALTER` of an object of any kind. The parser accepts only the actions of that kind.
    Alter {
        kind: ObjectKind,
        name: QualifiedName,
        if_exists: bool,
        actions: Vec<AlterAction>,
    },
    AlterDatabase {
        name: String,
        change: SettingChange,
    },
    Drop(DropObjects),
    Publication(super::PublicationStatement),
    Truncate {
        tables: Vec<QualifiedName>,
        restarts_identity: bool,
        is_cascade: bool,
    },
    Comment {
        target: CommentTarget,
        comment: Option<String>,
    },
    /// `VACUUM` or `ANALYZE`.
    Maintain {
        is_vacuum: bool,
        tables: Vec<QualifiedName>,
    },
}

impl Definition {
    /// Returns the names of the relations or types that the statement creates, changes or drops.
    pub fn get_object_names(&self) -> &[QualifiedName] {
        match self {
            Self::CreateSchema { .. }
            | Self::AlterDatabase { .. }
            | Self::Publication(_)
            | Self::CreateExtension { .. }
            | Self::SetCodeOwner(..)
            | Self::Access(_)
            | Self::AlterFunction { .. }
            | Self::DropCode { .. }
            | Self::Do(_)
            | Self::Comment { target: CommentTarget::Code(_), .. }
            | Self::Alter { kind: ObjectKind::Schema, .. }
            | Self::Drop(DropObjects { kind: ObjectKind::Schema, .. })
            | Self::Comment { target: CommentTarget::Object(ObjectKind::Schema, _), .. } => &[],
            Self::CreateTable(CreateTable { name, .. })
            | Self::CreateTableAs(CreateTableAs { name, .. })
            | Self::CreateIndex(CreateIndex { table: name, .. })
            | Self::CreateSequence { name, .. }
            | Self::CreateView(CreateView { name, .. })
            | Self::CreateMaterializedView { table: CreateTableAs { name, .. }, .. }
            | Self::Refresh { name, .. }
            | Self::CreateEnum { name, .. }
            | Self::CreateComposite { name, .. }
            | Self::CreateDomain { name, .. }
            | Self::AddDomainCheck { name, .. }
            | Self::Reindex { name }
            | Self::CreateAggregate(super::CreateAggregate { name, .. })
            | Self::CreateFunction(CreateFunction { name, .. })
            | Self::CreateTrigger(CreateTrigger { table: name, .. })
            | Self::Alter { name, .. }
            | Self::Comment {
                target:
                    CommentTarget::Object(_, name)
                    | CommentTarget::Column { relation: name, .. }
                    | CommentTarget::Constraint { table: name, .. },
                ..
            } => std::slice::from_ref(name),
            Self::Drop(DropObjects { names, .. })
            | Self::Truncate { tables: names, .. }
            | Self::Maintain { tables: names, .. } => names,
        }
    }

    /// Returns the name of the command if it cannot run inside a transaction block (25001).
    pub fn get_non_transactional_command(&self) -> Option<&'static str> {
        match self {
            Self::CreateIndex(index) if index.is_concurrent => Some("CREATE INDEX CONCURRENTLY"),
            Self::Drop(drop) if drop.is_concurrent => Some("DROP INDEX CONCURRENTLY"),
            Self::Maintain { is_vacuum: true, .. } => Some("VACUUM"),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Schema,
    Table,
    Index,
    Sequence,
    View,
    MaterializedView,
    Type,
}

impl ObjectKind {
    /// Returns the keyword in lowercase.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Schema => "schema",
            Self::Table => "table",
            Self::Index => "index",
            Self::Sequence => "sequence",
            Self::View => "view",
            Self::MaterializedView => "materialized view",
            Self::Type => "type",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTable {
    pub commit_action: Option<super::CommitAction>,
    pub name: QualifiedName,
    pub if_not_exists: bool,
    pub elements: Vec<TableElement>,
    /// Column constraints and table constraints, in source order.
    pub constraints: Vec<ConstraintDefinition>,
    pub partitioning: Box<super::PartitionClauses>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TableElement {
    Column(ColumnDefinition),
    /// `LIKE source`, which stands for the columns of another table.
    Like {
        source: QualifiedName,
        properties: Vec<LikeProperty>,
    },
}

/// What `LIKE ... INCLUDING` copies besides names, types and `NOT NULL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LikeProperty {
    Comments,
    Constraints,
    Defaults,
    Generated,
    Identity,
    Indexes,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTableAs {
    pub commit_action: Option<super::CommitAction>,
    pub name: QualifiedName,
    pub if_not_exists: bool,
    pub column_names: Vec<String>,
    pub query: Query,
    pub has_data: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnDefinition {
    pub name: String,
    pub type_name: TypeName,
    pub collation: Option<Collation>,
    /// `NULL` or `NOT NULL`.
    pub is_nullable: Option<bool>,
    pub default: Option<ColumnDefault>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnDefault {
    Expression(Expr),
    Identity(Identity),
    /// `GENERATED ALWAYS AS (...) STORED`.
    Generated(Expr),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Identity {
    pub is_always: bool,
    pub options: Vec<SequenceOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ConstraintDefinition {
    pub name: Option<String>,
    pub kind: ConstraintKind,
    /// `NOT VALID`: existing rows are not checked.
    pub is_not_valid: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConstraintKind {
    Check(Expr),
    /// `PRIMARY KEY` or `UNIQUE`.
    Key {
        is_primary: bool,
        columns: Vec<String>,
        included_columns: Vec<String>,
        options: IndexOptions,
    },
    /// `PRIMARY KEY USING INDEX` or `UNIQUE USING INDEX`.
    KeyUsingIndex {
        is_primary: bool,
        index_name: String,
    },
    ForeignKey(ForeignKeyDefinition),
    Exclusion(Box<ExclusionDefinition>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct ExclusionDefinition {
    pub method: IndexMethod,
    /// Each key with its operator.
    pub elements: Vec<(IndexKeyDefinition, String)>,
    pub predicate: Option<Expr>,
    pub deferral: Deferral,
    /// A deferrable key is an exclusion constraint with `=`, so that its index may hold duplicates.
    pub declared_key: Option<DeclaredKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeclaredKey {
    Primary,
    Unique,
}

impl ExclusionDefinition {
    pub const OPERATORS: [&str; 4] = ["=", "<>", "&&", "-|-"];
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKeyDefinition {
    pub columns: Vec<String>,
    pub referenced_table: QualifiedName,
    /// Empty for the primary key.
    pub referenced_columns: Vec<String>,
    pub is_match_full: bool,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    pub deferral: Deferral,
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

impl ReferentialAction {
    pub fn get_keywords(self) -> &'static str {
        match self {
            Self::NoAction => "NO ACTION",
            Self::Restrict => "RESTRICT",
            Self::Cascade => "CASCADE",
            Self::SetNull => "SET NULL",
            Self::SetDefault => "SET DEFAULT",
        }
    }
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateIndex {
    pub name: Option<String>,
    pub table: QualifiedName,
    pub is_unique: bool,
    pub is_concurrent: bool,
    pub if_not_exists: bool,
    pub options: IndexOptions,
    pub keys: Vec<IndexKeyDefinition>,
    pub included_columns: Vec<String>,
    pub predicate: Option<Expr>,
}

/// Stored in the catalog, so the order of the fields is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexOptions {
    pub method: IndexMethod,
    /// `NULLS NOT DISTINCT`.
    pub are_nulls_equal: bool,
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexMethod {
    #[default]
    Btree,
    Hash,
    Brin,
    /// A GIN index that an earlier release only recorded. `REINDEX` builds it.
    UnbuiltGin,
    Gin,
    Gist,
}

impl IndexMethod {
    pub const ALL: [Self; 5] = [Self::Btree, Self::Hash, Self::Brin, Self::Gin, Self::Gist];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Btree => "btree",
            Self::Hash => "hash",
            Self::Brin => "brin",
            Self::UnbuiltGin | Self::Gin => "gin",
            Self::Gist => "gist",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct IndexKeyDefinition {
    pub value: Expr,
    pub has_collation: bool,
    pub operator_class: Option<String>,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateView {
    pub name: QualifiedName,
    pub options: Vec<(super::SecurityOption, bool)>,
    pub is_replacing: bool,
    pub column_names: Vec<String>,
    pub query: Query,
    /// The source of `query`.
    pub text: String,
}

#[derive(Clone, Debug, PartialEq)]
pub enum SequenceOption {
    Type(TypeName),
    Increment(i64),
    /// `None` for `NO MINVALUE`.
    Minimum(Option<i64>),
    /// `None` for `NO MAXVALUE`.
    Maximum(Option<i64>),
    Start(i64),
    Restart(Option<i64>),
    Cache(i64),
    Cycle(bool),
    /// A table and a column, or `None` for `OWNED BY NONE`.
    OwnedBy(Option<(QualifiedName, String)>),
    /// `SEQUENCE NAME`, in an identity column.
    Name(QualifiedName),
}

#[derive(Clone, Debug, PartialEq)]
pub enum AlterAction {
    Rename(String),
    Security(super::SecurityAction),
    /// `SET (fillfactor = ...)` and other physical tuning, which has no effect.
    SetStorageParameters,
    AddColumn {
        column: ColumnDefinition,
        constraints: Vec<ConstraintDefinition>,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        is_cascade: bool,
    },
    AlterColumn {
        name: String,
        change: ColumnChange,
    },
    AddConstraint(ConstraintDefinition),
    DropConstraint {
        name: String,
        if_exists: bool,
        is_cascade: bool,
    },
    RenameConstraint {
        name: String,
        new_name: String,
    },
    ValidateConstraint(String),
    SetReplicaIdentity(super::ReplicaIdentity),
    Partition(super::PartitionAction),
    /// `ENABLE TRIGGER` or `DISABLE TRIGGER`. `name` is `None` for `USER`.
    SetTriggerEnabled {
        name: Option<String>,
        is_enabled: bool,
    },
    SetConstraintDeferral {
        name: String,
        deferral: Deferral,
    },
    SetSequenceOptions(Vec<SequenceOption>),
    /// `ADD ATTRIBUTE`. The other changes to a composite type are those to a column.
    AddField {
        name: String,
        type_name: TypeName,
    },
    AddEnumLabel {
        label: String,
        if_not_exists: bool,
        neighbor: Option<EnumNeighbor>,
    },
    RenameEnumLabel {
        label: String,
        new_label: String,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnChange {
    Rename(String),
    SetType {
        type_name: TypeName,
        collation: Option<Collation>,
        using: Option<Expr>,
    },
    /// `None` for `DROP DEFAULT`.
    SetDefault(Option<Expr>),
    SetNotNull(bool),
    /// `SET STATISTICS`, `SET STORAGE` or `SET COMPRESSION`, which has no effect.
    SetStorageParameter,
    AddIdentity(Identity),
    SetIdentity {
        is_always: Option<bool>,
        options: Vec<SequenceOption>,
    },
    DropIdentity {
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum EnumNeighbor {
    Before(String),
    After(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct DropObjects {
    pub kind: ObjectKind,
    pub names: Vec<QualifiedName>,
    pub if_exists: bool,
    pub is_cascade: bool,
    pub is_concurrent: bool,
    /// The server has built the statement, which may drop the temporary schema of any session.
    pub is_internal: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CommentTarget {
    Object(ObjectKind, QualifiedName),
    Code(CodeObject),
    Column { relation: QualifiedName, name: String },
    Constraint { table: QualifiedName, name: String },
}

/// The action of `ALTER DATABASE`, or a clause of a function. Names and values are as in [`super::SessionStatement::Set`].
#[derive(Clone, Debug, PartialEq)]
pub enum SettingChange {
    /// `values` is empty for `RESET` and `SET ... TO DEFAULT`.
    Set {
        name: String,
        values: Vec<String>,
    },
    SetFromCurrent(String),
    ResetAll,
}
