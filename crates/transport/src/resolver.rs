//! Host names, resolved so that no dial waits for a name server that has answered once (I13).
//!
//! A dial uses the last known address and refreshes it in the background. A failed lookup changes
//! nothing. A node also keeps the addresses of its peers in its `data_dir`, for its next start.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use celldb_config::{Address, Process, RegionConfig, pick_socket_address, write_private_file};
use celldb_protocol::map::Role;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

const FILE_NAME: &str = "hosts";
const FILE_HEADER: &str = "# celldb host cache, format version 1\n";
/// The shortest time between two lookups of a name, and so the delay until a moved name is noticed.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// How often a node looks up the peers that it does not dial.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// How long a listener waits for a name server before it uses the last known address.
const LISTEN_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

static HOSTS: Mutex<BTreeMap<String, HostEntry>> = Mutex::new(BTreeMap::new());
static ADDRESS_CHANGE: Notify = Notify::const_new();

/// `None` until the first lookup has ended.
type LookupResult = Option<Result<IpAddr, String>>;

#[derive(Default)]
struct HostEntry {
    result: watch::Sender<LookupResult>,
    is_lookup_running: bool,
    last_lookup_time: Option<Instant>,
}

impl HostEntry {
    fn is_from_file(&self) -> bool {
        self.last_lookup_time.is_none() && !self.is_lookup_running
    }
}

/// Returns the last known address of `address`. It waits only for the first lookup of a name.
pub async fn resolve_address(address: &Address) -> io::Result<SocketAddr> {
    if let Ok(ip) = address.host.parse() {
        return Ok(SocketAddr::new(ip, address.port));
    }
    let mut results = refresh_host(&address.host);
    drop(results.wait_for(Option::is_some).await);
    get_known_address(address)
}

/// Returns the address on which to listen. It blocks, and prefers a new lookup to a stored address,
/// because the disk may have moved to another machine.
pub(crate) fn resolve_listen_address(address: &Address) -> io::Result<SocketAddr> {
    if let Ok(ip) = address.host.parse() {
        return Ok(SocketAddr::new(ip, address.port));
    }
    if get_known_address(address).is_err() {
        look_up_host(&address.host);
    } else if lock_hosts()[&address.host].is_from_file() {
        let (host, (sender, completion)) = (address.host.clone(), mpsc::channel());
        thread::Builder::new().spawn(move || {
            look_up_host(&host);
            sender.send(())
        })?;
        completion.recv_timeout(LISTEN_LOOKUP_TIMEOUT).ok();
    }
    get_known_address(address)
}

fn get_known_address(address: &Address) -> io::Result<SocketAddr> {
    let result = get_lookup_result(&address.host).ok_or(io::ErrorKind::NotFound)?;
    Ok(SocketAddr::new(result.map_err(io::Error::other)?, address.port))
}

fn get_lookup_result(host: &str) -> LookupResult {
    lock_hosts().get(host)?.result.borrow().clone()
}

/// Starts a lookup of `host` on a thread of its own, unless one is running or has just ended.
fn refresh_host(host: &str) -> watch::Receiver<LookupResult> {
    let mut hosts = lock_hosts();
    let entry = hosts.entry(host.to_owned()).or_default();
    let is_due = entry.last_lookup_time.is_none_or(|time| time.elapsed() >= MIN_LOOKUP_INTERVAL);
    if is_due && !entry.is_lookup_running {
        let (builder, host) = (thread::Builder::new().name("resolver".into()), host.to_owned());
        entry.is_lookup_running = builder.spawn(move || look_up_host(&host)).is_ok();
    }
    entry.result.subscribe()
}

/// Asks the system's resolver, which blocks for seconds if a name server is silent.
fn look_up_host(host: &str) {
    let result = (host, 0).to_socket_addrs().and_then(pick_socket_address);
    let result = result.map(|address| address.ip()).map_err(|error| error.to_string());
    let mut hosts = lock_hosts();
    let entry = hosts.entry(host.to_owned()).or_default();
    (entry.is_lookup_running, entry.last_lookup_time) = (false, Some(Instant::now()));
    let known_ip = entry.result.borrow().clone().and_then(Result::ok);
    if result.as_ref().is_ok_and(|ip| Some(*ip) != known_ip) {
        ADDRESS_CHANGE.notify_one();
    }
    entry.result.send_replace(Some(result.or_else(|error| known_ip.ok_or(error))));
}

fn lock_hosts() -> MutexGuard<'static, BTreeMap<String, HostEntry>> {
    HOSTS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes the addresses stored in `data_dir` known. A missing or damaged file only costs lookups.
pub fn load_host_cache(data_dir: &Path) {
    let content = fs::read_to_string(data_dir.join(FILE_NAME)).unwrap_or_default();
    let lines = content.strip_prefix(FILE_HEADER).unwrap_or_default().lines();
    for (ip, host) in lines.filter_map(|line| line.split_once(' ')) {
        let result = watch::Sender::new(ip.parse().ok().map(Ok));
        lock_hosts().entry(host.to_owned()).or_insert(HostEntry { result, ..HostEntry::default() });
    }
}

/// The addresses that a process needs to serve, in the format of `/etc/hosts`. They are keyed by
/// host name, so the file of another node does no harm.
pub(crate) struct HostCacheFile {
    path: PathBuf,
    hosts: BTreeSet<String>,
    content: String,
}

impl HostCacheFile {
    pub fn new(config: &RegionConfig, process: &Process) -> Self {
        let path = process.data_dir.join(FILE_NAME);
        let content = fs::read_to_string(&path).unwrap_or_default();
        let is_needed = |peer: &Process| match process.role {
            Role::Control => true,
            Role::Router => peer.name == process.name || peer.role == Role::Gateway,
            Role::Gateway => peer.cell == process.cell || peer.role == Role::Gateway,
            Role::Log | Role::Compute => peer.cell == process.cell,
        };
        let addresses = config.list_processes().filter(is_needed).flat_map(Process::list_addresses);
        let hosts = addresses.map(|address| address.host.clone());
        Self {
            path,
            hosts: hosts.filter(|host| host.parse::<IpAddr>().is_err()).collect(),
            content,
        }
    }

    /// Looks the hosts up before they are needed, and stores each change. It never returns.
    pub async fn refresh_forever(mut self) {
        loop {
            self.hosts.iter().for_each(|host| drop(refresh_host(host)));
            if let Err(error) = self.store_addresses().await {
                tracing::warn!("the next start will need a name server: {error}");
            }
            drop(timeout(REFRESH_INTERVAL, ADDRESS_CHANGE.notified()).await);
        }
    }

    async fn store_addresses(&mut self) -> io::Result<()> {
        let format_line =
            |host: &String| Some(format!("{} {host}\n", get_lookup_result(host)?.ok()?));
        let lines: String = self.hosts.iter().filter_map(format_line).collect();
        let (path, content) = (self.path.clone(), format!("{FILE_HEADER}{lines}"));
        if !lines.is_empty() && content != self.content {
            let write = move || write_private_file(&path, content.as_bytes()).map(|()| content);
            self.content = spawn_blocking(write).await??;
        }
        Ok(())
    }
}
