//! A uniform view of a region's processes, whatever their role.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use celldb_protocol::map::Role;

use crate::{Address, ArchiveLocation, ConfigError, RegionConfig};

/// A node of a cell, a router, or control.
#[derive(Clone, Copy, Debug)]
pub struct Process<'a> {
    pub name: &'a str,
    pub role: Role,
    pub cell: Option<&'a str>,
    pub zone: &'a str,
    pub address: &'a Address,
    pub client_address: Option<&'a Address>,
    pub cell_addresses: Option<&'a BTreeMap<String, Address>>,
    pub data_dir: &'a Path,
}

impl<'a> Process<'a> {
    pub fn list_addresses(self) -> impl Iterator<Item = &'a Address> {
        let cell_addresses = self.cell_addresses.into_iter().flat_map(BTreeMap::values);
        [self.address].into_iter().chain(self.client_address).chain(cell_addresses)
    }
}

impl RegionConfig {
    pub fn list_processes(&self) -> impl Iterator<Item = Process<'_>> {
        let nodes = self.list_nodes().map(|(cell, node)| Process {
            name: &node.name,
            role: node.role,
            cell: Some(&cell.name),
            zone: &node.zone,
            address: &node.address,
            client_address: node.client_address.as_ref(),
            cell_addresses: None,
            data_dir: &node.data_dir,
        });
        let routers = self.routers.iter().map(|router| Process {
            name: &router.name,
            role: Role::Router,
            cell: None,
            zone: &router.zone,
            address: &router.address,
            client_address: Some(&router.client_address),
            cell_addresses: Some(&router.cell_addresses),
            data_dir: &router.data_dir,
        });
        nodes.chain(routers).chain([Process {
            name: &self.control.name,
            role: Role::Control,
            cell: None,
            zone: &self.control.zone,
            address: &self.control.address,
            client_address: self.control.api_address.as_ref(),
            cell_addresses: None,
            data_dir: &self.control.data_dir,
        }])
    }

    pub fn get_process(&self, name: &str) -> Result<Process<'_>, ConfigError> {
        let process = self.list_processes().find(|process| process.name == name);
        process.ok_or_else(|| ConfigError::UnknownNode(name.to_owned()))
    }

    /// Returns every address on which a process listens, with the name of that process.
    pub fn list_addresses(&self) -> impl Iterator<Item = (&Address, &str)> {
        self.list_processes().flat_map(|process| {
            process.list_addresses().map(move |address| (address, process.name))
        })
    }

    /// Omits `control.api_address`, which is no part of a local region's range of ports.
    pub fn list_addresses_mut(&mut self) -> impl Iterator<Item = &mut Address> {
        let nodes = self.cells.iter_mut().flat_map(|cell| &mut cell.nodes);
        let nodes =
            nodes.flat_map(|node| [&mut node.address].into_iter().chain(&mut node.client_address));
        let routers = self.routers.iter_mut().flat_map(|router| {
            [&mut router.address, &mut router.client_address]
                .into_iter()
                .chain(router.cell_addresses.values_mut())
        });
        nodes.chain(routers).chain([&mut self.control.address])
    }

    pub fn list_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let cell_paths = self.cells.iter_mut().flat_map(|cell| {
            let archive = match &mut cell.archive {
                Some(ArchiveLocation::Directory(path)) => Some(path),
                _ => None,
            };
            cell.nodes.iter_mut().map(|node| &mut node.data_dir).chain(archive)
        });
        cell_paths
            .chain(self.routers.iter_mut().map(|router| &mut router.data_dir))
            .chain([&mut self.control.data_dir])
            .chain(&mut self.security.tls_dir)
    }
}
