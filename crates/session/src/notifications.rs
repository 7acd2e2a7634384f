//! Delivery of `NOTIFY` to the sessions that listen.
//!
//! All sessions of a database run on its owner, so nothing is stored. A listener that loses its owner
//! without a migration may have missed a notification, and its gateway ends it with an error.

mod batch;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet, VecDeque};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use celldb_protocol::DatabaseId;
use celldb_quota::{Account, Charge};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub use self::batch::Batch;
use self::batch::PART_OVERHEAD_BYTES;
use crate::attachment::Attachment;
use crate::gate::GateCondition;

/// Consecutive notifications of one transaction.
struct Notification {
    /// Holds once that transaction is durable.
    condition: GateCondition,
    message: Bytes,
}

struct Queue {
    notifications: VecDeque<Notification>,
    byte_count: usize,
    charge: Charge,
    /// As in PostgreSQL, notifications wait for the end of the listener's transaction.
    is_paused: bool,
}

impl Queue {
    fn pop_notification(&mut self) -> Option<Notification> {
        let notification = self.notifications.pop_front()?;
        self.byte_count -= notification.message.len() + PART_OVERHEAD_BYTES;
        self.charge.shrink_to(self.byte_count);
        Some(notification)
    }
}

/// One session's subscription, which ends when this is dropped.
pub struct Listener {
    pub channels: RefCell<HashSet<String>>,
    /// It has missed a notification, so its session ends.
    has_overflowed: Cell<bool>,
    attachment: Rc<Attachment>,
    queue: watch::Sender<Queue>,
    task: JoinHandle<Option<()>>,
}

impl Listener {
    pub fn set_paused(&self, is_paused: bool) {
        self.queue.send_if_modified(|queue| {
            std::mem::replace(&mut queue.is_paused, is_paused) != is_paused
        });
    }

    /// Returns whether notifications wait for the end of the listener's transaction.
    pub fn has_paused_notifications(&self) -> bool {
        let queue = self.queue.borrow();
        queue.is_paused && !queue.notifications.is_empty()
    }

    pub fn has_sent_all(&self) -> bool {
        !self.has_overflowed.get() && self.queue.borrow().notifications.is_empty()
    }

    /// Charges `byte_count` more bytes of the queue, or ends the session.
    fn reserve_bytes(&self, byte_count: usize) -> bool {
        self.queue.send_if_modified(|queue| {
            if !self.has_overflowed.get() {
                match queue.charge.resize(queue.byte_count + byte_count) {
                    Ok(()) => queue.byte_count += byte_count,
                    Err(error) => {
                        self.has_overflowed.set(true);
                        self.attachment.terminate_after_commit(error);
                    }
                }
            }
            false
        });
        !self.has_overflowed.get()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Returns when the epoch has ended.
async fn send_notifications(queue: watch::Sender<Queue>, attachment: Rc<Attachment>) -> Option<()> {
    let mut receiver = queue.subscribe();
    loop {
        let GateCondition { lsn, round } =
            receiver.wait_for(|queue| !queue.notifications.is_empty()).await.ok()?.notifications[0]
                .condition;
        attachment
            .database
            .get_log()
            .wait_for_quorum(lsn, round)
            .await
            .inspect_err(|_| attachment.detach())
            .ok()?;
        drop(receiver.wait_for(|queue| !queue.is_paused).await.ok()?);
        let message = queue.borrow().notifications[0].message.clone();
        attachment.send_notification(message).await;
        queue.send_modify(|queue| drop(queue.pop_notification()));
    }
}

/// The listeners of a node.
#[derive(Default)]
pub struct ListenerTable(RefCell<FxHashMap<DatabaseId, Vec<Weak<Listener>>>>);

impl ListenerTable {
    /// Returns a listener without channels, whose queue is charged to `account`.
    pub fn add_listener(&self, attachment: &Rc<Attachment>, account: &Account) -> Rc<Listener> {
        let queue = watch::Sender::new(Queue {
            notifications: VecDeque::new(),
            byte_count: 0,
            charge: account.create_charge(),
            is_paused: true,
        });
        let task =
            tokio::task::spawn_local(send_notifications(queue.clone(), Rc::clone(attachment)));
        let listener = Rc::new(Listener {
            channels: RefCell::default(),
            has_overflowed: Cell::new(false),
            attachment: Rc::clone(attachment),
            queue,
            task,
        });
        let mut table = self.0.borrow_mut();
        let listeners = table.entry(attachment.database.get_id()).or_default();
        listeners.retain(|other| other.strong_count() > 0);
        listeners.push(Rc::downgrade(&listener));
        listener
    }

    /// Its cost is the size of `batch` plus the number of listeners, apart from bytes that a listener
    /// has been charged for.
    pub fn publish_batch(&self, database: DatabaseId, batch: &Batch, condition: GateCondition) {
        let mut parts_by_channels = HashMap::new();
        for listener in
            self.0.borrow().get(&database).into_iter().flatten().filter_map(Weak::upgrade)
        {
            let channels = batch.select_channels(&listener.channels.borrow());
            if channels.is_empty() || !listener.reserve_bytes(batch.count_bytes(&channels)) {
                continue;
            }
            let parts = parts_by_channels.entry(channels);
            let parts = parts.or_insert_with_key(|channels| batch.create_parts(channels));
            listener.queue.send_modify(|queue| {
                let create = |message: &Bytes| Notification { condition, message: message.clone() };
                queue.notifications.extend(parts.iter().map(create));
            });
        }
    }
}
