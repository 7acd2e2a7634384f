//! Reconnection, failover between the hosts of a URL, and retries.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use super::startup::open_connection;
use super::{Connection, DatabaseUrl, QueryError, Statement};

const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct ClientOptions {
    /// Limits the time from the TCP connect to the server's first message.
    pub connect_timeout: Duration,
    /// Limits how long the server may be silent while a response is outstanding.
    pub response_timeout: Duration,
    /// Whether a gateway is asked to end each silence before `response_timeout`.
    pub uses_keepalive: bool,
    /// Statements that every connection prepares.
    pub statements: &'static [Statement],
    /// Session settings for the start-up message.
    pub settings: &'static [(&'static str, &'static str)],
}

impl ClientOptions {
    /// The interval leaves time for two retransmissions of a message.
    pub(super) fn get_keepalive_interval(&self) -> Duration {
        if self.uses_keepalive { self.response_timeout / 5 } else { Duration::ZERO }
    }
}

impl Default for ClientOptions {
    /// Options for set-up and audits, where a statement may be slow and failover is not timed.
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(2),
            response_timeout: Duration::from_secs(40),
            uses_keepalive: false,
            statements: &[],
            settings: &[],
        }
    }
}

/// The hosts that the clients of one pool use.
struct PoolHosts {
    /// For each host, the one to which the clients that started on it have moved.
    current_indexes: Vec<Cell<usize>>,
    /// The host on which the next client starts.
    next_index: Cell<usize>,
}

/// A connection that reopens on demand, and moves to the URL's next host after it fails.
pub struct Client {
    url: Rc<DatabaseUrl>,
    options: ClientOptions,
    hosts: Rc<PoolHosts>,
    first_host_index: usize,
    /// The open connection and the index of its host.
    connection: Option<(Connection, usize)>,
}

impl Client {
    /// Creates a client that first tries host `host_index` modulo the number of hosts.
    pub fn new(url: &DatabaseUrl, host_index: usize, options: ClientOptions) -> Self {
        let first_host_index = host_index % url.addresses.len();
        let hosts = Rc::new(PoolHosts {
            current_indexes: (0..url.addresses.len()).map(Cell::new).collect(),
            next_index: Cell::new(first_host_index),
        });
        Self { url: Rc::new(url.clone()), options, hosts, first_host_index, connection: None }
    }

    /// Creates a client of the same pool. Clients start on the hosts in turn if the URL asks for
    /// balancing, and those that started on the same host leave it together.
    pub fn create_sibling(&self, options: ClientOptions) -> Self {
        let (url, hosts) = (self.url.clone(), self.hosts.clone());
        let first_host_index = hosts.next_index.get();
        hosts
            .next_index
            .set((first_host_index + usize::from(url.balances_hosts)) % url.addresses.len());
        Self { url, options, hosts, first_host_index, connection: None }
    }

    /// Returns the open connection, or makes one attempt to open one.
    pub async fn connect(&mut self) -> Result<&mut Connection, QueryError> {
        if let Some((connection, index)) = &self.connection
            && !connection.is_usable()
        {
            self.leave_host(*index);
            self.connection = None;
        }
        let index = self.get_host_index().get();
        let connection = match self.connection.take() {
            Some((connection, open_index)) if open_index == index => connection,
            _ => Box::pin(open_connection(&self.url.addresses[index], &self.url, &self.options))
                .await
                .inspect_err(|_| self.leave_host(index))?,
        };
        Ok(&mut self.connection.insert((connection, index)).0)
    }

    /// Runs the idempotent `action`, with retries for a minute. For set-up and audits.
    pub async fn run_with_retries<T>(
        &mut self,
        mut action: impl AsyncFnMut(&mut Connection) -> Result<T, QueryError>,
    ) -> Result<T, QueryError> {
        let deadline = Instant::now() + MAINTENANCE_TIMEOUT;
        retry_until(deadline, async || action(self.connect().await?).await).await
    }

    /// Closes the connection, which rolls back any open transaction.
    pub fn disconnect(&mut self) {
        self.connection = None;
    }

    pub fn get_first_address(&self) -> &str {
        &self.url.addresses[self.first_host_index]
    }

    fn get_host_index(&self) -> &Cell<usize> {
        &self.hosts.current_indexes[self.first_host_index]
    }

    fn leave_host(&self, failed_index: usize) {
        if self.get_host_index().get() == failed_index {
            self.get_host_index().set((failed_index + 1) % self.url.addresses.len());
        }
    }
}

/// Fails unless a host of `url` accepts a connection. Unlike set-up, it tries each host only once.
pub async fn check_connection(url: &DatabaseUrl) -> anyhow::Result<()> {
    let mut errors = Vec::new();
    for address in &url.addresses {
        match open_connection(address, url, &ClientOptions::default()).await {
            Ok(_) => return Ok(()),
            Err(error) => errors.push(format!("{address}: {error}")),
        }
    }
    anyhow::bail!("cannot connect to database {:?}: {}", url.database, errors.join("; "))
}

/// Repeats `attempt` after transient errors until `deadline`.
pub async fn retry_until<T>(
    deadline: Instant,
    attempt: impl AsyncFnMut() -> Result<T, QueryError>,
) -> Result<T, QueryError> {
    retry_errors_until(deadline, QueryError::is_transient, attempt).await
}

/// Repeats `attempt` after errors that satisfy `should_retry`, with jittered exponential backoff.
pub async fn retry_errors_until<T>(
    deadline: Instant,
    should_retry: fn(&QueryError) -> bool,
    mut attempt: impl AsyncFnMut() -> Result<T, QueryError>,
) -> Result<T, QueryError> {
    let mut backoff = FIRST_BACKOFF;
    loop {
        match attempt().await {
            Err(error) if should_retry(&error) && Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(backoff.mul_f64(rand::random())).await;
        backoff = MAX_BACKOFF.min(backoff * 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the hosts of four clients, after the first one's has failed.
    fn list_hosts_after_failure(query: &str) -> [usize; 4] {
        let url = format!("postgres://ann@zero,one,two/shop{query}").parse().unwrap();
        let prototype = Client::new(&url, 1, ClientOptions::default());
        let clients = [(); 4].map(|()| prototype.create_sibling(ClientOptions::default()));
        clients[0].leave_host(1);
        clients.map(|client| client.get_host_index().get())
    }

    #[test]
    fn spreads_a_pool_over_hosts_only_on_request() {
        assert_eq!(list_hosts_after_failure(""), [2, 2, 2, 2]);
        assert_eq!(list_hosts_after_failure("?load_balance_hosts=random"), [2, 2, 0, 2]);
    }
}
