//! How far a node's pages have fallen behind its logs, which bounds the wait of a takeover (I6).
//! See `journal/page-lag.md`.

use celldb_protocol::log::PageLag;

/// Applied bytes count half, so pages that start far behind gain on the log while writes continue.
const CREDIT_DIVISOR: usize = 2;
/// Bulk writes wait from this fraction of the limit on, so they leave the rest to small commits.
const BULK_LIMIT_DIVISOR: usize = 3;
/// The small commits of a group with less than this fraction of the limit never wait.
const GROUP_LIMIT_DIVISOR: usize = 64;

/// An upper bound on the bytes by which the lag of one group's pages has grown since they were current.
#[derive(Debug, Default)]
pub(super) struct PageDebt {
    byte_count: usize,
}

impl PageDebt {
    pub fn record_arrival(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
    }

    pub fn record_application(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_sub(byte_count / CREDIT_DIVISOR);
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// `total_bytes` is the debt of all groups of the node, which share its memory and its disk.
    pub fn classify_lag(&self, total_bytes: usize, limit_bytes: usize) -> PageLag {
        if total_bytes >= limit_bytes && self.byte_count >= limit_bytes / GROUP_LIMIT_DIVISOR {
            PageLag::Critical
        } else if total_bytes >= limit_bytes / BULK_LIMIT_DIVISOR && self.byte_count > 0 {
            PageLag::High
        } else {
            PageLag::Low
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_depends_on_the_debts_of_the_group_and_of_the_node() {
        let classify =
            |(byte_count, total_bytes)| PageDebt { byte_count }.classify_lag(total_bytes, 6400);
        assert_eq!(
            [(2000, 2000), (1, 2200), (0, 9000), (99, 9000), (100, 6400)].map(classify),
            [PageLag::Low, PageLag::High, PageLag::Low, PageLag::High, PageLag::Critical]
        );
    }
}
