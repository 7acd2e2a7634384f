//! Records the pages that change while a database is copied, and slows its writers if necessary.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use celldb_protocol::PageNumber;
use celldb_protocol::commit::Commit;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// The longest delay of one commit.
const MAX_THROTTLE_DELAY: Duration = Duration::from_millis(100);
/// A copy that makes no progress for this long has paused, and gains nothing from slow writers.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(2);
/// While writers are throttled, they may change one page for this many copied ones.
const COPIED_PAGES_PER_CREDIT: usize = 3;

#[derive(Default)]
pub(crate) struct ChangeTracker {
    pages: RefCell<BTreeSet<PageNumber>>,
    /// While writers are throttled: how many more pages they may change.
    credit: Cell<Option<isize>>,
    credit_added: Notify,
    progress_time: Cell<Option<Instant>>,
}

impl ChangeTracker {
    pub fn record_commit(&self, payload: &[u8]) {
        let commit = Commit::decode(payload).expect("this process has encoded the commit");
        self.record_pages(commit.flatten().map(|delta| delta.page_number));
    }

    pub(super) fn record_pages(&self, page_numbers: impl Iterator<Item = PageNumber>) {
        let mut pages = self.pages.borrow_mut();
        let previous_count = pages.len();
        pages.extend(page_numbers);
        self.add_credit(-((pages.len() - previous_count) as isize));
    }

    pub async fn wait_for_tokens(&self) {
        if self.progress_time.get().is_some_and(|time| time.elapsed() > PAUSE_TIMEOUT) {
            self.stop_throttling();
        }
        let wait = async {
            while self.credit.get().is_some_and(|credit| credit < 0) {
                self.credit_added.notified().await;
            }
        };
        timeout(MAX_THROTTLE_DELAY, wait).await.ok();
    }

    pub(super) fn count_pages(&self) -> usize {
        self.pages.borrow().len()
    }

    pub(super) fn take_pages(&self) -> BTreeSet<PageNumber> {
        self.pages.take()
    }

    pub(super) fn record_copied_pages(&self, page_count: usize) {
        self.progress_time.set(Some(Instant::now()));
        self.add_credit((page_count / COPIED_PAGES_PER_CREDIT) as isize);
        self.credit_added.notify_waiters();
    }

    pub(super) fn start_throttling(&self) {
        self.credit.set(Some(0));
        self.progress_time.set(Some(Instant::now()));
    }

    pub(super) fn stop_throttling(&self) {
        self.credit.set(None);
        self.credit_added.notify_waiters();
    }

    fn add_credit(&self, change: isize) {
        self.credit.update(|credit| credit.map(|credit| credit + change));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delays_commits_only_while_copy_makes_progress() {
        let tracker = ChangeTracker::default();
        let is_delayed = || tracker.wait_for_tokens().now_or_never().is_none();
        tracker.start_throttling();
        tracker.record_pages(0..100);
        for _ in 0..5 {
            sleep(PAUSE_TIMEOUT / 2).await;
            assert!(is_delayed());
            tracker.record_copied_pages(COPIED_PAGES_PER_CREDIT);
        }
        sleep(PAUSE_TIMEOUT * 2).await;
        assert!(!is_delayed());
    }
}
