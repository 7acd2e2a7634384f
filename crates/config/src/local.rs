//! Configurations for a whole region on the loopback interface.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::{io, thread};

use celldb_protocol::NodeId;
use celldb_protocol::map::Role;

use crate::disk_plan::MIN_DEFAULT_LOG_LIMIT_MIB;
use crate::{
    Address, CellConfig, CellSettings, ControlConfig, NodeConfig, RegionConfig, RouterConfig,
    Secret, SecurityConfig,
};

const ZONES: [&str; 3] = ["a", "b", "c"];
/// Below the ephemeral range of Linux, from which outgoing connections take their ports.
const RESERVABLE_PORTS: Range<u16> = 10_000..20_000;
const PORT_BLOCK_SIZE: u16 = 50;

/// The shape of a region on one machine.
#[derive(Clone, Debug)]
pub struct LocalLayout {
    pub cell_count: u16,
    pub log_nodes_per_zone: u16,
    pub compute_nodes_per_zone: u16,
    pub gateways_per_zone: u16,
    /// Whether each zone has a router.
    pub has_routers: bool,
    /// Gives each zone the subnet 127.0.Z.0/24 (Z from 1 to 3) and each of its nodes an address of
    /// its own, so that packet filters can tell them apart. Control stays on 127.0.0.1.
    pub has_distinct_addresses: bool,
    pub settings: CellSettings,
}

impl Default for LocalLayout {
    /// One cell, sized to the machine. From 30 cores it has the compute nodes and gateways that the
    /// capacity plan gives a full cell.
    fn default() -> Self {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        Self {
            cell_count: 1,
            log_nodes_per_zone: 3,
            compute_nodes_per_zone: (core_count / 6).clamp(1, 5) as u16,
            gateways_per_zone: (core_count / 10).clamp(1, 3) as u16,
            has_routers: false,
            has_distinct_addresses: false,
            // The nodes share a disk of any size, and a small cache must not limit the databases.
            settings: CellSettings {
                planned_outage_hours: 0.0,
                planned_size_mib: 0.0,
                log_disk_limit_mib: Some(MIN_DEFAULT_LOG_LIMIT_MIB),
                ..CellSettings::default()
            },
        }
    }
}

impl LocalLayout {
    /// Returns how many consecutive ports [`build_config`](Self::build_config) uses.
    pub fn get_port_count(&self) -> u16 {
        let per_zone =
            self.log_nodes_per_zone + self.compute_nodes_per_zone + 2 * self.gateways_per_zone;
        let per_router = if self.has_routers { 2 + self.cell_count } else { 0 };
        1 + (self.cell_count * per_zone + per_router) * ZONES.len() as u16
    }

    /// Returns a configuration with new secrets. Its nodes are named like `cell1-log-a1`.
    ///
    /// # Panics
    /// Panics if fewer than [`get_port_count`](Self::get_port_count) ports follow `base_port`.
    pub fn build_config(&self, data_dir: &Path, base_port: u16) -> RegionConfig {
        let mut allocator = AddressAllocator {
            ports: base_port..=u16::MAX,
            host_counts: self.has_distinct_addresses.then_some([0; ZONES.len()]),
        };
        let cells: Vec<_> = (1..=self.cell_count)
            .map(|number| self.build_cell(format!("cell{number}"), data_dir, &mut allocator))
            .collect();
        let router_zones = 0..if self.has_routers { ZONES.len() } else { 0 };
        let routers = router_zones
            .map(|zone_index| build_router(zone_index, &cells, data_dir, &mut allocator))
            .collect();
        RegionConfig {
            zones: ZONES.map(String::from).into(),
            security: SecurityConfig::default(),
            isolation: Default::default(),
            control: ControlConfig {
                name: "control".to_owned(),
                zone: ZONES[0].to_owned(),
                address: allocator.allocate_port(Ipv4Addr::LOCALHOST),
                api_address: None,
                data_dir: data_dir.join("control"),
                secret: Secret::generate(),
            },
            routers,
            cells,
        }
    }

    fn build_cell(
        &self,
        name: String,
        data_dir: &Path,
        allocator: &mut AddressAllocator,
    ) -> CellConfig {
        let mut nodes = Vec::new();
        for (role, count_per_zone) in [
            (Role::Gateway, self.gateways_per_zone),
            (Role::Compute, self.compute_nodes_per_zone),
            (Role::Log, self.log_nodes_per_zone),
        ] {
            for (zone_index, zone) in ZONES.iter().enumerate() {
                for number in 1..=count_per_zone {
                    let name = format!("{name}-{role}-{zone}{number}");
                    let host = allocator.allocate_host(zone_index);
                    nodes.push(NodeConfig {
                        id: NodeId(nodes.len() as u32 + 1),
                        role,
                        zone: (*zone).to_owned(),
                        client_address: (role == Role::Gateway)
                            .then(|| allocator.allocate_port(host)),
                        address: allocator.allocate_port(host),
                        data_dir: data_dir.join(&name),
                        name,
                    });
                }
            }
        }
        CellConfig {
            name,
            secret: Secret::generate(),
            archive: None,
            settings: self.settings.clone(),
            nodes,
        }
    }
}

fn build_router(
    zone_index: usize,
    cells: &[CellConfig],
    data_dir: &Path,
    allocator: &mut AddressAllocator,
) -> RouterConfig {
    let name = format!("router-{}", ZONES[zone_index]);
    let host = allocator.allocate_host(zone_index);
    RouterConfig {
        zone: ZONES[zone_index].to_owned(),
        address: allocator.allocate_port(host),
        client_address: allocator.allocate_port(host),
        cell_addresses: cells
            .iter()
            .map(|cell| (cell.name.clone(), allocator.allocate_port(host)))
            .collect(),
        cell: None,
        cell_cpus: Default::default(),
        secret: None,
        data_dir: data_dir.join(&name),
        name,
    }
}

struct AddressAllocator {
    ports: std::ops::RangeInclusive<u16>,
    /// Hosts allocated per zone, or `None` if all nodes share 127.0.0.1.
    host_counts: Option<[u8; ZONES.len()]>,
}

impl AddressAllocator {
    fn allocate_host(&mut self, zone_index: usize) -> Ipv4Addr {
        let Some(host_counts) = &mut self.host_counts else { return Ipv4Addr::LOCALHOST };
        host_counts[zone_index] = host_counts[zone_index] % 254 + 1;
        Ipv4Addr::new(127, 0, zone_index as u8 + 1, host_counts[zone_index])
    }

    fn allocate_port(&mut self, host: Ipv4Addr) -> Address {
        Address::new(host.to_string(), self.ports.next().expect("base_port leaves enough ports"))
    }
}

/// A range of free ports that no other reservation, in any process, overlaps while it exists.
///
/// The ports themselves stay unbound, so a node can be killed and restarted on them. A reservation
/// instead listens on one lock port per block; the lock ports precede all blocks.
#[derive(Debug)]
pub struct PortReservation {
    base_port: u16,
    _locks: Vec<TcpListener>,
}

impl PortReservation {
    pub fn reserve(port_count: u16) -> io::Result<Self> {
        let block_count = port_count.div_ceil(PORT_BLOCK_SIZE);
        let first_blocks = 0..(get_block_count() + 1).saturating_sub(block_count);
        let start = rand::random_range(0..first_blocks.end.max(1));
        (start..first_blocks.end)
            .chain(0..start)
            .find_map(|block| Self::try_reserve(block..block + block_count, port_count).ok())
            .ok_or_else(|| io::Error::other(format!("no {port_count} consecutive ports are free")))
    }

    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    fn try_reserve(blocks: Range<u16>, port_count: u16) -> io::Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let base_port = RESERVABLE_PORTS.start + get_block_count() + blocks.start * PORT_BLOCK_SIZE;
        let locks = blocks.map(|block| bind(RESERVABLE_PORTS.start + block));
        let locks = locks.collect::<io::Result<_>>()?;
        // A listening probe could live on in a child that another thread is forking right now.
        for port in base_port..base_port + port_count {
            Address::new(Ipv4Addr::UNSPECIFIED.to_string(), port).bind_socket()?;
        }
        Ok(Self { base_port, _locks: locks })
    }
}

fn get_block_count() -> u16 {
    (RESERVABLE_PORTS.end - RESERVABLE_PORTS.start) / (PORT_BLOCK_SIZE + 1)
}
