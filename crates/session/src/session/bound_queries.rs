//! Queries whose first fetch does not directly follow their Bind.

use std::rc::Rc;

use celldb_engine::{QueryReads, TableWatch};
use celldb_sql::Plan;
use celldb_sql_types::{SqlResult, Value};

use super::Session;
use super::commit::Completion;
use super::portals::{Binding, EarlyRun, PortalState};
use crate::rows::Destination;

impl Session {
    /// Precedes a statement that may change rows.
    pub(super) fn preserve_snapshots(&mut self) -> SqlResult<()> {
        while let Some(name) = self.portals.find_bound_query() {
            self.preserve_snapshot(&name)?;
        }
        Ok(())
    }

    /// Keeps the bound query of the portal `name` from showing later changes. It runs now if it has no
    /// side effects. Any other fails at its first fetch if its tables have changed by then.
    pub(super) fn preserve_snapshot(&mut self, name: &str) -> SqlResult<()> {
        let watch = self.block.access_database(&mut self.output.gate)?.watch_tables()?;
        let portal = self.portals.get_portal("portal", name)?;
        let Some(binding) = portal.take_binding() else { return Ok(()) };
        if binding.plan.iter().any(|plan| plan.writes_rows() || plan.has_effects_per_row()) {
            portal.state = PortalState::Bound(Binding { watch: Some(watch), ..binding });
            return Ok(());
        }
        let formats = portal.formats.clone();
        let destination = self.create_spooling_destination(formats, 0);
        let savepoint = self.block.access_database(&mut self.output.gate)?.create_savepoint()?;
        let (result, reads) =
            self.record_reads(|session| Ok(session.start_portal(name, &binding, destination)))?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        let error = transaction.finish_early_run(savepoint, result)?;
        let portal = self.portals.get_portal("portal", name)?;
        if error.is_some() {
            portal.state = PortalState::Failed;
        }
        portal.early_run = Some(Box::new(EarlyRun { binding, watch, reads, error }));
        Ok(())
    }

    /// Precedes each fetch. Binds the portal `name` again if its early run has outdated inputs, and
    /// otherwise raises the error of that run.
    pub(super) fn discard_outdated_run(&mut self, name: &str) -> SqlResult<()> {
        let portal = self.portals.get_portal("cursor", name)?;
        let Some(run) = portal.early_run.take() else { return Ok(()) };
        // An error marks a running portal as failed.
        let state = std::mem::replace(&mut portal.state, PortalState::Running);
        let transaction = self.block.access_database(&mut self.output.gate)?;
        portal.state = match transaction.needs_second_run(&run.watch, &run.reads)? {
            true => PortalState::Bound(run.binding),
            false => run.error.map_or(Ok(state), Err)?,
        };
        Ok(())
    }

    /// Runs `plan`, and fails if it shows a change since the start of `watch`.
    pub(super) fn run_watched_query(
        &mut self,
        (plan, parameters): (&Rc<Plan>, &[Value]),
        watch: &TableWatch,
        destination: &mut Destination,
    ) -> SqlResult<Completion> {
        self.preserve_snapshots()?;
        // The copy does not learn of the query's own writes.
        let watch = watch.clone();
        let transaction = self.block.access_database(&mut self.output.gate)?;
        transaction.check_snapshot_reads(&watch, &QueryReads::from_plan(plan))?;
        let (tag, reads) =
            self.record_reads(|session| session.run_plan(plan, parameters, destination))?;
        self.block.access_database(&mut self.output.gate)?.check_snapshot_reads(&watch, &reads)?;
        Ok(Completion::Command(tag))
    }

    /// Returns the result of `run_query` and the inputs of the query that it runs.
    fn record_reads<T>(
        &mut self,
        run_query: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, QueryReads)> {
        self.block.access_database(&mut self.output.gate)?.start_recording_reads();
        let result = run_query(self);
        let reads = self.block.access_database(&mut self.output.gate)?.stop_recording_reads();
        Ok((result?, reads))
    }
}
