//! `ALTER`.

use celldb_sql_types::SqlResult;

use super::Parser;
use crate::ast::{AlterAction, ColumnChange, Definition, EnumNeighbor, ObjectKind};

impl Parser<'_> {
    pub(super) fn parse_alter(&mut self) -> SqlResult<Definition> {
        let kind = self.parse_object_kind("ALTER")?;
        self.refuse(&["all", "in", "tablespace"], "TABLESPACE")?;
        let if_exists =
            !matches!(kind, ObjectKind::Type | ObjectKind::Schema) && self.parse_if_exists();
        let name = self.parse_table_name()?;
        let actions = match kind {
            _ if self.accept_sequence(&["rename", "to"]) => {
                vec![AlterAction::Rename(self.parse_identifier()?)]
            }
            ObjectKind::Table | ObjectKind::View | ObjectKind::MaterializedView
                if self.accept("rename") =>
            {
                vec![self.parse_member_rename()?]
            }
            _ if let Some(action) = self.parse_partition_action(kind)? => {
                vec![AlterAction::Partition(action)]
            }
            ObjectKind::Table => self.parse_list(Self::parse_table_action)?,
            ObjectKind::Type if self.peek_symbol(1) == "attribute" => {
                self.parse_list(Self::parse_attribute_action)?
            }
            ObjectKind::Type => vec![self.parse_type_action()?],
            ObjectKind::Sequence => match self.parse_sequence_options()? {
                options if options.is_empty() => vec![self.parse_common_action(kind)?],
                options => vec![AlterAction::SetSequenceOptions(options)],
            },
            _ => vec![self.parse_common_action(kind)?],
        };
        Ok(Definition::Alter { kind, name, if_exists, actions })
    }

    /// Parses an action that applies to several kinds of object, and refuses any other.
    fn parse_common_action(&mut self, kind: ObjectKind) -> SqlResult<AlterAction> {
        if let Some(action) = self.parse_security_action(kind)? {
            return Ok(AlterAction::Security(action));
        }
        let has_storage =
            matches!(kind, ObjectKind::Table | ObjectKind::Index | ObjectKind::MaterializedView);
        // Tables have no physical order to maintain.
        if has_storage && self.accept_sequence(&["cluster", "on"]) {
            return self.parse_identifier().map(|_| AlterAction::SetStorageParameters);
        }
        if has_storage && self.accept_sequence(&["set", "without", "cluster"]) {
            return Ok(AlterAction::SetStorageParameters);
        }
        if has_storage && self.peek_symbol(1) == "(" && self.accept_any(&["set", "reset"]) {
            self.parse_storage_parameters()?;
            return Ok(AlterAction::SetStorageParameters);
        }
        #[rustfmt::skip]
        let keywords = [
            "add", "alter", "attach", "cluster", "depends", "detach", "disable", "drop", "enable",
            "force", "inherit", "no", "not", "of", "rename", "replica", "reset", "set",
        ];
        if !self.is_at_any(&keywords) {
            return Err(self.create_syntax_error());
        }
        let (first, second) = (self.peek_symbol(0), self.peek_symbol(1));
        let feature = format!("ALTER {} ... {first} {second}", kind.get_name());
        Err(self.create_unsupported_error(feature.to_ascii_uppercase().trim_end()))
    }

    fn parse_member_rename(&mut self) -> SqlResult<AlterAction> {
        let is_constraint = !self.accept("column") && self.accept("constraint");
        let name = self.parse_identifier()?;
        self.expect("to")?;
        let new_name = self.parse_identifier()?;
        Ok(match is_constraint {
            true => AlterAction::RenameConstraint { name, new_name },
            false => AlterAction::AlterColumn { name, change: ColumnChange::Rename(new_name) },
        })
    }

    fn parse_table_action(&mut self) -> SqlResult<AlterAction> {
        if self.accept("add") {
            self.parse_add_action()
        } else if self.accept("drop") {
            self.parse_drop_action()
        } else if self.accept_sequence(&["validate", "constraint"]) {
            self.parse_identifier().map(AlterAction::ValidateConstraint)
        } else if self.accept_sequence(&["alter", "constraint"]) {
            let name = self.parse_identifier()?;
            Ok(AlterAction::SetConstraintDeferral { name, deferral: self.parse_deferral()? })
        } else if self.peek_symbol(1) == "trigger"
            && let Some(is_enabled) = self
                .accept_choice(&[(&["enable", "trigger"], true), (&["disable", "trigger"], false)])
        {
            if !is_enabled {
                self.refuse(&["all"], "DISABLE TRIGGER ALL, which disables foreign keys,")?;
            }
            let name = (!self.accept_any(&["user", "all"]))
                .then(|| self.parse_identifier())
                .transpose()?;
            Ok(AlterAction::SetTriggerEnabled { name, is_enabled })
        } else if self.accept("alter") {
            self.accept("column");
            let name = self.parse_identifier()?;
            let change = match self.peek_symbol(1) {
                "statistics" | "storage" | "compression" if self.is_at("set") => {
                    self.parse_column_tuning()
                }
                _ => self.parse_column_change(),
            }?;
            Ok(AlterAction::AlterColumn { name, change })
        } else if self.accept_sequence(&["replica", "identity"]) {
            self.parse_replica_identity().map(AlterAction::SetReplicaIdentity)
        } else if self.accept_sequence(&["set", "logged"])
            || self.accept_sequence(&["set", "unlogged"])
        {
            Ok(AlterAction::SetStorageParameters)
        } else {
            self.parse_common_action(ObjectKind::Table)
        }
    }

    fn parse_add_action(&mut self) -> SqlResult<AlterAction> {
        if self.is_at_table_constraint() {
            return self.parse_table_constraint().map(AlterAction::AddConstraint);
        }
        self.accept("column");
        let if_not_exists = self.parse_if_not_exists();
        let mut constraints = Vec::new();
        let column = self.parse_column_definition(&mut constraints)?;
        Ok(AlterAction::AddColumn { column, constraints, if_not_exists })
    }

    fn parse_drop_action(&mut self) -> SqlResult<AlterAction> {
        let is_constraint = !self.accept("column") && self.accept("constraint");
        let if_exists = self.parse_if_exists();
        let name = self.parse_identifier()?;
        let is_cascade = self.parse_cascade();
        Ok(match is_constraint {
            true => AlterAction::DropConstraint { name, if_exists, is_cascade },
            false => AlterAction::DropColumn { name, if_exists, is_cascade },
        })
    }

    fn parse_column_tuning(&mut self) -> SqlResult<ColumnChange> {
        self.expect("set")?;
        if self.accept_sequence(&["compression", "default"]) {
            self.new_syntax = Some("SET COMPRESSION DEFAULT in a function");
            return Ok(ColumnChange::SetStorageParameter);
        }
        self.parse_label()?;
        self.parse_option_value().map(|_| ColumnChange::SetStorageParameter)
    }

    fn parse_column_change(&mut self) -> SqlResult<ColumnChange> {
        if let Some(change) = self.accept_choice(&[
            (&["drop", "default"], ColumnChange::SetDefault(None)),
            (&["set", "not", "null"], ColumnChange::SetNotNull(true)),
            (&["drop", "not", "null"], ColumnChange::SetNotNull(false)),
        ]) {
            return Ok(change);
        }
        if self.accept("type") || self.accept_sequence(&["set", "data", "type"]) {
            let type_name = self.parse_type_name()?;
            let collation = self.parse_column_collation(&type_name)?;
            let using = self.parse_clause(&["using"], Self::parse_expression)?;
            Ok(ColumnChange::SetType { type_name, collation, using })
        } else if self.accept_sequence(&["set", "default"]) {
            Ok(ColumnChange::SetDefault(Some(self.parse_expression()?)))
        } else if self.accept("add") {
            self.parse_identity().map(ColumnChange::AddIdentity)
        } else if self.accept_sequence(&["drop", "identity"]) {
            Ok(ColumnChange::DropIdentity { if_exists: self.parse_if_exists() })
        } else {
            self.refuse(&["drop", "expression"], "ALTER COLUMN ... DROP EXPRESSION")?;
            self.refuse_keywords("ALTER COLUMN ...", &["reset", "options"])?;
            self.parse_identity_change()
        }
    }

    fn parse_identity_change(&mut self) -> SqlResult<ColumnChange> {
        let (mut is_always, mut options) = (None, Vec::new());
        while self.is_at("restart") || self.accept("set") {
            self.refuse_keywords(
                "ALTER COLUMN ... SET",
                &["statistics", "storage", "compression", "("],
            )?;
            match self.parse_sequence_option()? {
                Some(option) => options.push(option),
                None => is_always = Some(self.parse_identity_kind()?),
            }
        }
        if is_always.is_none() && options.is_empty() {
            return Err(self.create_syntax_error());
        }
        Ok(ColumnChange::SetIdentity { is_always, options })
    }

    /// Parses a change to a field of a composite type, as the same change to a column.
    fn parse_attribute_action(&mut self) -> SqlResult<AlterAction> {
        let action = if self.accept_sequence(&["add", "attribute"]) {
            let name = self.parse_identifier()?;
            AlterAction::AddField { name, type_name: self.parse_type_name()? }
        } else if self.accept_sequence(&["drop", "attribute"]) {
            let if_exists = self.parse_if_exists();
            AlterAction::DropColumn { name: self.parse_identifier()?, if_exists, is_cascade: false }
        } else if self.accept_sequence(&["rename", "attribute"]) {
            let name = self.parse_identifier()?;
            self.expect("to")?;
            AlterAction::AlterColumn {
                name,
                change: ColumnChange::Rename(self.parse_identifier()?),
            }
        } else {
            self.expect_sequence(&["alter", "attribute"])?;
            let name = self.parse_identifier()?;
            self.accept_sequence(&["set", "data"]);
            self.expect("type")?;
            let type_name = self.parse_type_name()?;
            let change = ColumnChange::SetType { type_name, collation: None, using: None };
            AlterAction::AlterColumn { name, change }
        };
        self.refuse(&["collate"], "a field with COLLATE")?;
        self.accept_any(&["cascade", "restrict"]);
        Ok(action)
    }

    fn parse_type_action(&mut self) -> SqlResult<AlterAction> {
        if self.accept_sequence(&["rename", "value"]) {
            let label = self.parse_string()?;
            self.expect("to")?;
            return Ok(AlterAction::RenameEnumLabel { label, new_label: self.parse_string()? });
        }
        if !self.accept_sequence(&["add", "value"]) {
            return self.parse_common_action(ObjectKind::Type);
        }
        let if_not_exists = self.parse_if_not_exists();
        let label = self.parse_string()?;
        let neighbor = match self.parse_clause(&["before"], Self::parse_string)? {
            Some(neighbor) => Some(EnumNeighbor::Before(neighbor)),
            None => self.parse_clause(&["after"], Self::parse_string)?.map(EnumNeighbor::After),
        };
        Ok(AlterAction::AddEnumLabel { label, if_not_exists, neighbor })
    }
}
