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
        self.add_clients(false);
    }

    /// Like [`Self::start_clients`], for clients of `celldb proxy`.
    pub fn start_proxied_clients(&mut self) {
        self.add_clients(true);
    }

    /// Returns each client's gateway, and the number of sessions that it has opened.
    pub fn list_client_sessions(&self) -> Vec<(NodeId, u32)> {
        self.clients
            .iter()
            .map(|client| (client.gateways[0], client.opened_session_count))
            .collect()
    }

    fn add_clients(&mut self, is_proxied: bool) {
        let mut gateways: Vec<_> = self.get_map().list_nodes(Role::Gateway).collect();
        for database in self.list_databases() {
            self.clients.push(Client::new(database, gateways.clone(), is_proxied, self.get_time()));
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
        Ok(self.measure_stalls(duration, timeout)?.into_iter().max().unwrap_or(0))
    }

    /// Like [`Self::verify_availability`], but returns the longest time of each client.
    pub fn measure_stalls(
        &mut self,
        duration: Step,
        timeout: Step,
    ) -> Result<Vec<Step>, Violation> {
        let (start_time, mut max_stalls) = (self.get_time(), vec![0; self.clients.len()]);
        while self.clients.iter().any(|client| client.last_commit.0 <= start_time + duration) {
            self.run_step()?;
            for (client, max_stall) in self.clients.iter().zip(&mut max_stalls) {
                *max_stall =
                    (self.get_time() - client.last_commit.1.max(start_time)).max(*max_stall);
                if *max_stall > timeout {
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
        Ok(max_stalls)
    }
}
