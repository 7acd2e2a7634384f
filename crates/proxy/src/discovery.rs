//! Decides which gateways beyond those of the URL the proxy may use.
//! See `journal/bug-proxy-saturates-last-gateway.md`.

use std::cell::Cell;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use celldb_config::Address;
use celldb_protocol::CellIncarnation;
use celldb_protocol::proxy::GatewayList;
use rand::seq::SliceRandom;
use tokio::sync::watch;

use crate::gateways::Gateway;

pub struct Discovery {
    allows_remote_addresses: bool,
    /// From the latest list of a gateway of the URL.
    incarnation: Cell<Option<CellIncarnation>>,
    /// The permitted addresses of the latest list.
    addresses: watch::Sender<Vec<Address>>,
}

/// A discovered gateway gets sessions only while one of these exists.
pub struct Membership<'a> {
    gateway: &'a Gateway,
    pub incarnation: CellIncarnation,
}

impl Discovery {
    /// Unless `allows_remote_addresses`, only loopback addresses are adopted.
    pub fn new(allows_remote_addresses: bool) -> Self {
        let (incarnation, addresses) = (Cell::new(None), watch::Sender::default());
        Self { allows_remote_addresses, incarnation, addresses }
    }

    /// Returns the addresses of `list` that the proxy may connect to. `source` has sent the list, and
    /// is in the URL or has a [`Membership`].
    pub fn adopt_list(&self, source: &Gateway, list: &GatewayList) -> Vec<Address> {
        let mut addresses: Vec<Address> =
            list.addresses.iter().flat_map(|address| address.parse()).collect();
        // Behind a tunnel, a router or NAT, the cell's addresses may be those of other hosts.
        if !addresses.contains(&source.address) {
            return Vec::new();
        }
        addresses.retain(|address| self.allows_remote_addresses || address.is_loopback());
        // The order breaks ties between gateways, which must differ between proxies.
        addresses.shuffle(&mut rand::rng());
        self.incarnation.set(Some(list.incarnation));
        self.addresses.send_replace(addresses.clone());
        addresses
    }

    /// Fails unless the discovered `gateway`, which has sent `list`, belongs to the URL's cell.
    pub fn verify_membership<'a>(
        &self,
        gateway: &'a Gateway,
        list: &GatewayList,
    ) -> io::Result<Membership<'a>> {
        self.check_incarnation(list.incarnation)?;
        gateway.verified_connection_count.fetch_add(1, Relaxed);
        Ok(Membership { gateway, incarnation: list.incarnation })
    }

    pub fn check_incarnation(&self, incarnation: CellIncarnation) -> io::Result<()> {
        if self.incarnation.get() == Some(incarnation) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "its cell's incarnation {incarnation} is not that of the URL"
        )))
    }

    /// A gateway that was removed from the cell gets no further connection.
    pub async fn wait_until_listed(&self, address: &Address) {
        drop(self.addresses.subscribe().wait_for(|addresses| addresses.contains(address)).await);
    }
}

impl Drop for Membership<'_> {
    fn drop(&mut self) {
        self.gateway.verified_connection_count.fetch_sub(1, Relaxed);
    }
}
