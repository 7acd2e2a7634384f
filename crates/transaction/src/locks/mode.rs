//! Lock modes and their conflicts.

use std::sync::LazyLock;

use crate::TableLockMode;

/// The strength of a row lock. The modes that PostgreSQL has conflict as they do there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LockMode {
    KeyShare,
    Share,
    /// By a shared increment. Two of them may commit in either order.
    Increment,
    /// `FOR NO KEY UPDATE`: a `NoKeyUpdate` that has not changed the row.
    NoKeyLock,
    /// By an update of no key that a foreign key can refer to. It may change the keys of partial and
    /// expression indexes.
    NoKeyUpdate,
    Update,
    /// An `Update` by a statement that deletes the row or changes any other unique key.
    Delete,
    /// Waits for a `NoKeyUpdate` or a `Delete` of a row whose key a statement has found taken. It is
    /// not held afterwards.
    KeyProbe,
}

impl LockMode {
    /// In the order of declaration, so that `mode as usize` is an index into it.
    pub const ALL: [Self; 8] = [
        Self::KeyShare,
        Self::Share,
        Self::Increment,
        Self::NoKeyLock,
        Self::NoKeyUpdate,
        Self::Update,
        Self::Delete,
        Self::KeyProbe,
    ];
}

const TABLE_MODES: [TableLockMode; Mode::COUNT] = {
    use TableLockMode::*;
    [
        AccessShare,
        RowShare,
        RowExclusive,
        ShareUpdateExclusive,
        Share,
        ShareRowExclusive,
        Exclusive,
        AccessExclusive,
    ]
};

/// All locks on one target have modes of the same family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    Row(LockMode),
    Table(TableLockMode),
}

impl Mode {
    /// The number of modes in each family.
    pub const COUNT: usize = LockMode::ALL.len();
    pub const SHARED: Self = Self::Row(LockMode::Share);
    pub const EXCLUSIVE: Self = Self::Row(LockMode::Update);
    pub const INCREMENT: Self = Self::Row(LockMode::Increment);
    /// Excludes every writer of the row, and no check of a foreign or unique key.
    pub(super) const RESERVATION: Self = Self::Row(LockMode::NoKeyLock);
    pub const KEY_PROBE: Self = Self::Row(LockMode::KeyProbe);

    /// Returns the index of the mode in [`list_family`](Self::list_family).
    pub fn get_index(self) -> usize {
        match self {
            Self::Row(mode) => mode as usize,
            Self::Table(mode) => mode as usize,
        }
    }

    fn get_bit(self) -> u16 {
        let family_offset = if matches!(self, Self::Row(_)) { 0 } else { Self::COUNT };
        1 << (family_offset + self.get_index())
    }

    pub fn list_family(self) -> [Self; Self::COUNT] {
        match self {
            Self::Row(_) => LockMode::ALL.map(Self::Row),
            Self::Table(_) => TABLE_MODES.map(Self::Table),
        }
    }
}

/// Returns whether two owners cannot hold the modes together.
pub(super) fn are_conflicting(left: Mode, right: Mode) -> bool {
    match (left, right) {
        (Mode::Row(left), Mode::Row(right)) => are_row_modes_conflicting(left, right),
        (Mode::Table(left), Mode::Table(right)) => are_table_modes_conflicting(left, right),
        _ => unreachable!("one target has the modes {left:?} and {right:?}"),
    }
}

/// This is PostgreSQL's table for row locks, with `Increment` as a `NoKeyLock` that is compatible
/// with itself. `NoKeyUpdate` and `Delete` are a `NoKeyLock` and an `Update` that also conflict with
/// `KeyProbe`.
fn are_row_modes_conflicting(left: LockMode, right: LockMode) -> bool {
    use LockMode::{Delete, Increment, KeyProbe, KeyShare, NoKeyUpdate, Share, Update};
    match (left, right) {
        (KeyProbe, other) | (other, KeyProbe) => matches!(other, NoKeyUpdate | Delete),
        (Update | Delete, _) | (_, Update | Delete) => true,
        (KeyShare, _) | (_, KeyShare) | (Share, Share) | (Increment, Increment) => false,
        _ => true,
    }
}

fn are_table_modes_conflicting(left: TableLockMode, right: TableLockMode) -> bool {
    use TableLockMode::{AccessExclusive, AccessShare, Exclusive, RowExclusive, RowShare, Share};
    let stronger = left.max(right);
    match left.min(right) {
        AccessShare => stronger == AccessExclusive,
        RowShare => stronger >= Exclusive,
        RowExclusive => stronger >= Share,
        Share => stronger > Share,
        _ => true,
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ModeSet(u16);

const _: () = assert!(2 * Mode::COUNT <= u16::BITS as usize);

impl ModeSet {
    pub fn contains(self, mode: Mode) -> bool {
        self.0 & mode.get_bit() != 0
    }

    pub fn with(self, mode: Mode) -> Self {
        Self(self.0 | mode.get_bit())
    }

    pub fn without(self, mode: Mode) -> Self {
        Self(self.0 & !mode.get_bit())
    }

    pub(super) fn conflicts_with(self, mode: Mode) -> bool {
        self.0 & CONFLICTING_MODES[mode.get_bit().ilog2() as usize].0 != 0
    }
}

/// By the position of a mode's bit.
static CONFLICTING_MODES: LazyLock<[ModeSet; 2 * Mode::COUNT]> = LazyLock::new(|| {
    let modes = [LockMode::ALL.map(Mode::Row), TABLE_MODES.map(Mode::Table)];
    std::array::from_fn(|index| {
        let mode = modes.as_flattened()[index];
        let others = mode.list_family().into_iter().filter(|&other| are_conflicting(mode, other));
        others.fold(ModeSet::default(), ModeSet::with)
    })
});
