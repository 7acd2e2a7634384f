//! The notifications of one transaction, encoded once for all listeners.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use bytes::Bytes;
use celldb_postgres_wire::backend::write_notification;

/// What each part costs in a queue, apart from its bytes.
pub const PART_OVERHEAD_BYTES: usize = 64;
/// A part is at most this large on average, and has at least one message.
const PART_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Batch<'a> {
    /// The NotificationResponse messages, in order.
    data: Vec<u8>,
    channels: BTreeMap<&'a str, Channel<'a>>,
}

#[derive(Default)]
struct Channel<'a> {
    payloads: HashSet<&'a str>,
    /// Its messages in `data`.
    ranges: Vec<Range<usize>>,
    byte_count: usize,
}

impl<'a> Batch<'a> {
    /// As in PostgreSQL, a repeated notification is sent once.
    pub fn add_notification(&mut self, process_id: i32, name: &'a str, payload: &'a str) {
        let (channel, start) = (self.channels.entry(name).or_default(), self.data.len());
        if channel.payloads.insert(payload) {
            write_notification(&mut self.data, process_id, name, payload);
            channel.ranges.push(start..self.data.len());
            channel.byte_count += self.data.len() - start;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.data.is_empty()
    }

    /// Returns those of `names` that have a notification, in ascending order.
    pub fn select_channels(&self, names: &HashSet<String>) -> Vec<&'a str> {
        let mut selected: Vec<_> = if self.channels.len() <= names.len() {
            self.channels.keys().copied().filter(|name| names.contains(*name)).collect()
        } else {
            let find = |name: &String| Some(*self.channels.get_key_value(name.as_str())?.0);
            names.iter().filter_map(find).collect()
        };
        selected.sort_unstable();
        selected
    }

    /// Returns the size of [`create_parts`](Self::create_parts), with the overhead of each.
    pub fn count_bytes(&self, names: &[&str]) -> usize {
        let byte_count = self.count_message_bytes(names);
        byte_count + byte_count.div_ceil(PART_BYTES) * PART_OVERHEAD_BYTES
    }

    fn count_message_bytes(&self, names: &[&str]) -> usize {
        names.iter().map(|name| self.channels[name].byte_count).sum()
    }

    /// Returns the messages of the channels `names`. Each is in the part in which its last byte falls.
    pub fn create_parts(&self, names: &[&str]) -> Vec<Bytes> {
        let mut ranges: Vec<_> =
            names.iter().flat_map(|name| &self.channels[name].ranges).collect();
        ranges.sort_by_key(|range| range.start);
        let mut parts = vec![Vec::new(); self.count_message_bytes(names).div_ceil(PART_BYTES)];
        let mut end = 0;
        for range in ranges {
            end += range.len();
            parts[(end - 1) / PART_BYTES].extend_from_slice(&self.data[range.clone()]);
        }
        parts.into_iter().map(|part| part.into_boxed_slice().into()).collect()
    }
}
