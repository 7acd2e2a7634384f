//! A region whose addresses are host names. Replacing the resolver's files needs root; otherwise
//! the tests skip.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};

use celldb_config::{Address, RegionConfig};
use rustix::mount::mount_bind;
use tempfile::TempDir;

use crate::full_disk::enter_mount_namespace;
use crate::harness::{TestRegion, read_value, replace_hosts, wait_until, write_value};

/// Gives the calling thread and its children their own `/etc/hosts`. Any other name goes to a name
/// server that never answers.
struct PrivateResolver {
    directory: TempDir,
    _silent_server: UdpSocket,
}

impl PrivateResolver {
    fn mount() -> Option<Self> {
        enter_mount_namespace()?;
        let bind = |index| UdpSocket::bind((Ipv4Addr::new(127, 53, 53, index), 53)).ok();
        let server = (1..255).find_map(bind).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let resolver_config = format!("nameserver {}\n", server.local_addr().unwrap().ip());
        for (name, content) in [("hosts", ""), ("resolv.conf", &resolver_config)] {
            fs::write(directory.path().join(name), content).unwrap();
            mount_bind(directory.path().join(name), format!("/etc/{name}")).unwrap();
        }
        Some(Self { directory, _silent_server: server })
    }

    /// Starts a region in which each port has a host name under `domain`.
    async fn start_region(&self, domain: &str) -> TestRegion {
        TestRegion::start_with(1, |config, _| {
            config.security.allow_plaintext = true;
            for address in config.list_addresses_mut() {
                address.host = format!("port{}.{domain}", address.port);
            }
            self.publish_names(config, None);
        })
        .await
    }

    fn publish_names(&self, config: &RegionConfig, moved_process: Option<&str>) {
        let format_line = |(address, name): (&Address, _)| {
            let ip = if moved_process == Some(name) { "127.0.0.2" } else { "127.0.0.1" };
            format!("{ip} {}\n", address.host)
        };
        self.write_hosts(&config.list_addresses().map(format_line).collect::<String>());
    }

    fn write_hosts(&self, content: &str) {
        fs::write(self.directory.path().join("hosts"), content).unwrap();
    }
}

#[tokio::test]
async fn redials_and_starts_while_name_server_is_silent() {
    let Some(resolver) = PrivateResolver::mount() else { return };
    let region = resolver.start_region("silent.test").await;
    let config = region.get_config();
    let router_address = Address::new("127.0.0.1", config.routers[1].client_address.port);
    let url = replace_hosts(&region.create_database("shop").await, &router_address);
    write_value(&url, 1).await;
    resolver.write_hosts("");

    let (zone_a, survivors): (Vec<_>, Vec<_>) =
        config.list_processes().partition(|process| process.zone == "a");
    zone_a.iter().for_each(|process| region.region.kill_node(process.name).unwrap());
    // Every group needs one of these, so its owner has to dial it again.
    ["cell1-log-b1", "cell1-log-b2"].into_iter().for_each(|name| region.restart_node(name));
    wait_until("the survivors serve", async || read_value(&url).await == Ok(1)).await;

    survivors.iter().for_each(|process| region.region.kill_node(process.name).unwrap());
    config.list_processes().for_each(|process| region.region.start_node(process.name).unwrap());
    wait_until("the cell has started", async || read_value(&url).await == Ok(1)).await;
    region.wait_until_healthy().await;
}

#[tokio::test]
async fn follows_host_name_to_new_address() {
    let Some(resolver) = PrivateResolver::mount() else { return };
    let region = resolver.start_region("moved.test").await;
    resolver.publish_names(region.get_config(), Some("cell1-log-a1"));
    region.restart_node("cell1-log-a1");
    region.wait_until_healthy().await;
    let port = region.get_config().get_process("cell1-log-a1").unwrap().address.port;
    assert!(std::net::TcpStream::connect(("127.0.0.2", port)).is_ok());
}
