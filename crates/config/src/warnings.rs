//! Layouts that run, but in which one machine's failure costs more than one node.

use std::collections::BTreeMap;

use celldb_protocol::map::Role;

use crate::RegionConfig;

impl RegionConfig {
    /// Describes each node that shares a host with an earlier one which should fail independently.
    /// A region on loopback has no warnings.
    pub fn list_warnings(&self) -> Vec<String> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for (_, node) in self.list_nodes().filter(|(_, node)| !node.address.is_loopback()) {
            hosts.entry(&node.address.host).or_default().push(node);
        }
        let mut warnings = Vec::new();
        for (host, nodes) in hosts {
            for (index, node) in nodes.iter().enumerate() {
                warnings.extend(nodes[..index].iter().find_map(|other| {
                    let relation = match (other.role, node.role) {
                        _ if other.zone != node.zone => "in different zones",
                        (Role::Log, Role::Log) => "both log nodes",
                        _ => return None,
                    };
                    let (first, second) = (&other.name, &node.name);
                    Some(format!("{first} and {second} are {relation}, but share the host {host}"))
                }));
            }
        }
        warnings
    }
}
