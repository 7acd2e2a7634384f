//! What a process needs to dial its peers and to authenticate them.

use std::collections::BTreeMap;
use std::net::IpAddr;

use celldb_config::{Address, CellConfig, Process, RegionConfig, Secret};
use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use ring::hmac;

use crate::incarnation::IncarnationState;
use crate::tls::{TlsContext, TlsError};
use crate::versions::ActiveVersion;

/// The identifier of a router or of control, each of which is the only node of its realm.
pub const SOLE_NODE_ID: NodeId = NodeId(0);

/// A group of processes that share a secret: one cell, one router, or control.
///
/// The peers of a cell's realm are that cell's nodes only. A serving node opens the realm of
/// another cell only for a database that moves there, and never that of control.
pub(crate) struct Realm {
    pub name: String,
    pub key: hmac::Key,
    pub peers: BTreeMap<NodeId, Peer>,
    /// What a node of the realm reports about the cells that it could dial.
    pub cell_digests: BTreeMap<String, Vec<u64>>,
}

pub(crate) struct Peer {
    pub name: String,
    pub role: Role,
    pub zone: String,
    pub address: Address,
}

impl Realm {
    pub fn from_cell(cell: &CellConfig) -> Self {
        let peers = cell.nodes.iter().map(|node| {
            (
                node.id,
                Peer {
                    name: node.name.clone(),
                    role: node.role,
                    zone: node.zone.clone(),
                    address: node.address.clone(),
                },
            )
        });
        Self::new(format!("cell {}", cell.name), &cell.secret, peers.collect())
    }

    pub fn from_process(config: &RegionConfig, process: &Process) -> Self {
        let name = process.name.to_owned();
        let peer = Peer {
            name: name.clone(),
            role: process.role,
            zone: process.zone.to_owned(),
            address: process.address.clone(),
        };
        let router_secret =
            config.find_router(&name).map(|router| config.get_router_secret(router));
        Self::new(
            name,
            router_secret.as_ref().unwrap_or(&config.control.secret),
            [(SOLE_NODE_ID, peer)].into(),
        )
    }

    fn new(name: String, secret: &Secret, peers: BTreeMap<NodeId, Peer>) -> Self {
        Self {
            name,
            key: hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()),
            peers,
            cell_digests: BTreeMap::new(),
        }
    }
}

pub(crate) struct Endpoint {
    pub realm: Realm,
    pub tls: Option<TlsContext>,
    /// The source address of outgoing connections, so that packet filters can identify the node.
    pub source_ip: Option<IpAddr>,
    pub incarnation: IncarnationState,
    pub active_version: ActiveVersion,
}

impl Endpoint {
    /// Loads the certificate of the process named `process_name`, if TLS is on.
    pub fn load(config: &RegionConfig, realm: Realm, process_name: &str) -> Result<Self, TlsError> {
        let files = config.security.get_tls_files(process_name);
        let tls = files.as_ref().map(TlsContext::load).transpose()?;
        let (incarnation, active_version) = Default::default();
        Ok(Self { realm, tls, source_ip: None, incarnation, active_version })
    }
}
