//! The queue of deliveries for one connection.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use celldb_event_loop::ThinkTimer;
use tokio::sync::Notify;

use crate::multiplexer::Delivery;

/// A single-threaded channel. Unlike tokio's, it reuses one slot for request after request, which
/// matters when thousands of connections compete for the CPU cache. The owner's reply window
/// bounds its length.
#[derive(Default)]
pub struct Mailbox {
    /// Asks a forwarded session to end between two transactions.
    pub departure: Notify,
    deliveries: RefCell<VecDeque<Delivery>>,
    receiver: Cell<Option<Waker>>,
    request_number: Cell<u64>,
    think_timer: ThinkTimer,
}

impl Mailbox {
    pub fn push(&self, delivery: Delivery) {
        self.think_timer.record_reply();
        self.deliveries.borrow_mut().push_back(delivery);
        if let Some(waker) = self.receiver.take() {
            waker.wake();
        }
    }

    /// Counts input that the connection passes on, so that a cancellation can name its request.
    pub fn record_request(&self) {
        self.think_timer.record_request();
        self.request_number.update(|number| number + 1);
    }

    pub fn get_request_number(&self) -> u64 {
        self.request_number.get()
    }

    pub fn is_empty(&self) -> bool {
        self.deliveries.borrow().is_empty()
    }

    /// Returns whether a reply to a request is queued. Notifications do not count.
    pub fn has_reply(&self) -> bool {
        let is_reply =
            |delivery: &Delivery| matches!(delivery, Delivery::Partial(_) | Delivery::Last(_));
        self.deliveries.borrow().iter().any(is_reply)
    }

    pub fn has_move(&self) -> bool {
        self.deliveries.borrow().contains(&Delivery::Moved)
    }

    /// It is cancel safe.
    pub fn receive(&self) -> impl Future<Output = Delivery> {
        poll_fn(|context| match self.deliveries.borrow_mut().pop_front() {
            Some(delivery) => Poll::Ready(delivery),
            None => {
                self.receiver.set(Some(context.waker().clone()));
                Poll::Pending
            }
        })
    }
}
