//! The format versions that a process accepts from its peers.

use std::env;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, Ordering};

use celldb_protocol::FormatVersion;

use crate::Channel;

/// Makes a process act as a release that lacks the later versions, to rehearse an upgrade.
pub const MAX_VERSION_VARIABLE: &str = "CELLDB_MAX_FORMAT_VERSION";

/// Returns the newest version that this process offers.
pub fn get_newest_format_version() -> FormatVersion {
    static VERSION: LazyLock<FormatVersion> = LazyLock::new(|| {
        let limit = env::var(MAX_VERSION_VARIABLE).ok().and_then(|text| text.parse().ok());
        FormatVersion(limit.unwrap_or(u8::MAX)).clamp(FormatVersion::OLDEST, FormatVersion::NEWEST)
    });
    *VERSION
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VersionRange {
    pub oldest: FormatVersion,
    pub newest: FormatVersion,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the peer accepts format versions {} to {}, and this process {} to {}; upgrade the older one",
    peer.oldest, peer.newest, own.oldest, own.newest
)]
pub(crate) struct VersionMismatch {
    own: VersionRange,
    peer: VersionRange,
}

impl VersionRange {
    /// Returns the newest version that is in both ranges.
    pub fn negotiate(self, peer: Self) -> Result<FormatVersion, VersionMismatch> {
        let version = self.newest.min(peer.newest);
        (version >= self.oldest.max(peer.oldest))
            .then_some(version)
            .ok_or(VersionMismatch { own: self, peer })
    }
}

/// The active version of a cell, as far as this process knows.
#[derive(Default)]
pub(crate) struct ActiveVersion(AtomicU8);

impl ActiveVersion {
    pub fn raise(&self, version: FormatVersion) {
        self.0.fetch_max(version.0, Ordering::Relaxed);
    }

    pub fn get_oldest_accepted(&self) -> FormatVersion {
        FormatVersion(self.0.load(Ordering::Relaxed)).max(FormatVersion::OLDEST)
    }

    /// A gateway that forwards a session reads nothing that this cell stores, and follows the upgrades
    /// of its own cell. So the active version does not apply to [`Channel::Forward`].
    pub fn get_accepted_range(&self, channel_index: u8) -> VersionRange {
        let is_forward = channel_index == Channel::Forward as u8;
        let oldest = if is_forward { FormatVersion::OLDEST } else { self.get_oldest_accepted() };
        VersionRange { oldest, newest: get_newest_format_version() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_version_applies_to_every_channel_but_forwarded_sessions() {
        let active_version = ActiveVersion::default();
        active_version.raise(FormatVersion::NEWEST);
        let get_oldest = |channel| active_version.get_accepted_range(channel as u8).oldest;
        assert_eq!(get_oldest(Channel::Forward), FormatVersion::OLDEST);
        assert_eq!([Channel::Session, Channel::Map].map(get_oldest), [FormatVersion::NEWEST; 2]);
    }

    #[test]
    fn negotiates_the_newest_common_version() {
        let range = |(oldest, newest)| VersionRange {
            oldest: FormatVersion(oldest),
            newest: FormatVersion(newest),
        };
        for (first, second, expected) in [
            ((5, 6), (5, 5), Some(5)),
            ((5, 6), (6, 8), Some(6)),
            ((6, 6), (5, 5), None),
            ((5, 6), (0, 4), None),
        ] {
            for (own, peer) in [(first, second), (second, first)] {
                assert_eq!(range(own).negotiate(range(peer)).ok(), expected.map(FormatVersion));
            }
        }
    }
}
