//! Queries that compute each row when it is fetched, on the snapshot of their Bind or `DECLARE`.

use std::sync::Arc;

use celldb_engine::SessionContext;
use celldb_sql_executor::{Plan, RowSink};
use celldb_sql_types::{SqlResult, Value};

use super::Session;
use super::execution::check_independent_of_time_zone;
use super::portals::{Binding, PortalState, SuspendedQuery};
use crate::rows::{ClientSink, Destination};

/// Passes up to `row_limit` rows to `client`, or skips them if there is none.
struct FetchSink<'a> {
    client: Option<ClientSink<'a>>,
    row_limit: u64,
}

impl RowSink for FetchSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.client.as_mut().map_or(Ok(()), |client| client.write_row(row))
    }

    fn get_fetch_limit(&self) -> u64 {
        self.row_limit
    }
}

impl Session {
    /// Precedes a statement that may change rows.
    pub(super) fn preserve_snapshots(&mut self) -> SqlResult<()> {
        while let Some(name) = self.portals.find_bound_query() {
            self.preserve_snapshot(&name)?;
        }
        Ok(())
    }

    /// Keeps the portal `name` from showing later changes, if it is bound to a query that writes no row.
    pub(super) fn preserve_snapshot(&mut self, name: &str) -> SqlResult<()> {
        let portal = self.portals.get_portal("portal", name)?;
        if portal.is_suspendable()
            && let Some(binding) = portal.take_binding()
        {
            self.suspend_portal(name, &binding)?;
        }
        Ok(())
    }

    /// [`Binding::is_suspendable`] must hold.
    pub(super) fn suspend_portal(&mut self, name: &str, binding: &Binding) -> SqlResult<()> {
        let plan = binding.plan.as_ref().expect("a suspendable binding has a plan");
        let state = self.suspend_query(plan, &binding.parameters)?;
        self.portals.get_portal("portal", name).map(|portal| portal.state = state)
    }

    pub(super) fn suspend_query(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
    ) -> SqlResult<PortalState> {
        let transaction = self.block.access_database(&mut self.output.gate)?;
        self.output.gate.record_plan(plan);
        let portal = transaction.open_portal(plan, parameters)?;
        Ok(PortalState::Suspended(Box::new(SuspendedQuery { plan: plan.clone(), portal })))
    }

    /// Precedes a commit, and computes the remaining rows of its cursors `WITH HOLD`.
    pub(super) fn spool_holdable_cursors(&mut self) -> SqlResult<()> {
        while let Some(name) = self.portals.find_suspended_holdable_cursor() {
            let formats = self.portals.get_portal("cursor", &name)?.formats.clone();
            let mut destination = self.create_spooling_destination(formats, 0);
            let (command, _) = self.fetch_rows(&name, None, Some(&mut destination))?;
            let rows = destination.overflow.finish_spool()?;
            self.portals.get_portal("cursor", &name)?.state = PortalState::Open { command, rows };
        }
        Ok(())
    }

    /// Like [`fetch_rows`](Self::fetch_rows), for the `query` that the caller has taken from the portal.
    pub(super) fn continue_query(
        &mut self,
        name: &str,
        mut query: Box<SuspendedQuery>,
        row_limit: Option<u64>,
        destination: Option<&mut Destination>,
    ) -> SqlResult<(&'static str, u64)> {
        let (SuspendedQuery { plan, portal }, row_limit) =
            (&mut *query, row_limit.unwrap_or(u64::MAX));
        let transaction = self.block.access_database(&mut self.output.gate)?;
        self.output.gate.record_plan(plan);
        let (columns, time_zone) = (Some(plan.get_columns()), self.context.get_time_zone());
        let mut client = destination
            .map(|destination| destination.open_sink(&mut self.output, columns, time_zone));
        client.iter_mut().for_each(ClientSink::write_pending_description);
        let row_count = transaction.fetch_rows(portal, &mut FetchSink { client, row_limit })?;
        if self.context.take_time_zone_change() {
            check_independent_of_time_zone(plan)?;
        }
        let command = plan.get_command();
        self.portals.get_portal("cursor", name)?.state = match row_count < row_limit {
            true => PortalState::Open { command, rows: None },
            false => PortalState::Suspended(query),
        };
        Ok((command, row_count))
    }
}
