//! `CREATE TABLE`, column definitions and constraints.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{
    Collation, ColumnDefault, ColumnDefinition, ConstraintDefinition, ConstraintKind, CreateTable,
    CreateTableAs, Deferral, Definition, ForeignKeyDefinition, Identity, IndexOptions,
    LikeProperty, PartitionClauses, QualifiedName, ReferentialAction, TableElement, TypeName,
};

const REFERENTIAL_ACTIONS: &[(&[&str], ReferentialAction)] = &[
    (&["no", "action"], ReferentialAction::NoAction),
    (&["restrict"], ReferentialAction::Restrict),
    (&["cascade"], ReferentialAction::Cascade),
    (&["set", "null"], ReferentialAction::SetNull),
    (&["set", "default"], ReferentialAction::SetDefault),
];

impl Parser<'_> {
    pub(super) fn parse_create_table(&mut self) -> SqlResult<Definition> {
        let if_not_exists = self.parse_if_not_exists();
        let name = self.parse_name()?;
        if self.accept_sequence(&["partition", "of"]) {
            return self.parse_partition_of(name, if_not_exists).map(Definition::CreateTable);
        }
        self.refuse_keywords("CREATE TABLE ...", &["of"])?;
        let has_only_names =
            self.peek_category(1).is_some() && matches!(self.peek_symbol(2), "," | ")");
        if !self.is_at("(") || has_only_names {
            return self.parse_create_table_as(name, if_not_exists).map(Definition::CreateTableAs);
        }
        let (mut elements, mut constraints) = (Vec::new(), Vec::new());
        self.expect("(")?;
        self.parse_list_until(")", |parser| {
            if parser.accept("like") {
                elements.push(parser.parse_like_clause()?);
            } else if parser.is_at_table_constraint() {
                constraints.push(parser.parse_table_constraint()?);
            } else {
                elements
                    .push(TableElement::Column(parser.parse_column_definition(&mut constraints)?));
            }
            Ok(())
        })?;
        let partitioning =
            Box::new(PartitionClauses { key: self.parse_partition_key()?, parent: None });
        self.refuse_keywords("CREATE TABLE ...", &["inherits", "using"])?;
        self.accept_sequence(&["without", "oids"]);
        let commit_action = self.parse_table_options()?;
        Ok(Definition::CreateTable(CreateTable {
            commit_action,
            name,
            if_not_exists,
            elements,
            partitioning,
            constraints,
        }))
    }

    fn parse_like_clause(&mut self) -> SqlResult<TableElement> {
        use LikeProperty::*;
        let (source, mut properties) = (self.parse_name()?, Vec::new());
        while let Some(is_included) =
            self.accept_choice(&[(&["including"], true), (&["excluding"], false)])
        {
            let named_properties: &[LikeProperty] = self.expect_choice(&[
                (&["all"], &[Comments, Constraints, Defaults, Generated, Identity, Indexes][..]),
                (&["comments"], &[Comments]),
                (&["constraints"], &[Constraints]),
                (&["defaults"], &[Defaults]),
                (&["generated"], &[Generated]),
                (&["identity"], &[Identity]),
                (&["indexes"], &[Indexes]),
                (&["compression"], &[]),
                (&["statistics"], &[]),
                (&["storage"], &[]),
            ])?;
            properties.retain(|property| !named_properties.contains(property));
            properties.extend(named_properties.iter().filter(|_| is_included));
        }
        Ok(TableElement::Like { source, properties })
    }

    fn parse_create_table_as(
        &mut self,
        name: QualifiedName,
        if_not_exists: bool,
    ) -> SqlResult<CreateTableAs> {
        let column_names = self.parse_optional_list(Self::parse_identifier)?;
        let commit_action = self.parse_table_options()?;
        self.expect("as")?;
        self.refuse(&["execute"], "CREATE TABLE AS EXECUTE")?;
        let query = self.parse_query()?;
        let has_data = self.parse_data_clause();
        Ok(CreateTableAs { commit_action, name, if_not_exists, column_names, query, has_data })
    }

    /// Parses a column, and appends its key, check and foreign key constraints to `constraints`.
    pub(super) fn parse_column_definition(
        &mut self,
        constraints: &mut Vec<ConstraintDefinition>,
    ) -> SqlResult<ColumnDefinition> {
        let name = self.parse_identifier()?;
        self.parse_column_type(name, constraints)
    }

    pub(super) fn parse_create_domain(&mut self) -> SqlResult<Definition> {
        self.expect("domain")?;
        let (name, mut constraints) = (self.parse_name()?, Vec::new());
        self.accept("as");
        let column = self.parse_column_type("value".to_owned(), &mut constraints)?;
        Ok(Definition::CreateDomain { name, column, constraints })
    }

    /// Parses the type, the default and the constraints of the column `name`.
    fn parse_column_type(
        &mut self,
        name: String,
        constraints: &mut Vec<ConstraintDefinition>,
    ) -> SqlResult<ColumnDefinition> {
        let type_name = self.parse_type_name()?;
        let column =
            ColumnDefinition { name, type_name, collation: None, is_nullable: None, default: None };
        self.parse_column_properties(column, constraints)
    }

    /// Parses the default and the constraints of `column`.
    pub(super) fn parse_column_properties(
        &mut self,
        mut column: ColumnDefinition,
        constraints: &mut Vec<ConstraintDefinition>,
    ) -> SqlResult<ColumnDefinition> {
        self.refuse_keywords("a column with", &["compression", "storage"])?;
        loop {
            let name = self.parse_clause(&["constraint"], Self::parse_identifier)?;
            if let Some(kind) = self.parse_column_constraint_kind(&column.name)? {
                constraints.push(self.parse_constraint_attributes(name, kind)?);
            } else if !self.parse_column_property(&mut column)? {
                return if name.is_some() { Err(self.create_syntax_error()) } else { Ok(column) };
            }
        }
    }

    /// Adds the nullability or the default to `column`, and returns whether there is a property.
    fn parse_column_property(&mut self, column: &mut ColumnDefinition) -> SqlResult<bool> {
        let position = self.get_position();
        let nullability = self.accept_choice(&[(&["null"], true), (&["not", "null"], false)]);
        let problem = if let Some(is_nullable) = nullability {
            let is_conflict = column.is_nullable.replace(is_nullable) == Some(!is_nullable);
            is_conflict.then_some("conflicting NULL/NOT NULL declarations")
        } else if let Some(default) = self.parse_column_default()? {
            column.default.replace(default).map(|_| "multiple default values specified")
        } else {
            let collation = self.parse_column_collation(&column.type_name)?;
            column.collation = collation.or(column.collation);
            return Ok(collation.is_some());
        };
        problem.map_or(Ok(true), |problem| {
            let error = sql_error!(SYNTAX_ERROR, "{problem} for column \"{}\"", column.name);
            Err(error.with_position(position.0))
        })
    }

    /// Parses an optional `COLLATE` for a column of `type_name`.
    pub(super) fn parse_column_collation(
        &mut self,
        type_name: &TypeName,
    ) -> SqlResult<Option<Collation>> {
        let collation = self.parse_clause(&["collate"], Self::parse_collation)?;
        let QualifiedName { name, position, .. } = &type_name.name;
        if collation.is_some() && !matches!(name.as_str(), "text" | "varchar" | "bpchar" | "name") {
            let error =
                sql_error!(DATATYPE_MISMATCH, "collations are not supported by type {name}");
            return Err(error.with_position(position.0));
        }
        Ok(collation)
    }

    fn parse_column_default(&mut self) -> SqlResult<Option<ColumnDefault>> {
        Ok(Some(if self.accept("default") {
            ColumnDefault::Expression(self.parse_restricted_expression()?)
        } else if self.is_at_sequence(&["generated", "always", "as", "("]) {
            self.expect_sequence(&["generated", "always", "as"])?;
            let expression = self.parse_parenthesized(Self::parse_expression)?;
            self.refuse(&["virtual"], "a virtual generated column")?;
            self.expect("stored")?;
            ColumnDefault::Generated(expression)
        } else if self.is_at("generated") {
            ColumnDefault::Identity(self.parse_identity()?)
        } else {
            return Ok(None);
        }))
    }

    pub(super) fn parse_identity(&mut self) -> SqlResult<Identity> {
        let is_always = self.parse_identity_kind()?;
        self.expect_sequence(&["as", "identity"])?;
        let options = match self.is_at("(") {
            true => self.parse_parenthesized(Self::parse_sequence_options)?,
            false => Vec::new(),
        };
        Ok(Identity { is_always, options })
    }

    /// Returns true for `GENERATED ALWAYS` and false for `GENERATED BY DEFAULT`.
    pub(super) fn parse_identity_kind(&mut self) -> SqlResult<bool> {
        self.expect("generated")?;
        self.expect_choice(&[(&["always"], true), (&["by", "default"], false)])
    }

    fn parse_column_constraint_kind(&mut self, column: &str) -> SqlResult<Option<ConstraintKind>> {
        let columns = vec![column.to_owned()];
        Ok(Some(if let Some((is_primary, options)) = self.parse_key_kind()? {
            self.parse_storage_options()?;
            ConstraintKind::Key { is_primary, columns, included_columns: Vec::new(), options }
        } else if self.is_at("references") {
            self.parse_references(columns)?
        } else if self.accept("check") {
            ConstraintKind::Check(self.parse_parenthesized(Self::parse_expression)?)
        } else {
            return Ok(None);
        }))
    }

    /// Returns true for `PRIMARY KEY` and false for `UNIQUE`.
    fn parse_key_kind(&mut self) -> SqlResult<Option<(bool, IndexOptions)>> {
        if self.accept("unique") {
            return Ok(Some((
                false,
                IndexOptions {
                    are_nulls_equal: self.parse_null_treatment(),
                    ..IndexOptions::default()
                },
            )));
        }
        self.parse_clause(&["primary"], |parser| {
            parser.expect("key").map(|()| (true, IndexOptions::default()))
        })
    }

    pub(super) fn is_at_table_constraint(&self) -> bool {
        matches!(
            (self.peek_symbol(0), self.peek_symbol(1)),
            ("constraint" | "check" | "unique" | "primary" | "foreign", _)
                | ("exclude", "(" | "using")
        )
    }

    pub(super) fn parse_table_constraint(&mut self) -> SqlResult<ConstraintDefinition> {
        let name = self.parse_clause(&["constraint"], Self::parse_identifier)?;
        let kind = if let Some((is_primary, options)) = self.parse_key_kind()? {
            self.parse_table_key(is_primary, options)?
        } else if self.accept("exclude") {
            self.parse_exclusion()?
        } else if self.accept("check") {
            ConstraintKind::Check(self.parse_parenthesized(Self::parse_expression)?)
        } else {
            self.expect_sequence(&["foreign", "key"])?;
            let columns = self.parse_parenthesized_list(Self::parse_identifier)?;
            self.parse_references(columns)?
        };
        let mut constraint = self.parse_constraint_attributes(name, kind)?;
        if let ConstraintKind::Check(_) | ConstraintKind::ForeignKey(_) = constraint.kind {
            constraint.is_not_valid = self.accept_sequence(&["not", "valid"]);
        }
        self.refuse(&["not", "valid"], "NOT VALID on a key constraint")?;
        Ok(constraint)
    }

    fn parse_table_key(
        &mut self,
        is_primary: bool,
        options: IndexOptions,
    ) -> SqlResult<ConstraintKind> {
        if let Some(index_name) = self.parse_clause(&["using", "index"], Self::parse_identifier)? {
            return Ok(ConstraintKind::KeyUsingIndex { is_primary, index_name });
        }
        let columns = self.parse_parenthesized_list(Self::parse_identifier)?;
        let included_columns = self.parse_included_columns()?;
        self.parse_storage_options()?;
        Ok(ConstraintKind::Key { is_primary, columns, included_columns, options })
    }

    fn parse_references(&mut self, columns: Vec<String>) -> SqlResult<ConstraintKind> {
        self.expect("references")?;
        let referenced_table = self.parse_name()?;
        let referenced_columns = self.parse_optional_list(Self::parse_identifier)?;
        self.refuse(&["match", "partial"], "MATCH PARTIAL")?;
        let is_match_full =
            !self.accept_sequence(&["match", "simple"]) && self.accept_sequence(&["match", "full"]);
        let mut on_update = self.parse_referential_action("update")?;
        let on_delete = self.parse_referential_action("delete")?;
        if on_update.is_none() {
            on_update = self.parse_referential_action("update")?;
        }
        Ok(ConstraintKind::ForeignKey(ForeignKeyDefinition {
            columns,
            referenced_table,
            referenced_columns,
            is_match_full,
            on_delete: on_delete.unwrap_or(ReferentialAction::NoAction),
            on_update: on_update.unwrap_or(ReferentialAction::NoAction),
            deferral: Deferral::NotDeferrable,
        }))
    }

    fn parse_referential_action(&mut self, event: &str) -> SqlResult<Option<ReferentialAction>> {
        self.parse_clause(&["on", event], |parser| {
            let action = parser.expect_choice(REFERENTIAL_ACTIONS)?;
            parser.refuse(&["("], "a referential action on a subset of the columns")?;
            Ok(action)
        })
    }

    fn parse_constraint_attributes(
        &mut self,
        name: Option<String>,
        mut kind: ConstraintKind,
    ) -> SqlResult<ConstraintDefinition> {
        self.refuse(&["using", "index", "tablespace"], "TABLESPACE")?;
        self.refuse(&["no", "inherit"], "NO INHERIT")?;
        let position = self.get_position();
        match (self.parse_deferral()?, &mut kind) {
            (Deferral::NotDeferrable, _) => {}
            (deferral, ConstraintKind::ForeignKey(key)) => key.deferral = deferral,
            (_, ConstraintKind::Check(_)) => {
                return Err(sql_error!(SYNTAX_ERROR, "misplaced DEFERRABLE clause")
                    .with_position(position.0));
            }
            (deferral, _) => kind = self.make_deferrable(kind, deferral)?,
        }
        Ok(ConstraintDefinition { name, kind, is_not_valid: false })
    }

    pub(super) fn parse_deferral(&mut self) -> SqlResult<Deferral> {
        let deferrability: &[(&[&str], bool)] =
            &[(&["deferrable"], true), (&["not", "deferrable"], false)];
        let is_deferrable = self.accept_choice(deferrability);
        let is_deferred = !self.accept_sequence(&["initially", "immediate"])
            && self.accept_sequence(&["initially", "deferred"]);
        match (is_deferrable.or_else(|| self.accept_choice(deferrability)), is_deferred) {
            (Some(false), true) => Err(self.locate_error(sql_error!(
                SYNTAX_ERROR,
                "constraint declared INITIALLY DEFERRED must be DEFERRABLE"
            ))),
            (_, true) => Ok(Deferral::InitiallyDeferred),
            (Some(true), false) => Ok(Deferral::InitiallyImmediate),
            (_, false) => Ok(Deferral::NotDeferrable),
        }
    }
}
