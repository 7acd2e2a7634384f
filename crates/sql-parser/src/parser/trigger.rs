//! `CREATE TRIGGER`.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{CreateTrigger, TransitionTables, TriggerOperation};

const OPERATIONS: &[(&[&str], TriggerOperation)] = &[
    (&["insert"], TriggerOperation::Insert),
    (&["delete"], TriggerOperation::Delete),
    (&["update"], TriggerOperation::Update),
    (&["truncate"], TriggerOperation::Truncate),
];

impl Parser<'_> {
    pub(super) fn parse_create_trigger(&mut self, is_replacing: bool) -> SqlResult<CreateTrigger> {
        let is_constraint = self.accept("constraint");
        self.expect("trigger")?;
        let name = self.parse_identifier()?;
        self.refuse(&["instead"], "an INSTEAD OF trigger")?;
        let is_before = !is_constraint && self.accept("before");
        if !is_before {
            self.expect("after")?;
        }
        let (operations, columns) = self.parse_trigger_operations()?;
        self.expect("on")?;
        let table = self.parse_name()?;
        self.refuse_keywords("a trigger with", &["from"])?;
        let deferral = is_constraint.then(|| self.parse_deferral()).transpose()?;
        let has_transition_tables = !is_constraint && self.accept("referencing");
        let transition_tables =
            has_transition_tables.then(|| self.parse_transition_tables()).transpose()?;
        let is_per_row = self.parse_clause(&["for"], |parser| {
            parser.accept("each");
            parser.expect_choice(&[(&["row"], true), (&["statement"], false)])
        })? == Some(true);
        if is_constraint && !is_per_row {
            return Err(self.create_syntax_error());
        }
        let condition = self.parse_clause(&["when"], |parser| {
            parser.parse_parenthesized(|parser| {
                Ok(parser.parse_with_text(Self::parse_expression)?.1.to_owned())
            })
        })?;
        self.expect_choice(&[(&["execute", "function"], ()), (&["execute", "procedure"], ())])?;
        let function = self.parse_name_from(Self::parse_function_name)?;
        self.expect("(")?;
        let arguments = self.parse_list_until(")", Self::parse_option_value)?;
        Ok(CreateTrigger {
            name,
            table,
            is_replacing,
            is_before,
            is_per_row,
            operations,
            columns,
            condition,
            deferral,
            transition_tables: transition_tables.unwrap_or_default(),
            function,
            arguments,
        })
    }

    fn parse_transition_tables(&mut self) -> SqlResult<TransitionTables> {
        let mut tables = TransitionTables::default();
        while tables.is_empty() || self.is_at_any(&["old", "new"]) {
            let is_old = self.expect_choice(&[(&["old"], true), (&["new"], false)])?;
            self.refuse(&["row"], "ROW in the REFERENCING clause")?;
            self.expect("table")?;
            self.accept("as");
            let name = if is_old { &mut tables.old_name } else { &mut tables.new_name };
            if name.replace(self.parse_identifier()?).is_some() {
                return Err(sql_error!(
                    INVALID_OBJECT_DEFINITION,
                    "a transition table cannot be specified multiple times"
                ));
            }
        }
        Ok(tables)
    }

    /// Returns the operations in ascending order, and the columns of `UPDATE OF`.
    fn parse_trigger_operations(&mut self) -> SqlResult<(Vec<TriggerOperation>, Vec<String>)> {
        let (mut operations, mut columns) = (Vec::new(), Vec::new());
        while operations.is_empty() || self.accept("or") {
            let operation = self.expect_choice(OPERATIONS)?;
            let Err(index) = operations.binary_search(&operation) else {
                return Err(self.create_syntax_error());
            };
            operations.insert(index, operation);
            if operation == TriggerOperation::Update {
                columns = self.parse_list_clause(&["of"], Self::parse_identifier)?;
            }
        }
        Ok((operations, columns))
    }
}
