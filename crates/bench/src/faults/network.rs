//! Packet drops and delays, in a network namespace that this process creates.

use std::marker::PhantomData;
use std::process::Command;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, ensure};
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::delay::create_delay_interface;

const DELAY_INTERFACE: &str = "delay";
const CHAIN: &str = "inet celldb input";

/// The packet filter of a private network namespace. It cannot affect the machine's own network.
pub struct PacketFilter {
    /// The namespace belongs to one thread, so the filter must not be used from another.
    _thread_bound: PhantomData<*const ()>,
}

impl PacketFilter {
    /// Checks, in a child process with its own namespace, that this machine can drop packets.
    pub(super) fn check_support() -> anyhow::Result<()> {
        let script = "ip link set lo up && nft add table inet celldb";
        let user_option = (!geteuid().is_root()).then_some("--map-root-user");
        let arguments: Vec<_> =
            user_option.into_iter().chain(["--net", "sh", "-c", script]).collect();
        run_program("unshare", &arguments)
    }

    /// Moves the calling thread, with the threads and processes that it starts later, into a new
    /// network namespace that has only a loopback interface.
    ///
    /// Without root this needs a user namespace, and so a process with no other thread.
    pub fn create_namespace() -> anyhow::Result<Self> {
        unshare_network().context("cannot create a network namespace")?;
        run_program("ip", &["link", "set", "lo", "up"])?;
        // A drop on input is silent, whereas a drop on output returns an error to the sender.
        let chain = format!(
            "add table inet celldb; add chain {CHAIN} {{ type filter hook input priority 0; }}"
        );
        run_program("nft", &[&chain])?;
        Ok(Self { _thread_bound: PhantomData })
    }

    /// Drops `percent` of the packets from any of the IP addresses `sources` to any of `targets`.
    pub fn drop_packets(
        &self,
        sources: &[&str],
        targets: &[&str],
        percent: u8,
    ) -> anyhow::Result<()> {
        let (sources, targets) = (sources.join(", "), targets.join(", "));
        let sample = if percent < 100 {
            format!("numgen random mod 100 < {percent}")
        } else {
            String::new()
        };
        run_program(
            "nft",
            &[&format!(
                "add rule {CHAIN} ip saddr {{ {sources} }} ip daddr {{ {targets} }} {sample} drop"
            )],
        )
    }

    /// Drops `percent` of the packets between `first` and `second`, in both directions.
    pub fn drop_both_ways(
        &self,
        first: &[&str],
        second: &[&str],
        percent: u8,
    ) -> anyhow::Result<()> {
        self.drop_packets(first, second, percent)?;
        self.drop_packets(second, first, percent)
    }

    /// Delays every packet from or to `hosts`, for the lifetime of the namespace. Call it only once.
    pub fn delay_packets(&self, hosts: &[&str], delay: Duration) -> anyhow::Result<()> {
        create_delay_interface(DELAY_INTERFACE, delay).context("cannot create a TUN device")?;
        for setting in ["route_localnet", "accept_local"] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{DELAY_INTERFACE}/{setting}"), "1")?;
        }
        // The rule for local addresses moves behind those that select the outgoing packets.
        let mut commands = vec![
            format!("link set {DELAY_INTERFACE} up txqueuelen 10000"),
            format!("route add default dev {DELAY_INTERFACE} table 1"),
            "rule add priority 2 lookup local".to_owned(),
            "rule delete priority 0".to_owned(),
        ];
        for host in hosts {
            commands.extend(
                ["from", "to"]
                    .map(|side| format!("rule add priority 1 iif lo {side} {host} lookup 1")),
            );
        }
        commands
            .iter()
            .try_for_each(|command| run_program("ip", &Vec::from_iter(command.split(' '))))
    }

    pub fn remove_rules(&self) -> anyhow::Result<()> {
        run_program("nft", &[&format!("flush chain {CHAIN}")])
    }
}

fn unshare_network() -> io::Result<()> {
    let (user, group) = (geteuid(), getegid());
    let user_flag = if user.is_root() { UnshareFlags::empty() } else { UnshareFlags::NEWUSER };
    // SAFETY: only `UnshareFlags::FILES` can invalidate file descriptors, and it is not set.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET | user_flag) }?;
    if !user.is_root() {
        // `nft` keeps its capabilities across exec only as root of the user namespace.
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
    }
    Ok(())
}

fn run_program(program: &str, arguments: &[&str]) -> anyhow::Result<()> {
    // An unprivileged user's PATH often lacks the sbin directories.
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let output = Command::new(program).env("PATH", path).args(arguments).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program} {} failed: {}",
        arguments.join(" "),
        message.trim()
    );
    Ok(())
}
