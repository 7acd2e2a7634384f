//! Delivery of `NOTIFY` to the sessions that listen.
//!
//! All sessions of a database run on its owner, so nothing is stored. A listener that loses its
//! owner may have missed a notification, and its gateway ends it with an error.

use std::cell::{Cell, RefCell};
use std::collections::{HashSet, VecDeque};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use celldb_protocol::DatabaseId;
use celldb_quota::{Account, Charge};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::attachment::Attachment;
use crate::gate::GateCondition;

#[derive(Clone)]
pub struct Notification {
    /// Holds once the notifying transaction is durable.
    pub condition: GateCondition,
    pub message: Bytes,
}

impl Notification {
    fn get_size(&self) -> usize {
        size_of::<Self>() + self.message.len()
    }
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
        self.byte_count -= notification.get_size();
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

    fn push_notification(&self, notification: &Notification) {
        if self.has_overflowed.get() {
            return;
        }
        self.queue.send_modify(|queue| {
            let byte_count = queue.byte_count + notification.get_size();
            if let Err(error) = queue.charge.resize(byte_count) {
                self.has_overflowed.set(true);
                return self.attachment.terminate_after_commit(error);
            }
            queue.byte_count = byte_count;
            queue.notifications.push_back(notification.clone());
        });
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
        let mut notification = None;
        queue.send_modify(|queue| notification = queue.pop_notification());
        attachment.send_notification(notification?.message).await;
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

    pub fn publish_notification(
        &self,
        database: DatabaseId,
        channel: &str,
        notification: &Notification,
    ) {
        for listener in
            self.0.borrow().get(&database).into_iter().flatten().filter_map(Weak::upgrade)
        {
            if listener.channels.borrow().contains(channel) {
                listener.push_notification(notification);
            }
        }
    }
}
