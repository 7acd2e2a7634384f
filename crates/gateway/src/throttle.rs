//! Keeps one database's requests from filling the gateway's event loop.
//!
//! Tasks run in the order in which they become ready, so without a limit every other client would
//! wait behind all busy connections of one database, several times per request. The limit is per
//! turn and not on requests in flight, so requests that wait for a lock cannot block its holder.
//! See `journal/tenant-isolation.md`.

use std::cell::Cell;

use tokio::sync::Semaphore;

/// A transfer is the forwarding of a request, or the writing of its last reply.
const TRANSFERS_PER_TURN: usize = 16;

/// The requests of one database, on one gateway.
pub struct RequestThrottle {
    permits: Semaphore,
    transfer_count: Cell<usize>,
}

impl Default for RequestThrottle {
    fn default() -> Self {
        Self { permits: Semaphore::new(TRANSFERS_PER_TURN), transfer_count: Cell::new(0) }
    }
}

impl RequestThrottle {
    /// The last transfer of a batch lets all other ready tasks run, and then opens the next batch.
    pub async fn wait_for_turn(&self) {
        self.permits.acquire().await.expect("the semaphore is never closed").forget();
        self.transfer_count.update(|count| (count + 1) % TRANSFERS_PER_TURN);
        if self.transfer_count.get() == 0 {
            let _refill = Refill(&self.permits);
            tokio::task::yield_now().await;
        }
    }
}

/// Returns a batch's permits, even if the task that waits is cancelled.
struct Refill<'a>(&'a Semaphore);

impl Drop for Refill<'_> {
    fn drop(&mut self) {
        self.0.add_permits(TRANSFERS_PER_TURN);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::rc::Rc;

    use tokio::task::{JoinSet, LocalSet};

    use super::*;

    #[tokio::test]
    async fn request_overtakes_the_backlog_of_another_database() {
        let order = Rc::new(RefCell::new(String::new()));
        let (local_set, mut tasks) = (LocalSet::new(), JoinSet::new());
        for (name, request_count) in [('a', 50), ('b', 1)] {
            let throttle = Rc::<RequestThrottle>::default();
            for _ in 0..request_count {
                let (throttle, order) = (throttle.clone(), order.clone());
                let request = async move {
                    throttle.wait_for_turn().await;
                    order.borrow_mut().push(name);
                };
                tasks.spawn_local_on(request, &local_set);
            }
        }
        local_set.run_until(tasks.join_all()).await;
        assert_eq!(*order.borrow(), format!("{}b{}", "a".repeat(15), "a".repeat(35)));
    }
}
