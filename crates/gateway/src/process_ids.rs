//! The process ids of sessions, by which `pg_cancel_backend` and `pg_locks` name them.

use rustc_hash::FxHashSet;

use crate::multiplexer::MultiplexerOptions;

/// The gateways of a cell draw from disjoint sets of ids, if there are at most this many.
const GATEWAY_SLOT_COUNT: i32 = 256;
const MAX_COUNTER: i32 = i32::MAX / GATEWAY_SLOT_COUNT;

/// Allocates ids that no other open session of the cell has.
pub struct ProcessIds {
    gateway_index: i32,
    /// It starts at random, so that a restarted gateway does not repeat its recent ids.
    counter: i32,
    used_ids: FxHashSet<i32>,
}

impl ProcessIds {
    pub fn new(options: &MultiplexerOptions) -> Self {
        Self::for_gateway(options.peer_gateways.range(..options.gateway).count())
    }

    fn for_gateway(gateway_index: usize) -> Self {
        Self {
            gateway_index: gateway_index as i32 % GATEWAY_SLOT_COUNT,
            counter: rand::random_range(0..MAX_COUNTER),
            used_ids: FxHashSet::default(),
        }
    }

    pub fn allocate_id(&mut self) -> i32 {
        loop {
            self.counter = self.counter % MAX_COUNTER + 1;
            let id = self.counter * GATEWAY_SLOT_COUNT + self.gateway_index;
            if self.used_ids.insert(id) {
                return id;
            }
        }
    }

    pub fn release_id(&mut self, id: i32) {
        self.used_ids.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_sessions_have_distinct_positive_ids_when_the_counter_wraps() {
        let mut ids = FxHashSet::default();
        for gateway_index in [0, 1, 255] {
            let mut allocator = ProcessIds::for_gateway(gateway_index);
            for _ in 0..3 {
                allocator.counter = MAX_COUNTER - 2;
                ids.extend((0..4).map(|_| allocator.allocate_id()).filter(|&id| id > 0));
            }
        }
        assert_eq!(ids.len(), 36);
    }
}
