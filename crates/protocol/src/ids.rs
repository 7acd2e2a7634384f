//! Identifiers and positions.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The number of zones of a region. Every [`ZoneId`] is below it.
pub const ZONE_COUNT: usize = 3;

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier! {
    /// A node of the region. It is stable across restarts and disk replacements.
    NodeId(u32)
}
define_identifier! {
    /// One of the three zones of a cell.
    ZoneId(u8)
}
define_identifier! {
    /// A placement group: the databases that share one log, one replica set and one owner.
    GroupId(u16)
}
define_identifier! {
    /// A database of a cell. An identifier is never reused.
    DatabaseId(u64)
}
define_identifier! {
    /// A random number that a process draws when it starts.
    BootId(u64)
}
define_identifier! {
    /// Log sequence number: the index of a record in its group's log. The first record has LSN 1.
    Lsn(u64)
}
define_identifier! {
    /// Sequence number of a writer's quorum round. The first round has number 1.
    Round(u64)
}

impl GroupId {
    /// The group whose log holds the cell map.
    pub const MAP: Self = Self(0);
}

impl DatabaseId {
    /// The database of [`GroupId::MAP`] whose pages hold the encoded cell map.
    pub const MAP: Self = Self(0);
}

impl Lsn {
    /// The position of an empty log.
    pub const ZERO: Self = Self(0);

    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    #[must_use]
    pub const fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// One writer's term on one log. Epochs compare field by field, in declaration order.
///
/// `node` and `boot` make an epoch unique to one process, so that a restarted writer cannot give
/// one (epoch, LSN) pair to two different records.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch {
    /// Generation of the group's placement in the cell map.
    pub generation: u32,
    pub counter: u32,
    pub node: NodeId,
    pub boot: BootId,
}

impl Epoch {
    /// Returns an epoch that is below every writer's epoch in `generation` and above all earlier ones.
    pub fn from_generation(generation: u32) -> Self {
        Self { generation, ..Self::default() }
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}@{}", self.generation, self.counter, self.node)
    }
}
