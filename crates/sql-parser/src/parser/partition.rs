//! `PARTITION BY`, `PARTITION OF`, `ATTACH PARTITION` and `DETACH PARTITION`.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{
    ColumnDefinition, CreateTable, ObjectKind, PartitionAction, PartitionBoundDefinition,
    PartitionClauses, PartitionKeyDefinition, PartitionOf, PartitionStrategy, QualifiedName,
    TypeName,
};

impl Parser<'_> {
    pub(super) fn parse_partition_key(&mut self) -> SqlResult<Option<PartitionKeyDefinition>> {
        use PartitionStrategy::{Hash, List, Range};
        self.parse_clause(&["partition", "by"], |parser| {
            let name = parser.parse_identifier()?;
            let strategy = [Range, List, Hash].into_iter().find(|other| other.get_name() == name);
            let strategy = strategy.ok_or_else(|| {
                sql_error!(INVALID_PARAMETER_VALUE, "unrecognized partitioning strategy \"{name}\"")
            })?;
            let keys = parser.parse_parenthesized_list(Self::parse_index_key)?;
            if keys.iter().any(|key| key.is_descending || key.is_nulls_first) {
                return Err(sql_error!(SYNTAX_ERROR, "a partition key cannot have a sort order"));
            }
            Ok(PartitionKeyDefinition { strategy, keys })
        })
    }

    /// Parses what follows `CREATE TABLE name PARTITION OF`.
    pub(super) fn parse_partition_of(
        &mut self,
        name: QualifiedName,
        if_not_exists: bool,
    ) -> SqlResult<CreateTable> {
        let (table, mut constraints) = (self.parse_name()?, Vec::new());
        let elements = self.parse_optional_list(|parser| {
            if parser.is_at_table_constraint() {
                constraints.push(parser.parse_table_constraint()?);
                return Ok(None);
            }
            let name = parser.parse_identifier()?;
            parser.accept_sequence(&["with", "options"]);
            let type_name =
                TypeName { name: QualifiedName::new("text"), modifiers: vec![], is_array: false };
            let column = ColumnDefinition {
                name,
                type_name,
                collation: None,
                is_nullable: None,
                default: None,
            };
            parser.parse_column_properties(column, &mut constraints).map(Some)
        })?;
        let column_options = elements.into_iter().flatten().collect();
        let parent = Some(PartitionOf { table, column_options, bound: self.parse_bound()? });
        let partitioning = Box::new(PartitionClauses { key: self.parse_partition_key()?, parent });
        let commit_action = self.parse_table_options()?;
        Ok(CreateTable {
            commit_action,
            name,
            if_not_exists,
            elements: Vec::new(),
            constraints,
            partitioning,
        })
    }

    pub(super) fn parse_partition_action(
        &mut self,
        kind: ObjectKind,
    ) -> SqlResult<Option<PartitionAction>> {
        Ok(Some(match kind {
            ObjectKind::Index if self.accept_sequence(&["attach", "partition"]) => {
                PartitionAction::AttachIndex(self.parse_name()?)
            }
            ObjectKind::Table if self.accept_sequence(&["attach", "partition"]) => {
                PartitionAction::AttachTable {
                    name: self.parse_name()?,
                    bound: self.parse_bound()?,
                }
            }
            ObjectKind::Table if self.accept_sequence(&["detach", "partition"]) => {
                let name = self.parse_name()?;
                self.refuse(&["finalize"], "DETACH PARTITION ... FINALIZE")?;
                PartitionAction::DetachTable { name, is_concurrent: self.accept("concurrently") }
            }
            _ => return Ok(None),
        }))
    }

    fn parse_bound(&mut self) -> SqlResult<PartitionBoundDefinition> {
        if self.accept("default") {
            return Ok(PartitionBoundDefinition::Default);
        }
        self.expect_sequence(&["for", "values"])?;
        if self.accept("in") {
            let values = self.parse_parenthesized_list(Self::parse_expression)?;
            return Ok(PartitionBoundDefinition::List(values));
        }
        if self.accept("with") {
            return self.parse_hash_bound();
        }
        self.expect("from")?;
        let lower = self.parse_parenthesized_list(Self::parse_expression)?;
        self.expect("to")?;
        let upper = self.parse_parenthesized_list(Self::parse_expression)?;
        Ok(PartitionBoundDefinition::Range { lower, upper })
    }

    fn parse_hash_bound(&mut self) -> SqlResult<PartitionBoundDefinition> {
        let options = self.parse_parenthesized_list(|parser| {
            let is_modulus =
                parser.expect_choice(&[(&["modulus"], true), (&["remainder"], false)])?;
            let number = u32::try_from(parser.parse_integer::<i32>()?).ok();
            Ok((is_modulus, number.ok_or_else(|| parser.create_syntax_error())?))
        })?;
        match options[..] {
            [(true, modulus), (false, remainder)] | [(false, remainder), (true, modulus)] => {
                Ok(PartitionBoundDefinition::Hash { modulus, remainder })
            }
            _ => Err(sql_error!(
                SYNTAX_ERROR,
                "a hash partition needs one modulus and one remainder"
            )),
        }
    }
}
