//! The gateways that a proxy knows. The table only grows, so sessions borrow its entries without a lock.

use std::ops::Index;
use std::sync::OnceLock;

use celldb_config::Address;

use crate::gateways::Gateway;

/// It includes the gateways that have left the cell since the proxy started.
const MAX_DISCOVERED_COUNT: usize = 256;

/// The occupied slots precede the empty ones.
pub struct GatewayTable(Box<[OnceLock<Gateway>]>);

impl GatewayTable {
    pub fn new(url_gateways: Vec<Gateway>) -> Self {
        let empty_slots = std::iter::repeat_with(OnceLock::new).take(MAX_DISCOVERED_COUNT);
        Self(url_gateways.into_iter().map(OnceLock::from).chain(empty_slots).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Gateway> + Clone {
        self.0.iter().map_while(OnceLock::get)
    }

    /// Returns the new gateway's index, or `None` if the table has `address` or is full.
    pub fn add_discovered_gateway(&self, address: Address) -> Option<usize> {
        if self.iter().any(|gateway| gateway.address == address) {
            return None;
        }
        let index = self.iter().count();
        self.0.get(index)?.set(Gateway::new(address, true)).ok()?;
        Some(index)
    }
}

impl Index<usize> for GatewayTable {
    type Output = Gateway;

    fn index(&self, index: usize) -> &Gateway {
        self.0[index].get().expect("the index is that of an occupied slot")
    }
}
