//! Records whether another session has seen a `setval`, which the server then must not undo.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

/// Becomes `true` when another session reads or assigns the sequence.
pub(crate) type ObservationFlag = Rc<Cell<bool>>;

/// The caller's session key, and the flag of the call.
type LastSetval = (u128, Weak<Cell<bool>>);

/// By the id of a sequence's state.
#[derive(Default)]
pub(crate) struct SetvalObservers(RefCell<BTreeMap<u32, LastSetval>>);

impl SetvalObservers {
    /// Records that the session `session_key` has read the position of the sequence.
    pub fn record_read(&self, state_id: u32, session_key: u128) {
        let entries = self.0.borrow();
        let entry = entries.get(&state_id).filter(|(other_key, _)| *other_key != session_key);
        entry.and_then(|(_, flag)| flag.upgrade()).inspect(|flag| flag.set(true));
    }

    /// Returns the flag of this call, unless an earlier call of the same session still has it.
    pub fn record_setval(&self, state_id: u32, session_key: u128) -> Option<ObservationFlag> {
        self.record_read(state_id, session_key);
        let mut entries = self.0.borrow_mut();
        if entries.len().is_power_of_two() && !entries.contains_key(&state_id) {
            entries.retain(|_, (_, flag)| flag.strong_count() > 0);
        }
        let entry = entries.entry(state_id).or_default();
        if entry.1.upgrade().is_some_and(|flag| !flag.get()) {
            return None;
        }
        let flag = ObservationFlag::default();
        *entry = (session_key, Rc::downgrade(&flag));
        Some(flag)
    }
}
