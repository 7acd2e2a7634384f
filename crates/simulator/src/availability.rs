//! Liveness while faults last: every client commits at least once per timeout.

use celldb_protocol::NodeId;
use celldb_protocol::map::Role;

use crate::client::Client;
use crate::time::{SECOND, Step};
use crate::{Cell, Violation};

/// The longest time without a commit, if the nodes outside the fault budget are healthy.
pub const COMMIT_TIMEOUT: Step = 10 * SECOND;

impl Cell {
    /// Gives each database a client. Their first gateways are in different zones.
    pub fn start_clients(&mut self) {
        let gateways = self.get_map().list_nodes(Role::Gateway).collect();
        self.start_clients_at(gateways);
    }

    /// Like [`Self::start_clients`], for clients that know only `gateways`.
    pub fn start_clients_at(&mut self, mut gateways: Vec<NodeId>) {
        for database in self.list_databases() {
            self.clients.push(Client::new(database, gateways.clone(), self.get_time()));
            gateways.rotate_left(1);
        }
    }

    /// Runs for `duration`, and then until every client has committed a write that it sent after
    /// that. Fails if a client has no commit for `timeout` meanwhile. Returns the longest such time.
    pub fn verify_availability(
        &mut self,
        duration: Step,
        timeout: Step,
    ) -> Result<Step, Violation> {
        let (start_time, mut max_stall) = (self.get_time(), 0);
        while self.clients.iter().any(|client| client.last_commit.0 <= start_time + duration) {
            self.run_step()?;
            for client in &self.clients {
                max_stall = max_stall.max(self.get_time() - client.last_commit.1.max(start_time));
                if max_stall > timeout {
                    self.log_statuses();
                    let (database, gateway) = (client.database, client.gateways[0]);
                    return Err(Violation::Unavailable {
                        database,
                        gateway,
                        seconds: timeout / SECOND,
                    });
                }
            }
        }
        Ok(max_stall)
    }
}
