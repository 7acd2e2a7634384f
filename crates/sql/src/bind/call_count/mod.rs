//! Accepts a call with side effects only where it is known to run as often as in PostgreSQL.
//!
//! The check walks a bound statement from its result down to its calls. Each step derives the
//! [`Position`] of a part from that of the whole, and adds a [`Mismatch`] unless both executors are
//! known to evaluate the part equally. A call in a position with a mismatch is refused.

mod conditions;
mod expression;
mod inlining;
mod planner;
mod query;

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_types::{SqlError, SqlResult};

use super::Binder;
use crate::catalog::Oid;
use crate::routine::{Callee, has_side_effect};
use crate::tree::{
    Action, CallRestrictions, CommonTable, EarlyEffects, Expr, FromItem, InsertSource,
    Modification, Query, Select, SourceId, Step,
};

/// A reason why two executors may make different calls.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mismatch {
    /// False if PostgreSQL's own plans differ. Only functions that write rows are refused then.
    is_certain: bool,
    construct: &'static str,
}

impl Mismatch {
    fn in_every_plan(construct: &'static str) -> Option<Self> {
        Some(Self { is_certain: true, construct })
    }

    fn in_some_plans(construct: &'static str) -> Option<Self> {
        Some(Self { is_certain: false, construct })
    }
}

/// How many rows of a query its reader takes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    #[default]
    All,
    /// Both executors stop after the same row.
    Prefix,
    Unequal(Mismatch),
}

impl Demand {
    fn find_mismatch(self) -> Option<Mismatch> {
        if let Self::Unequal(mismatch) = self { Some(mismatch) } else { None }
    }

    /// Returns the demand below a step that passes on all rows, but may compute them in advance.
    fn require_all(self, mismatch: Option<Mismatch>) -> Self {
        match (self, mismatch) {
            (Self::All, _) | (_, None) => self,
            (_, Some(mismatch)) => self.max(Self::Unequal(mismatch)),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    /// One executor may evaluate the part while the other never does.
    start_mismatch: Option<Mismatch>,
    /// The numbers of evaluations may differ, which does not affect a subplan that runs once.
    count_mismatch: Option<Mismatch>,
    demand: Demand,
    /// The data decides whether the part is evaluated.
    is_conditional: bool,
    /// The number of enclosing queries that start again for each outer row.
    loop_depth: usize,
    /// PostgreSQL may merge the query into a join.
    is_joined: bool,
    /// SQLite may merge the query into the nullable side of a join.
    is_nullable: bool,
    /// SQLite may merge the query into one that has a guard, and test its own guards first.
    is_guarded: bool,
    /// SQLite may merge the query into one with `DISTINCT`, and then omit a join.
    is_distinct: bool,
    /// The reader is `EXISTS`, for which SQLite computes no outputs.
    skips_outputs: bool,
    /// The part is in or below a condition that may reject rows after the last one that is read.
    is_in_early_condition: bool,
    /// One bit for each of the first outputs that no outer query reads.
    unread_outputs: u64,
    /// The part is in an operand of a join or of `IN`, inside the nearest `WITH` query.
    is_in_operand: bool,
    /// The number of common tables in scope at an enclosing output that nothing reads.
    unread_table_count: usize,
}

impl Position {
    fn add_start_mismatch(self, mismatch: Option<Mismatch>) -> Self {
        Self { start_mismatch: self.start_mismatch.max(mismatch), ..self }
    }

    fn add_count_mismatch(self, mismatch: Option<Mismatch>) -> Self {
        Self { count_mismatch: self.count_mismatch.max(mismatch), ..self }
    }

    /// With two levels, the join order decides too often whether and how far an operand is read.
    fn enter_operand(self) -> Self {
        let mismatch = Mismatch::in_some_plans("in a join inside another join or IN");
        Self { is_in_operand: true, ..self }
            .add_start_mismatch(mismatch.filter(|_| self.is_in_operand))
    }

    /// Returns the position of what is evaluated completely, each time that the query starts.
    fn enter_start(self) -> Self {
        let Self {
            start_mismatch,
            count_mismatch,
            is_conditional,
            loop_depth,
            is_in_early_condition,
            is_in_operand,
            unread_table_count,
            ..
        } = self;
        Self {
            start_mismatch,
            count_mismatch,
            is_conditional,
            loop_depth,
            is_in_early_condition,
            is_in_operand,
            unread_table_count,
            ..Self::default()
        }
    }

    /// Returns the position of what is evaluated for each row that `demand` reaches.
    fn enter_row(self, demand: Demand) -> Self {
        self.enter_start().add_count_mismatch(demand.find_mismatch())
    }

    fn enter_branch(self) -> Self {
        Self { is_conditional: true, ..self }
    }
}

/// An outer condition that PostgreSQL may move into a query.
#[derive(Clone)]
struct OuterCondition {
    output_indexes: Vec<usize>,
    /// SQLite applies it only to the query's result.
    is_blocked: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    None,
    /// A sequence, a setting, a notification or an advisory lock.
    Session,
    Rows,
}

#[derive(Clone, Copy)]
struct DefinedTable<'q> {
    table: &'q CommonTable,
    loop_depth: usize,
}

struct Checker<'q, 'a> {
    binder: &'q Binder<'a>,
    /// The query whose rows the statement returns or inserts.
    result: Option<&'q Select>,
    /// The common tables in scope, innermost last.
    tables: Vec<DefinedTable<'q>>,
    /// The common tables whose definitions are being checked.
    open_table_ids: Vec<SourceId>,
    function_effects: BTreeMap<Oid, Effect>,
    checked_tables: BTreeSet<(*const CommonTable, Position)>,
    checked_subplans: BTreeSet<(usize, Position)>,
    /// The subplans that one reader reads to their end, so that the others may stop anywhere.
    complete_subplans: BTreeSet<usize>,
    /// The outputs of merged subqueries that PostgreSQL replaces with a value that reads no row.
    constant_columns: Vec<planner::ConstantColumn>,
    verdict: Verdict,
}

#[derive(Default)]
struct Verdict {
    first_mismatch: Option<Mismatch>,
    /// A writing call with a mismatch has [`Position::is_in_early_condition`].
    has_early_condition: bool,
    /// See [`CallRestrictions::read_only_calls`].
    read_only_calls: BTreeMap<Oid, &'static str>,
}

/// Returns the error for a call with side effects in the position `construct`.
pub(crate) fn create_position_error(construct: &str) -> SqlError {
    SqlError::unsupported(format!("a function with side effects {construct}")).with_hint(
        "Call it in the select list of a query that chooses its rows first. If it only reads, declare it STABLE.",
    )
}

impl Binder<'_> {
    /// Fails unless each call with side effects in a statement runs as often as in PostgreSQL.
    /// Returns the conditions under which that holds.
    pub(super) fn check_call_counts(
        &self,
        main: &Step,
        tables: &[CommonTable],
    ) -> SqlResult<CallRestrictions> {
        if !self.may_call_effects() {
            return Ok(CallRestrictions::default());
        }
        let complete = self.check_statement(main, tables, Demand::All)?;
        if let Some(mismatch) = complete.first_mismatch {
            return Err(create_position_error(mismatch.construct));
        }
        let partial = match main {
            Step::Query(_) => self.check_statement(main, tables, Demand::Prefix)?,
            Step::Modification(_) => Verdict::default(),
        };
        let has_early_dynamic_call =
            partial.read_only_calls.keys().any(|id| !complete.read_only_calls.contains_key(id));
        let early_effects = match partial.has_early_condition {
            true => Some(EarlyEffects::InCondition),
            false => (partial.first_mismatch.is_some() || has_early_dynamic_call)
                .then_some(EarlyEffects::InOutputs),
        };
        Ok(CallRestrictions {
            early_effects,
            read_only_calls: complete.read_only_calls.into_iter().collect(),
        })
    }

    fn check_statement(
        &self,
        main: &Step,
        tables: &[CommonTable],
        demand: Demand,
    ) -> SqlResult<Verdict> {
        let mut checker = Checker {
            binder: self,
            result: main.find_source_query().and_then(Query::as_select),
            tables: tables.iter().map(|table| DefinedTable { table, loop_depth: 0 }).collect(),
            open_table_ids: Vec::new(),
            function_effects: BTreeMap::new(),
            checked_tables: BTreeSet::new(),
            checked_subplans: BTreeSet::new(),
            complete_subplans: BTreeSet::new(),
            constant_columns: Vec::new(),
            verdict: Verdict::default(),
        };
        loop {
            let complete_count = checker.complete_subplans.len();
            for table in &self.stored_tables {
                checker.check_step(&table.step, Demand::All)?;
            }
            checker.check_step(main, demand)?;
            // A partial reader may have preceded the complete one.
            if (checker.verdict.first_mismatch.is_none()
                && checker.verdict.read_only_calls.is_empty())
                || checker.complete_subplans.len() == complete_count
            {
                return Ok(checker.verdict);
            }
            checker.verdict = Verdict::default();
            checker.checked_tables.clear();
            checker.checked_subplans.clear();
        }
    }
}

impl<'q> Checker<'q, '_> {
    fn find_effect(&mut self, callee: &Callee) -> Effect {
        let binder = self.binder;
        let Some(function) = binder.find_user_function(callee) else {
            return if has_side_effect(callee.get_name()) { Effect::Session } else { Effect::None };
        };
        *self.function_effects.entry(function.id).or_insert_with(|| {
            if binder.catalog.has_visible_write(function) {
                Effect::Rows
            } else if binder.catalog.may_reach_word(function, has_side_effect) {
                Effect::Session
            } else {
                Effect::None
            }
        })
    }

    fn check_call(&mut self, callee: &Callee, position: Position) {
        if let Some(mismatch) = position.start_mismatch.max(position.count_mismatch) {
            let min_effect = if mismatch.is_certain { Effect::Session } else { Effect::Rows };
            let effect = self.find_effect(callee);
            if effect >= min_effect {
                self.verdict.first_mismatch.get_or_insert(mismatch);
                self.verdict.has_early_condition |=
                    position.is_in_early_condition && effect == Effect::Rows;
            } else if let Some(function) = self.binder.find_user_function(callee)
                && !self.verdict.read_only_calls.contains_key(&function.id)
                && self.binder.catalog.may_write_rows(function)
            {
                self.verdict.read_only_calls.insert(function.id, mismatch.construct);
            }
        }
    }

    fn check_step(&mut self, step: &'q Step, demand: Demand) -> SqlResult<()> {
        match step {
            Step::Query(query) => {
                self.check_query(query, Position { demand, ..Position::default() }, &[])
            }
            Step::Modification(modification) => self.check_modification(modification),
        }
    }

    fn check_modification(&mut self, modification: &'q Modification) -> SqlResult<()> {
        let mut source_ids = vec![SourceId::TARGET, SourceId::EXCLUDED];
        let mut values: Vec<&Expr> = modification.returning.iter().collect();
        match &modification.action {
            Action::Insert { source, on_conflict } => {
                match source {
                    InsertSource::Values(rows) => {
                        for value in rows.iter().flatten() {
                            self.check_expr(value, Position::default(), &[])?;
                        }
                    }
                    InsertSource::Query { query, row, .. } => {
                        self.check_query(query, Position::default(), &[])?;
                        values.extend(row);
                    }
                }
                for update in on_conflict.iter().flat_map(|on_conflict| &on_conflict.update) {
                    values.extend(update.assignments.iter().map(|assignment| &assignment.value));
                    values.extend(&update.filter);
                }
            }
            Action::Update { search, .. } | Action::Delete { search } => {
                let target =
                    FromItem::Table { id: SourceId::TARGET, table_id: modification.table_id };
                if let Action::Update { assignments, .. } = &modification.action {
                    values.extend(assignments.iter().map(|assignment| &assignment.value));
                }
                let mut scan = planner::Scan::new(&search.joined, Some(&target), &search.filter);
                scan.readers.clone_from(&values);
                self.check_scan(&search.joined, &scan, Position::default())?;
                source_ids.extend(scan.source_ids);
            }
        }
        let position = Position::default().enter_branch();
        values.into_iter().try_for_each(|value| self.check_expr(value, position, &source_ids))
    }

    /// Checks a reader of the subplan `index`, which runs once and to its end.
    fn check_shared_subplan(
        &mut self,
        index: usize,
        reader: Position,
        conditions: &[OuterCondition],
    ) -> SqlResult<()> {
        let mismatch = Mismatch::in_every_plan("in a subquery that its reader may stop early");
        let mut position = Position {
            start_mismatch: reader.start_mismatch,
            demand: reader.demand.require_all(mismatch),
            is_conditional: reader.is_conditional,
            ..Position::default()
        };
        if position == Position::default() {
            self.complete_subplans.insert(index);
        } else if self.complete_subplans.contains(&index) {
            position = Position::default();
        }
        position.is_joined = reader.is_joined;
        position.is_in_early_condition = reader.is_in_early_condition;
        if self.binder.subplans[index].subplan.is_subquery {
            let Position { is_in_operand, unread_outputs, unread_table_count, .. } = reader;
            position = Position { is_in_operand, unread_outputs, unread_table_count, ..position };
        }
        if self.checked_subplans.insert((index, position)) {
            // A recursive query keeps its id in the subplan.
            let open_table_ids = std::mem::take(&mut self.open_table_ids);
            self.check_query(self.get_subplan_query(index), position, conditions)?;
            self.open_table_ids = open_table_ids;
        }
        Ok(())
    }

    fn get_subplan_query(&self, index: usize) -> &'q Query {
        &self.binder.subplans[index].subplan.query
    }

    fn check_common_table(&mut self, id: SourceId, reader: Position) -> SqlResult<()> {
        let index = self.tables.iter().rposition(|defined| defined.table.id == id);
        let Some(index) = index.filter(|_| !self.open_table_ids.contains(&id)) else {
            return Ok(());
        };
        let DefinedTable { table, loop_depth } = self.tables[index];
        let mut position = Position {
            skips_outputs: false,
            is_joined: false,
            is_in_operand: false,
            unread_table_count: 0,
            ..reader
        };
        // Each planner keeps other unread outputs that only read a common table.
        if self.tables.iter().take(reader.unread_table_count).any(|defined| defined.table.id == id)
        {
            let mismatch = Mismatch::in_some_plans("in a WITH query that an unused output reads");
            position = position.add_start_mismatch(mismatch);
        }
        let is_streamed = table.query.as_select().is_some_and(|select: &Select| select.is_barrier)
            && table.is_materialized == Some(false);
        if !is_streamed {
            let mismatch =
                Mismatch::in_every_plan("in a WITH query that its reader may stop early");
            position.demand = position.demand.require_all(mismatch);
        }
        if position.loop_depth > loop_depth {
            position = position.add_count_mismatch(Mismatch::in_every_plan(
                "in a correlated WITH query that a subquery reads",
            ));
        }
        if self.checked_tables.insert((table, position)) {
            let later_tables = self.tables.split_off(index + 1);
            self.open_table_ids.push(id);
            self.check_query(&table.query, position, &[])?;
            self.open_table_ids.pop();
            self.tables.extend(later_tables);
        }
        Ok(())
    }
}
