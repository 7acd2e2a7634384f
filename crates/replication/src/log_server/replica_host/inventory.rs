//! Whether the absence of a group from the disk means that the node has never voted in it.
//!
//! A node can become a member while it is down. If its disk is intact it has lost nothing, and a
//! cold start must be able to count it. After the loss of a disk the same absence means "do not
//! know", until the node has stored an incomplete replica for each group that it belongs to.

use celldb_protocol::GroupId;
use celldb_storage::LogStore;

use crate::replica::encode_metadata;

/// This group has no log. It has metadata while the inventory is complete.
pub(super) const INVENTORY_KEY: GroupId = GroupId(u16::MAX - 1);

pub(super) fn is_inventory_complete(store: &LogStore) -> bool {
    store.get_metadata(INVENTORY_KEY).is_some()
}

pub(super) fn set_inventory_complete(is_complete: bool, store: &mut LogStore) {
    if is_complete {
        store.put_metadata(INVENTORY_KEY, encode_metadata(&()));
    } else {
        store.remove_group(INVENTORY_KEY);
    }
}
