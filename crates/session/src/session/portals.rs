//! Portals and cursors, which share one name space.

use std::rc::Rc;
use std::sync::Arc;

use celldb_quota::{Account, WorkingMemory};
use celldb_sql_catalog::SessionRoles;
use celldb_sql_executor::Plan;
use celldb_sql_types::{SqlResult, Value, sql_error};

use super::statements::{Command, PreparedStatement};
use crate::rows::{Columns, Formats};
use crate::spool::SpoolReader;

const MAX_PORTAL_COUNT: usize = 256;

pub struct Portal {
    name: Box<str>,
    id: u64,
    /// `None` if the statement returns no rows.
    pub columns: Option<Columns>,
    pub formats: Formats,
    pub state: PortalState,
    pub lifetime: Lifetime,
    byte_count: usize,
}

/// The result of a Bind message.
pub struct Binding {
    pub statement: Rc<PreparedStatement>,
    /// The statement's names mean what they meant at the Bind.
    pub plan: Option<Arc<Plan>>,
    /// The roles for which `plan` is compiled.
    pub roles: Option<Arc<SessionRoles>>,
    pub parameters: Vec<Value>,
}

impl Binding {
    /// A modification takes its snapshot at the Execute, and runs to its end.
    pub fn is_suspendable(&self) -> bool {
        matches!(self.statement.command, Command::Data)
            && self.plan.as_ref().is_some_and(|plan| plan.is_suspendable())
    }
}

pub struct SuspendedQuery {
    pub plan: Arc<Plan>,
    pub portal: celldb_engine::Portal,
}

pub enum PortalState {
    /// The statement has not run.
    Bound(Binding),
    /// The statement has run. `command` begins its tag, and `rows` have not been fetched.
    Open { command: &'static str, rows: Option<Box<SpoolReader>> },
    /// The query has its snapshot, and computes each row when it is fetched.
    Suspended(Box<SuspendedQuery>),
    /// The statement or a fetch is running.
    Running,
    /// The statement or a fetch has failed, and its rows are lost.
    Failed,
    /// The statement has run, and returns no rows.
    Finished,
}

impl PortalState {
    /// A portal keeps its statement even if that is closed. A spool charges its own memory.
    fn get_memory_bytes(&self) -> usize {
        let Self::Bound(Binding { statement, parameters, .. }) = self else { return 0 };
        statement.text.len() + parameters.iter().map(Value::get_size).sum::<usize>()
    }
}

impl Portal {
    /// Most portals are unnamed. An empty `Box<str>` points to an unmapped address, on which the
    /// masked load in glibc's AVX-512 `memcmp` takes hundreds of cycles.
    fn has_name(&self, name: &str) -> bool {
        self.name.len() == name.len() && (name.is_empty() || *self.name == *name)
    }

    pub fn is_bound_to_query(&self) -> bool {
        matches!(&self.state, PortalState::Bound(binding) if matches!(binding.statement.command, Command::Data))
    }

    pub fn is_suspendable(&self) -> bool {
        matches!(&self.state, PortalState::Bound(binding) if binding.is_suspendable())
    }

    /// Returns the binding if its statement has not run, and marks it as running.
    pub fn take_binding(&mut self) -> Option<Binding> {
        match std::mem::replace(&mut self.state, PortalState::Running) {
            PortalState::Bound(binding) => Some(binding),
            state => {
                self.state = state;
                None
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    Transaction,
    /// A cursor `WITH HOLD` whose transaction has not committed yet.
    Holdable,
    Held,
}

pub struct PortalTable {
    memory: WorkingMemory,
    portals: Vec<Portal>,
    last_id: u64,
}

impl PortalTable {
    pub fn new(account: &Account) -> Self {
        Self { memory: WorkingMemory::new(account), portals: Vec::new(), last_id: 0 }
    }

    /// Replaces the unnamed portal. Any other `name` must be new.
    pub fn insert(
        &mut self,
        name: &str,
        columns: Option<Columns>,
        formats: Formats,
        state: PortalState,
        lifetime: Lifetime,
    ) -> SqlResult<()> {
        if name.is_empty() {
            self.remove(name);
        }
        let byte_count = name.len() + state.get_memory_bytes();
        let is_exempt = name.is_empty()
            && matches!(&state, PortalState::Bound(binding) if binding.statement.is_exempt_from_quotas());
        if !is_exempt {
            self.check_new_name(name)?;
            self.memory.resize(self.get_total_bytes() + byte_count)?;
        }
        let id = self.allocate_id();
        self.portals.push(Portal {
            name: name.into(),
            id,
            columns,
            formats,
            state,
            lifetime,
            byte_count,
        });
        Ok(())
    }

    pub fn check_new_name(&self, name: &str) -> SqlResult<()> {
        if self.portals.iter().any(|portal| portal.has_name(name)) {
            return Err(sql_error!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists"));
        }
        if self.portals.len() >= MAX_PORTAL_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a session can have at most {MAX_PORTAL_COUNT} portals and cursors"
            ));
        }
        Ok(())
    }

    pub fn find_portal(&mut self, name: &str) -> Option<&mut Portal> {
        self.portals.iter_mut().find(|portal| portal.has_name(name))
    }

    /// `kind` is "portal" or "cursor", for the error message.
    pub fn get_portal(&mut self, kind: &str, name: &str) -> SqlResult<&mut Portal> {
        self.find_portal(name)
            .ok_or_else(|| sql_error!(INVALID_CURSOR_NAME, "{kind} \"{name}\" does not exist"))
    }

    pub fn has_bound_portal(&self) -> bool {
        self.portals.iter().any(|portal| matches!(portal.state, PortalState::Bound(_)))
    }

    /// Returns the name of a portal whose query has no snapshot yet.
    pub fn find_bound_query(&self) -> Option<Box<str>> {
        let portal = self.portals.iter().find(|portal| portal.is_suspendable());
        portal.map(|portal| portal.name.clone())
    }

    /// Returns the name of a cursor `WITH HOLD` that still depends on its transaction.
    pub fn find_suspended_holdable_cursor(&self) -> Option<Box<str>> {
        let is_selected = |portal: &&Portal| {
            portal.lifetime == Lifetime::Holdable
                && matches!(portal.state, PortalState::Suspended(_))
        };
        self.portals.iter().find(is_selected).map(|portal| portal.name.clone())
    }

    pub fn has_held_cursor(&self) -> bool {
        self.count_held_cursors() > 0
    }

    pub fn count_held_cursors(&self) -> usize {
        self.portals.iter().filter(|portal| portal.lifetime == Lifetime::Held).count()
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn get_last_id(&self) -> u64 {
        self.last_id
    }

    pub fn remove(&mut self, name: &str) {
        self.retain(|portal| !portal.has_name(name));
    }

    /// Implements `CLOSE ALL`, which spares the portal that runs it.
    pub fn remove_all(&mut self) {
        self.retain(|portal| matches!(portal.state, PortalState::Running));
    }

    /// Call this after an error.
    pub fn fail_running(&mut self) {
        let states = self.portals.iter_mut().map(|portal| &mut portal.state);
        let running_states = states.filter(|state| matches!(state, PortalState::Running));
        running_states.for_each(|state| *state = PortalState::Failed);
    }

    pub fn remove_after(&mut self, last_id: u64) {
        self.retain(|portal| portal.id <= last_id);
    }

    pub fn commit(&mut self) {
        self.retain(|portal| match portal.lifetime {
            Lifetime::Transaction => false,
            Lifetime::Holdable => !matches!(portal.state, PortalState::Failed),
            Lifetime::Held => true,
        });
        self.portals.iter_mut().for_each(|portal| portal.lifetime = Lifetime::Held);
    }

    pub fn roll_back(&mut self) {
        self.retain(|portal| portal.lifetime == Lifetime::Held);
    }

    fn retain(&mut self, is_kept: impl Fn(&Portal) -> bool) {
        self.portals.retain(is_kept);
        self.memory.shrink_to(self.get_total_bytes());
    }

    fn get_total_bytes(&self) -> usize {
        self.portals.iter().map(|portal| portal.byte_count).sum()
    }
}
