//! The `celldb proxy` processes through which the sale's clients connect with `--proxy`.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;

use anyhow::Context;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::cpu::ServerProcess;
use crate::postgres::DatabaseUrl;

/// No packet filter of a local cell applies to this address.
const LISTEN_HOST: &str = "127.0.0.2";

/// Dropping it ends the processes.
#[derive(Default)]
pub struct Proxies(Vec<Child>);

impl Proxies {
    /// Starts one proxy for each set of `urls` that share gateways, and makes them name it instead.
    pub async fn start(urls: &mut [DatabaseUrl]) -> anyhow::Result<Self> {
        let mut processes = Vec::new();
        for gateways in group_gateways(urls) {
            let address = TcpListener::bind((LISTEN_HOST, 0))?.local_addr()?.to_string();
            let is_member = |url: &&mut DatabaseUrl| gateways.contains(&url.addresses[0]);
            let members: Vec<_> = urls.iter_mut().filter(is_member).collect();
            processes.push(start_proxy(&format_cell_url(&gateways, members[0]), &address).await?);
            for url in members {
                url.addresses = vec![address.clone()];
                (url.tls_connector, url.tcp_user_timeout) = (None, None);
            }
        }
        Ok(Self(processes))
    }

    pub fn list_processes(&self) -> impl Iterator<Item = ServerProcess> {
        let pids = self.0.iter().filter_map(Child::id);
        pids.map(|pid| ServerProcess { label: "proxy".to_owned(), pid })
    }
}

/// Returns disjoint sets, each of which has all hosts of the URLs that have one of them.
fn group_gateways(urls: &[DatabaseUrl]) -> Vec<BTreeSet<String>> {
    let mut groups: Vec<BTreeSet<String>> = Vec::new();
    for url in urls {
        let mut group = BTreeSet::from_iter(url.addresses.iter().cloned());
        let overlapping: Vec<_> =
            groups.extract_if(.., |other| !other.is_disjoint(&group)).flatten().collect();
        group.extend(overlapping);
        groups.push(group);
    }
    groups
}

fn format_cell_url(gateways: &BTreeSet<String>, example: &DatabaseUrl) -> String {
    let hosts = Vec::from_iter(gateways.iter().map(String::as_str)).join(",");
    let Some(path) = &example.root_certificate else { return format!("postgresql://{hosts}") };
    let bytes = path.as_os_str().as_bytes().iter();
    let path: String = bytes.map(|byte| format!("%{byte:02X}")).collect();
    format!("postgresql://{hosts}?sslmode=verify-full&sslrootcert={path}")
}

async fn start_proxy(url: &str, address: &str) -> anyhow::Result<Child> {
    let mut process = Command::new(std::env::current_exe()?)
        .args(["proxy", url, "--listen", address, "--allow-plaintext"])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let output = BufReader::new(process.stdout.take().expect("the output is piped"));
    output.lines().next_line().await?.context("celldb proxy has not started")?;
    Ok(process)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_that_share_a_gateway_share_a_proxy() {
        let urls = ["a:1,b:1", "c:1,d:1", "e:1", "b:1,c:1"]
            .map(|hosts| format!("postgres://ann@{hosts}/shop").parse().unwrap());
        let cell_urls =
            group_gateways(&urls).into_iter().map(|set| format_cell_url(&set, &urls[0]));
        assert_eq!(Vec::from_iter(cell_urls), ["postgresql://e:1", "postgresql://a:1,b:1,c:1,d:1"]);
    }
}
