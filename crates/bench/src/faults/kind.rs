//! The faults that `celldb verify` injects. Each is within the fault budget.

use std::fmt;
use std::time::Duration;

use anyhow::Context;
use celldb_launcher::LocalNode;
use celldb_protocol::map::Role;
use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use tokio::time::sleep;

use super::thread::StoppedThread;
use super::{LocalCell, PacketFilter, disk};

/// How much a rolled-back disk forgets.
const ROLLBACK_TIME: Duration = Duration::from_secs(2);
/// The threads of a log node that wait for its disk.
const DISK_THREADS: [&str; 3] = ["flush", "maintenance", "pages"];
const SLOW_PERIOD_COUNT: usize = 20;
/// A slow zone alternates between this pause, which is under the failure timeout, and running for
/// a tenth of it.
const SLOW_PAUSE: Duration = Duration::from_millis(250);
const FLAP_COUNT: usize = 6;
/// Spans the failure timeout, so that some cuts are detected and some are not.
const FLAP_MILLISECONDS: std::ops::Range<u64> = 100..1200;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL to the owner of a database
    KillOwner,
    /// SIGSTOP to the owner of a database; its sockets stay open
    FreezeOwner,
    /// The owner's event loop stops, while its heartbeat thread continues
    #[value(alias = "wedge-owner")]
    StalledOwner,
    /// SIGKILL to a gateway
    KillGateway,
    /// SIGKILL to every node of a zone
    KillZone,
    /// SIGSTOP to every node of a zone
    FreezeZone,
    /// A zone runs for only a tenth of the time
    SlowZone,
    /// A zone freezes, and a log node of another zone is destroyed
    ZonePlusOne,
    /// A zone freezes, and a log node of another zone restarts with an empty disk
    EmptyDisk,
    /// A zone freezes, and a log node of another zone restarts with an older copy of its disk
    OldDisk,
    /// A zone freezes, and a log node of another zone restarts with flipped bits on its disk
    CorruptDisk,
    /// A zone freezes, and the disk threads of a log node of another zone stop
    StalledDisk,
    /// All nodes are killed and restarted; only the log nodes keep their disks
    ColdStart,
    /// A cold start in which one zone stays down
    ColdStartWithoutZone,
    /// A zone exchanges no packets with the others, but clients still reach its gateway
    PartitionZone,
    /// Packets to or from an owner or its zone are dropped in one direction
    OneWayCut,
    /// The link between an owner and one gateway or log node is cut
    LinkCut,
    /// A zone's links to the others fail and recover several times
    Flapping,
    /// From 5% to 30% of the packets between a zone and the others are lost
    PacketLoss,
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().unwrap_or_default().get_name())
    }
}

impl FaultKind {
    pub fn needs_packet_filter(self) -> bool {
        matches!(
            self,
            Self::PartitionZone
                | Self::OneWayCut
                | Self::LinkCut
                | Self::Flapping
                | Self::PacketLoss
        )
    }

    /// Checks that this machine can inject the fault.
    pub fn check_support(self) -> anyhow::Result<()> {
        match self {
            Self::StalledOwner | Self::StalledDisk => StoppedThread::check_support(),
            _ if self.needs_packet_filter() => PacketFilter::check_support(),
            _ => Ok(()),
        }
        .with_context(|| format!("this machine cannot inject {self}"))
    }

    /// Injects the fault into the healthy `cell`, and returns a description of its victims.
    pub async fn inject(self, cell: &LocalCell, random: &mut SmallRng) -> anyhow::Result<String> {
        let owner = cell.find_owner(random.random_range(0..cell.urls.len())).await?;
        let (zone, others) =
            cell.find_nodes(|_| true).into_iter().partition(|node| node.zone == owner.zone);
        Injector { cell, random, owner, zone, others }.inject(self).await
    }
}

/// Faults are centred on the owner of a database under load, so that each one matters.
struct Injector<'a> {
    cell: &'a LocalCell,
    random: &'a mut SmallRng,
    owner: LocalNode,
    /// The nodes of the owner's zone.
    zone: Vec<LocalNode>,
    others: Vec<LocalNode>,
}

impl Injector<'_> {
    async fn inject(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        let cell = self.cell;
        let owner = std::slice::from_ref(&self.owner);
        match kind {
            FaultKind::KillOwner => {
                return cell.destroy_nodes(owner).map(|()| self.owner.name.clone());
            }
            FaultKind::FreezeOwner => {
                return cell.freeze_nodes(owner).map(|()| self.owner.name.clone());
            }
            FaultKind::StalledOwner => {
                cell.hold_threads([StoppedThread::stop(get_pid(&self.owner)?)?]);
                return Ok(self.owner.name.clone());
            }
            FaultKind::StalledDisk => return self.fail_zone_and_stall_disk(),
            FaultKind::KillGateway => {
                let gateway = self.choose_other_node(Role::Gateway)?;
                return cell.destroy_nodes(std::slice::from_ref(&gateway)).map(|()| gateway.name);
            }
            FaultKind::ZonePlusOne
            | FaultKind::EmptyDisk
            | FaultKind::OldDisk
            | FaultKind::CorruptDisk => {
                return self.fail_zone_and_disk(kind).await;
            }
            FaultKind::OneWayCut => return self.cut_one_way(),
            FaultKind::LinkCut => return self.cut_link(),
            FaultKind::ColdStart => {
                cell.power_off()?;
                return cell.heal().map(|()| "all nodes".to_owned());
            }
            FaultKind::ColdStartWithoutZone => {
                cell.power_off().and_then(|()| cell.start_nodes(&self.others))?
            }
            FaultKind::KillZone => cell.kill_nodes(&self.zone)?,
            FaultKind::FreezeZone => cell.freeze_nodes(&self.zone)?,
            FaultKind::SlowZone => self.slow_zone().await?,
            FaultKind::PartitionZone => self.drop_zone_packets(100)?,
            FaultKind::Flapping => self.flap_zone().await?,
            FaultKind::PacketLoss => {
                let percent = self.random.random_range(5..=30);
                self.drop_zone_packets(percent)?;
                return Ok(format!("zone {}, {percent}%", self.owner.zone));
            }
        }
        Ok(format!("zone {}", self.owner.zone))
    }

    /// Returns a node outside the owner's zone.
    fn choose_other_node(&mut self, role: Role) -> anyhow::Result<LocalNode> {
        let nodes: Vec<_> = self.others.iter().filter(|node| node.role == role).collect();
        nodes
            .choose(self.random)
            .map(|node| (*node).clone())
            .with_context(|| format!("the cell has no {role} node"))
    }

    async fn fail_zone_and_disk(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        let region = &self.cell.region;
        let LocalNode { name, data_dir, .. } = self.choose_other_node(Role::Log)?;
        let old_copy = data_dir.with_added_extension("old");
        if kind == FaultKind::OldDisk {
            region.freeze_node(&name)?;
            let (source, target) = (data_dir.clone(), old_copy.clone());
            tokio::task::spawn_blocking(move || disk::copy_directory(&source, &target)).await??;
            region.resume_node(&name)?;
            sleep(ROLLBACK_TIME).await;
        }
        self.cell.freeze_nodes(&self.zone)?;
        region.kill_node(&name)?;
        match kind {
            FaultKind::CorruptDisk => disk::corrupt_directory(&data_dir, self.random)?,
            _ => disk::remove_directory(&data_dir)?,
        }
        if kind == FaultKind::OldDisk {
            std::fs::rename(old_copy, data_dir)?;
        }
        if kind != FaultKind::ZonePlusOne {
            region.start_node(&name)?;
        }
        Ok(format!("zone {} and {name}", self.owner.zone))
    }

    fn fail_zone_and_stall_disk(&mut self) -> anyhow::Result<String> {
        let node = self.choose_other_node(Role::Log)?;
        for name in DISK_THREADS {
            self.cell.hold_threads(StoppedThread::stop_by_name(get_pid(&node)?, name)?);
        }
        self.cell.freeze_nodes(&self.zone)?;
        Ok(format!("zone {} and {}", self.owner.zone, node.name))
    }

    async fn slow_zone(&self) -> anyhow::Result<()> {
        for _ in 0..SLOW_PERIOD_COUNT {
            self.cell.freeze_nodes(&self.zone)?;
            sleep(SLOW_PAUSE).await;
            self.cell.heal()?;
            sleep(SLOW_PAUSE / 10).await;
        }
        Ok(())
    }

    fn drop_zone_packets(&self, percent: u8) -> anyhow::Result<()> {
        self.cell.get_packet_filter()?.drop_both_ways(
            &list_hosts(&self.zone),
            &list_hosts(&self.others),
            percent,
        )
    }

    async fn flap_zone(&mut self) -> anyhow::Result<()> {
        for _ in 0..FLAP_COUNT {
            self.drop_zone_packets(100)?;
            sleep(Duration::from_millis(self.random.random_range(FLAP_MILLISECONDS))).await;
            self.cell.get_packet_filter()?.remove_rules()?;
            sleep(Duration::from_millis(self.random.random_range(FLAP_MILLISECONDS))).await;
        }
        Ok(())
    }

    fn cut_one_way(&mut self) -> anyhow::Result<String> {
        let (victims, label) = match self.random.random() {
            true => (self.zone.as_slice(), format!("zone {}", self.owner.zone)),
            false => (std::slice::from_ref(&self.owner), self.owner.name.clone()),
        };
        let (inside, outside) = (list_hosts(victims), list_hosts(&self.others));
        let (sources, targets, direction) = match self.random.random() {
            true => (inside, outside, "from"),
            false => (outside, inside, "to"),
        };
        self.cell.get_packet_filter()?.drop_packets(&sources, &targets, 100)?;
        Ok(format!("{direction} {label}"))
    }

    fn cut_link(&mut self) -> anyhow::Result<String> {
        let role = if self.random.random_ratio(2, 3) { Role::Gateway } else { Role::Log };
        let peer = self.choose_other_node(role)?;
        self.cell.get_packet_filter()?.drop_both_ways(
            &[&self.owner.address.host],
            &[&peer.address.host],
            100,
        )?;
        Ok(format!("{} and {}", self.owner.name, peer.name))
    }
}

fn get_pid(node: &LocalNode) -> anyhow::Result<u32> {
    node.pid.with_context(|| format!("{} is not running", node.name))
}

pub fn list_hosts(nodes: &[LocalNode]) -> Vec<&str> {
    nodes.iter().map(|node| node.address.host.as_str()).collect()
}
