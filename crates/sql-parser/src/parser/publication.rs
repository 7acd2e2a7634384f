//! `CREATE`, `ALTER` and `DROP PUBLICATION`, and `REPLICA IDENTITY`.

use celldb_sql_types::SqlResult;

use super::Parser;
use crate::ast::{
    PublicationChange, PublicationOption, PublicationStatement, PublishedObject, ReplicaIdentity,
};

impl Parser<'_> {
    pub(super) fn is_at_publication_statement(&self) -> bool {
        self.is_at_sequence(&["comment", "on", "publication"])
            || (self.is_at_any(&["create", "alter", "drop"])
                && self.peek_symbol(1) == "publication")
    }

    pub(super) fn parse_publication_statement(&mut self) -> SqlResult<PublicationStatement> {
        let command = self.parse_label()?;
        self.accept("on");
        self.expect("publication")?;
        if command == "drop" {
            let if_exists = self.parse_if_exists();
            let names = self.parse_list(Self::parse_identifier)?;
            self.parse_cascade();
            return Ok(PublicationStatement::Drop { names, if_exists });
        }
        let name = self.parse_identifier()?;
        let change = match command.as_str() {
            "create" => {
                let has_all_tables = self.accept_sequence(&["for", "all", "tables"]);
                let has_objects = !has_all_tables && self.accept("for");
                let objects = has_objects.then(|| self.parse_published_objects()).transpose()?;
                let options = self.parse_clause(&["with"], Self::parse_publication_options)?;
                let (objects, options) = (objects.unwrap_or_default(), options.unwrap_or_default());
                return Ok(PublicationStatement::Create { name, has_all_tables, objects, options });
            }
            "comment" => {
                self.expect("is")?;
                let comment = (!self.accept("null")).then(|| self.parse_string()).transpose()?;
                PublicationChange::Comment(comment.filter(|text| !text.is_empty()))
            }
            _ => self.parse_publication_change()?,
        };
        Ok(PublicationStatement::Alter { name, change })
    }

    fn parse_publication_change(&mut self) -> SqlResult<PublicationChange> {
        if self.accept_sequence(&["rename", "to"]) {
            self.parse_identifier().map(PublicationChange::Rename)
        } else if self.accept_sequence(&["owner", "to"]) {
            self.parse_label().map(|_| PublicationChange::SetOwner)
        } else if self.accept("add") {
            self.parse_published_objects().map(PublicationChange::Add)
        } else if self.accept("drop") {
            self.parse_published_objects().map(PublicationChange::Drop)
        } else {
            self.expect("set")?;
            match self.is_at("(") {
                true => self.parse_publication_options().map(PublicationChange::SetOptions),
                false => self.parse_published_objects().map(PublicationChange::Set),
            }
        }
    }

    fn parse_publication_options(&mut self) -> SqlResult<Vec<PublicationOption>> {
        self.parse_parenthesized_list(|parser| {
            Ok((parser.parse_label()?, parser.parse_clause(&["="], Self::parse_option_value)?))
        })
    }

    /// An element without keywords has the kind of the previous one.
    fn parse_published_objects(&mut self) -> SqlResult<Vec<PublishedObject>> {
        const KINDS: &[(&[&str], bool)] =
            &[(&["table"], false), (&["tables", "in", "schema"], true)];
        let (mut objects, mut is_schema) = (Vec::new(), self.expect_choice(KINDS)?);
        loop {
            objects.push(match is_schema {
                true if self.accept("current_schema") => PublishedObject::Schema(None),
                true => PublishedObject::Schema(Some(self.parse_identifier()?)),
                false => {
                    let name = self.parse_table_name()?;
                    let column_names = self.parse_optional_list(Self::parse_identifier)?;
                    self.refuse(&["where"], "a row filter in a publication")?;
                    PublishedObject::Table { name, column_names }
                }
            });
            if !self.accept(",") {
                return Ok(objects);
            }
            is_schema = self.accept_choice(KINDS).unwrap_or(is_schema);
        }
    }

    pub(super) fn parse_replica_identity(&mut self) -> SqlResult<ReplicaIdentity> {
        if self.accept_sequence(&["using", "index"]) {
            return self.parse_identifier().map(ReplicaIdentity::Index);
        }
        self.expect_choice(&[
            (&["default"], ReplicaIdentity::Default),
            (&["full"], ReplicaIdentity::Full),
            (&["nothing"], ReplicaIdentity::Nothing),
        ])
    }
}
