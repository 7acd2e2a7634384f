//! `CREATE` (except tables), `DROP`, `TRUNCATE`, `COMMENT`, `VACUUM` and `ANALYZE`.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{
    CommentTarget, CommitAction, CreateIndex, CreateTable, CreateTableAs, CreateView, Definition,
    DropObjects, IndexKeyDefinition, IndexMethod, IndexOptions, ObjectKind, RoleName,
    SequenceOption,
};

const OBJECT_KINDS: &[(&[&str], ObjectKind)] = &[
    (&["schema"], ObjectKind::Schema),
    (&["table"], ObjectKind::Table),
    (&["index"], ObjectKind::Index),
    (&["sequence"], ObjectKind::Sequence),
    (&["view"], ObjectKind::View),
    (&["materialized", "view"], ObjectKind::MaterializedView),
    (&["type"], ObjectKind::Type),
];

/// The first keywords of PostgreSQL's other kinds of object.
#[rustfmt::skip]
const UNSUPPORTED_OBJECT_KINDS: &[&str] = &[
    "access", "aggregate", "cast", "collation", "constraint", "conversion", "database", "default",
    "domain", "event", "extension", "foreign", "function",  "language", "large", "operator",
      "procedural", "procedure",  "routine", "rule",
    "server", "statistics", "subscription", "system", "tablespace", "text", "transform", "trigger",
    "trusted", "user",
];

const STORAGE_PARAMETER_PREFIXES: [&str; 11] = [
    "autovacuum_",
    "autosummarize",
    "fastupdate",
    "pages_per_range",
    "deduplicate_items",
    "fillfactor",
    "log_autovacuum_",
    "oids",
    "parallel_workers",
    "toast",
    "vacuum_",
];

impl Parser<'_> {
    pub(super) fn parse_definition(&mut self) -> SqlResult<Definition> {
        if self.is_at_publication_statement() {
            return self.parse_publication_statement().map(Definition::Publication);
        }
        match self.parse_label()?.as_str() {
            "create" => self.parse_create(),
            "alter" if self.is_at_routine() || self.is_at("domain") => self.parse_alter_code(),
            "alter" if self.accept("database") => self.parse_alter_database(),
            "refresh" => self.parse_refresh(),
            "reindex" => self.parse_reindex(),
            "alter" => self.parse_alter(),
            "do" => self.parse_do(),
            "drop" if self.is_at_code_object() => self.parse_drop_code(),
            "drop" => self.parse_drop().map(Definition::Drop),
            "truncate" => self.parse_truncate(),
            "comment" => self.parse_comment(),
            command => self.parse_maintenance(command == "vacuum"),
        }
    }

    /// Parses the kind of object that follows `command`.
    pub(super) fn parse_object_kind(&mut self, command: &str) -> SqlResult<ObjectKind> {
        self.refuse_keywords(command, UNSUPPORTED_OBJECT_KINDS)?;
        self.expect_choice(OBJECT_KINDS)
    }

    pub(super) fn parse_if_exists(&mut self) -> bool {
        self.accept_sequence(&["if", "exists"])
    }

    pub(super) fn parse_if_not_exists(&mut self) -> bool {
        self.accept_sequence(&["if", "not", "exists"])
    }

    pub(super) fn parse_cascade(&mut self) -> bool {
        !self.accept("restrict") && self.accept("cascade")
    }

    fn parse_create(&mut self) -> SqlResult<Definition> {
        let is_replacing = self.accept_sequence(&["or", "replace"]);
        if matches!(self.peek_symbol(1), "temp" | "temporary") {
            self.accept_any(&["global", "local"]);
        }
        if !self.accept_any(&["temp", "temporary"]) {
            return self.parse_created_object(is_replacing);
        }
        let mut definition = self.parse_created_object(is_replacing)?;
        let (Definition::CreateTable(CreateTable { name, .. })
        | Definition::CreateTableAs(CreateTableAs { name, .. })
        | Definition::CreateView(CreateView { name, .. })
        | Definition::CreateSequence { name, .. }) = &mut definition
        else {
            return Err(self.create_syntax_error());
        };
        if name.schema.get_or_insert_with(|| "pg_temp".to_owned()) != "pg_temp" {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "cannot create temporary relation in non-temporary schema"
            )
            .with_position(name.position.0));
        }
        Ok(definition)
    }

    fn parse_created_object(&mut self, is_replacing: bool) -> SqlResult<Definition> {
        match self.peek_symbol(0) {
            "aggregate" => {
                return self.parse_create_aggregate(is_replacing).map(Definition::CreateAggregate);
            }
            "function" | "procedure" => {
                return self.parse_create_function(is_replacing).map(Definition::CreateFunction);
            }
            "trigger" | "constraint" => {
                return self.parse_create_trigger(is_replacing).map(Definition::CreateTrigger);
            }
            "domain" => return self.parse_create_domain(),
            "extension" => return self.parse_create_extension(),
            _ => {}
        }
        self.refuse_keywords("CREATE", &["recursive"])?;
        // Every table is logged, which gives all that an unlogged one promises.
        self.accept("unlogged");
        let is_unique = self.peek_symbol(1) == "index" && self.accept("unique");
        match self.parse_object_kind("CREATE")? {
            ObjectKind::View => self.parse_create_view(is_replacing).map(Definition::CreateView),
            _ if is_replacing => Err(self.create_syntax_error()),
            ObjectKind::MaterializedView => self.parse_create_materialized_view(),
            ObjectKind::Table => self.parse_create_table(),
            ObjectKind::Index => self.parse_create_index(is_unique).map(Definition::CreateIndex),
            ObjectKind::Type => self.parse_create_type(),
            ObjectKind::Sequence => Ok(Definition::CreateSequence {
                if_not_exists: self.parse_if_not_exists(),
                name: self.parse_name()?,
                options: self.parse_sequence_options()?,
            }),
            ObjectKind::Schema => {
                let if_not_exists = self.parse_if_not_exists();
                let name = self.parse_optional_identifier()?;
                let owner = self.parse_clause(&["authorization"], Self::parse_role_name)?;
                self.refuse_keywords("CREATE SCHEMA with", &["create", "grant"])?;
                let name = match (name, &owner) {
                    (Some(name), _) => name,
                    (None, Some(RoleName::Named(name))) => {
                        crate::lexer::truncate_identifier(name).to_owned()
                    }
                    (None, Some(_)) => {
                        return Err(self.create_unsupported_error("a schema without a name"));
                    }
                    (None, None) => return Err(self.create_syntax_error()),
                };
                Ok(Definition::CreateSchema { name, if_not_exists, owner })
            }
        }
    }

    fn parse_create_type(&mut self) -> SqlResult<Definition> {
        let name = self.parse_name()?;
        if self.accept_sequence(&["as", "("]) {
            let fields = self.parse_list_until(")", |parser| {
                Ok((parser.parse_identifier()?, parser.parse_type_name()?))
            })?;
            return Ok(Definition::CreateComposite { name, fields });
        }
        if !self.accept_sequence(&["as", "enum"]) {
            return Err(self.create_unsupported_error("a base type or a range type"));
        }
        self.expect("(")?;
        Ok(Definition::CreateEnum { name, labels: self.parse_list_until(")", Self::parse_string)? })
    }

    fn parse_create_view(&mut self, is_replacing: bool) -> SqlResult<CreateView> {
        let name = self.parse_name()?;
        let column_names = self.parse_optional_list(Self::parse_identifier)?;
        let options = self
            .parse_clause(&["with"], |parser| parser.parse_view_options(true))?
            .unwrap_or_default();
        self.expect("as")?;
        let (query, text) = self.parse_with_text(Self::parse_query)?;
        self.refuse(&["with"], "WITH CHECK OPTION")?;
        Ok(CreateView { name, options, is_replacing, column_names, query, text: text.to_owned() })
    }

    fn parse_create_index(&mut self, is_unique: bool) -> SqlResult<CreateIndex> {
        let is_concurrent = self.accept("concurrently");
        let if_not_exists = self.parse_if_not_exists();
        let has_name = if_not_exists || !self.is_at("on");
        let name = has_name.then(|| self.parse_identifier()).transpose()?;
        self.expect("on")?;
        let table = self.parse_table_name()?;
        let method = self.parse_clause(&["using"], Self::parse_index_method)?.unwrap_or_default();
        let keys = self.parse_parenthesized_list(Self::parse_index_key)?;
        let included_columns = self.parse_included_columns()?;
        let options = IndexOptions { method, are_nulls_equal: self.parse_null_treatment() };
        self.parse_storage_options()?;
        let predicate = self.parse_clause(&["where"], Self::parse_expression)?;
        Ok(CreateIndex {
            name,
            table,
            is_unique,
            is_concurrent,
            if_not_exists,
            options,
            keys,
            included_columns,
            predicate,
        })
    }

    pub(super) fn parse_index_method(&mut self) -> SqlResult<IndexMethod> {
        let name = self.parse_identifier()?;
        let method = IndexMethod::ALL.into_iter().find(|method| method.get_name() == name);
        method.ok_or_else(|| self.create_unsupported_error(format!("index method \"{name}\"")))
    }

    pub(super) fn parse_index_key(&mut self) -> SqlResult<IndexKeyDefinition> {
        let value = match self.is_at("(") {
            true => self.parse_parenthesized(Self::parse_expression),
            false if self.peek_category(0).is_none() => Err(self.create_syntax_error()),
            false => self.parse_primary(),
        }?;
        let has_collation = self.parse_clause(&["collate"], Self::parse_collation)?.is_some();
        let has_operator_class = self.is_at_identifier() && !self.is_at("nulls");
        let operator_class = has_operator_class.then(|| self.parse_name()).transpose()?;
        let operator_class = operator_class.map(|class| class.name);
        let (is_descending, is_nulls_first) = self.parse_sort_direction();
        Ok(IndexKeyDefinition {
            value,
            has_collation,
            operator_class,
            is_descending,
            is_nulls_first,
        })
    }

    pub(super) fn parse_included_columns(&mut self) -> SqlResult<Vec<String>> {
        match self.accept("include") {
            true => self.parse_parenthesized_list(Self::parse_identifier),
            false => Ok(Vec::new()),
        }
    }

    /// Returns true for `NULLS NOT DISTINCT`.
    pub(super) fn parse_null_treatment(&mut self) -> bool {
        !self.accept_sequence(&["nulls", "distinct"])
            && self.accept_sequence(&["nulls", "not", "distinct"])
    }

    /// Parses `WITH (fillfactor = 90)`, which only tunes PostgreSQL's storage.
    pub(super) fn parse_storage_options(&mut self) -> SqlResult<()> {
        if self.peek_symbol(1) == "(" && self.accept("with") {
            self.parse_storage_parameters()?;
        }
        self.refuse(&["tablespace"], "TABLESPACE")
    }

    /// Like [`parse_storage_options`](Self::parse_storage_options), with `ON COMMIT`.
    pub(super) fn parse_table_options(&mut self) -> SqlResult<Option<CommitAction>> {
        self.refuse(&["using"], "a table access method")?;
        self.parse_storage_options()?;
        let action = self.parse_clause(&["on", "commit"], |parser| {
            parser.expect_choice(&[
                (&["preserve", "rows"], None),
                (&["delete", "rows"], Some(CommitAction::DeleteRows)),
                (&["drop"], Some(CommitAction::Drop)),
            ])
        })?;
        self.parse_storage_options().map(|()| action.flatten())
    }

    pub(super) fn parse_storage_parameters(&mut self) -> SqlResult<()> {
        self.parse_parenthesized_list(Self::parse_storage_parameter).map(drop)
    }

    fn parse_storage_parameter(&mut self) -> SqlResult<()> {
        let position = self.get_position();
        let name = self.parse_name_parts(Self::parse_label)?.join(".");
        let value = self.parse_clause(&["="], Self::parse_option_value)?;
        let is_valid = match value {
            _ if ["buffering", "gin_pending_list_limit", "user_catalog_table"]
                .contains(&&*name) =>
            {
                self.new_syntax = Some("this storage parameter in a function");
                true
            }
            Some(value) if name == "fillfactor" => matches!(value.parse(), Ok(10..=100u8)),
            _ => STORAGE_PARAMETER_PREFIXES.iter().any(|prefix| name.starts_with(prefix)),
        };
        let error = || {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid storage parameter or value for \"{name}\"")
        };
        is_valid.then_some(()).ok_or_else(|| error().with_position(position.0))
    }

    pub(super) fn parse_sequence_options(&mut self) -> SqlResult<Vec<SequenceOption>> {
        std::iter::from_fn(|| self.parse_sequence_option().transpose()).collect()
    }

    pub(super) fn parse_sequence_option(&mut self) -> SqlResult<Option<SequenceOption>> {
        if let Some(option) = self.accept_choice(&[
            (&["cycle"], SequenceOption::Cycle(true)),
            (&["no", "cycle"], SequenceOption::Cycle(false)),
            (&["no", "minvalue"], SequenceOption::Minimum(None)),
            (&["no", "maxvalue"], SequenceOption::Maximum(None)),
            (&["owned", "by", "none"], SequenceOption::OwnedBy(None)),
        ]) {
            return Ok(Some(option));
        }
        Ok(Some(if self.accept("as") {
            SequenceOption::Type(self.parse_type_name()?)
        } else if self.accept("increment") {
            self.accept("by");
            SequenceOption::Increment(self.parse_integer()?)
        } else if self.accept("minvalue") {
            SequenceOption::Minimum(Some(self.parse_integer()?))
        } else if self.accept("maxvalue") {
            SequenceOption::Maximum(Some(self.parse_integer()?))
        } else if self.accept("start") {
            self.accept("with");
            SequenceOption::Start(self.parse_integer()?)
        } else if self.accept("restart") {
            let has_value = self.accept("with") || self.is_at_signed_number();
            SequenceOption::Restart(has_value.then(|| self.parse_integer()).transpose()?)
        } else if self.accept("cache") {
            SequenceOption::Cache(self.parse_integer()?)
        } else if self.accept_sequence(&["owned", "by"]) {
            SequenceOption::OwnedBy(Some(self.parse_qualified_column()?))
        } else if self.accept_sequence(&["sequence", "name"]) {
            SequenceOption::Name(self.parse_name()?)
        } else {
            return Ok(None);
        }))
    }

    fn parse_drop(&mut self) -> SqlResult<DropObjects> {
        let kind = self.parse_object_kind("DROP")?;
        let is_concurrent = kind == ObjectKind::Index && self.accept("concurrently");
        let if_exists = self.parse_if_exists();
        let names = self.parse_list(Self::parse_name)?;
        Ok(DropObjects {
            kind,
            names,
            if_exists,
            is_cascade: self.parse_cascade(),
            is_concurrent,
            is_internal: false,
        })
    }

    fn parse_truncate(&mut self) -> SqlResult<Definition> {
        self.accept("table");
        let tables = self.parse_list(Self::parse_table_name)?;
        let restarts_identity = !self.accept_sequence(&["continue", "identity"])
            && self.accept_sequence(&["restart", "identity"]);
        Ok(Definition::Truncate { tables, restarts_identity, is_cascade: self.parse_cascade() })
    }

    fn parse_comment(&mut self) -> SqlResult<Definition> {
        self.expect("on")?;
        let target = if self.accept("column") {
            let (relation, name) = self.parse_qualified_column()?;
            CommentTarget::Column { relation, name }
        } else if self.accept("constraint") {
            let name = self.parse_identifier()?;
            self.expect("on")?;
            if !matches!(self.peek_symbol(1), "is" | ".") {
                self.refuse(&["domain"], "COMMENT ON a constraint of a domain")?;
            }
            CommentTarget::Constraint { table: self.parse_name()?, name }
        } else if self.is_at_code_object() {
            let kind = self.parse_label()?;
            CommentTarget::Code(self.parse_code_object(&kind)?)
        } else {
            CommentTarget::Object(self.parse_object_kind("COMMENT ON")?, self.parse_name()?)
        };
        Ok(Definition::Comment { target, comment: self.parse_comment_text()? })
    }

    /// Parses `IS` and the text. An empty text removes the comment.
    pub(super) fn parse_comment_text(&mut self) -> SqlResult<Option<String>> {
        self.expect("is")?;
        let comment = (!self.accept("null")).then(|| self.parse_string()).transpose()?;
        Ok(comment.filter(|text| !text.is_empty()))
    }

    fn parse_reindex(&mut self) -> SqlResult<Definition> {
        self.refuse_keywords("REINDEX", &["(", "schema", "database", "system"])?;
        self.expect_choice(&[(&["table"], ()), (&["index"], ())])?;
        self.accept("concurrently");
        Ok(Definition::Reindex { name: self.parse_name()? })
    }

    fn parse_maintenance(&mut self, is_vacuum: bool) -> SqlResult<Definition> {
        self.parse_optional_list(|parser| {
            parser.parse_label()?;
            (!parser.is_at_any(&[",", ")"])).then(|| parser.parse_option_value()).transpose()
        })?;
        while self.accept_any(&["full", "freeze", "verbose", "analyze", "analyse"]) {}
        if self.is_at_statement_end() {
            return Ok(Definition::Maintain { is_vacuum, tables: Vec::new() });
        }
        let tables = self.parse_list(|parser| {
            let table = parser.parse_name()?;
            parser.parse_optional_list(Self::parse_identifier)?;
            Ok(table)
        })?;
        Ok(Definition::Maintain { is_vacuum, tables })
    }
}
