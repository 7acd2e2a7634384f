//! How well clients can reach this node, according to the heartbeats of gateways.

use std::collections::BTreeMap;

use celldb_protocol::{CellMap, NodeId};

use super::FailureDetector;
use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};

/// A longer gap between two heartbeats means that packets were lost.
const MAX_GAP_TICKS: Tick = 5 * HEARTBEAT_TICKS / 2;
/// How long a link counts as lossy for each such gap.
const LOSS_MEMORY_TICKS: Tick = TICKS_PER_SECOND;
const MAX_LOSS_MEMORY_TICKS: Tick = 4 * LOSS_MEMORY_TICKS;

#[derive(Debug)]
struct Contact {
    heard_at: Tick,
    lossy_until: Tick,
}

#[derive(Debug, Default)]
pub(super) struct GatewayContacts {
    contacts: BTreeMap<NodeId, Contact>,
    is_poorly_connected: bool,
}

impl GatewayContacts {
    /// Takes note that `gateway` says that it hears this node.
    pub fn record_contact(&mut self, gateway: NodeId, now: Tick) {
        let contact =
            self.contacts.entry(gateway).or_insert(Contact { heard_at: now, lossy_until: 0 });
        if now - std::mem::replace(&mut contact.heard_at, now) > MAX_GAP_TICKS {
            contact.lossy_until =
                (contact.lossy_until.max(now) + LOSS_MEMORY_TICKS).min(now + MAX_LOSS_MEMORY_TICKS);
        }
    }

    pub fn update(&mut self, map: &CellMap, now: Tick) {
        let steady_contacts = self.contacts.iter().filter(|(_, contact)| {
            contact.lossy_until <= now && now - contact.heard_at <= MAX_GAP_TICKS
        });

        let mut zones =
            steady_contacts.filter_map(|(gateway, _)| Some(map.nodes.get(gateway)?.zone));
        let spans_zones =
            zones.next().is_some_and(|first_zone| zones.any(|zone| zone != first_zone));
        self.is_poorly_connected = !self.contacts.is_empty() && !spans_zones;
    }

    pub fn has_contact_within(&self, timeout: Tick, now: Tick) -> bool {
        self.contacts.values().any(|contact| now - contact.heard_at <= timeout)
    }

    pub fn list_dark_nodes(&self, detector: &FailureDetector) -> impl Iterator<Item = NodeId> {
        let contacts = self
            .contacts
            .iter()
            .filter(|(node, contact)| detector.is_dark(**node, contact.heard_at));
        contacts.map(|(node, _)| *node)
    }

    /// Returns whether gateways reach this node, but without loss from at most one zone.
    pub fn is_poorly_connected(&self) -> bool {
        self.is_poorly_connected
    }
}
