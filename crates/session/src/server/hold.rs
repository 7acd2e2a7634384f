//! Holds the requests that would begin a transaction, so that the open ones can finish.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::GroupId;
use celldb_protocol::session::{CallAnswer, GatewayCall};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Admission, HoldScope, QueuedJob, SessionServer, Slot};

/// The longest that new transactions are held while the open ones finish.
const IDLE_WAIT_TIMEOUT: Duration = Duration::from_millis(100);
/// The same while they keep finishing, if the handoff is worth a longer pause.
const MAX_EXTENDED_WAIT: Duration = Duration::from_secs(1);
/// The longest that they are held after that, until the gateways have the last replies.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(100);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The furthest ahead that a hold is planned, and so the longest that a session waits for it.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(10);

/// A planned hold. Until `deadline`, only transactions that should end by then may begin.
pub(super) struct Drain {
    scope: HoldScope,
    deadline: Instant,
    deferred_jobs: RefCell<Vec<QueuedJob>>,
}

/// Dropping it ends the hold. The held requests begin with the next message from any gateway.
#[must_use]
pub struct RequestHold<'a> {
    server: &'a Rc<SessionServer>,
    scope: HoldScope,
    /// Only a hold that follows a drain does. Any other may precede a forced handoff, which would end
    /// the session of a holder that it has admitted.
    admits_lock_holders: bool,
}

impl SessionServer {
    pub fn hold_requests(self: &Rc<Self>, scope: HoldScope) -> RequestHold<'_> {
        self.queue.borrow_mut().hold_requests(scope);
        RequestHold { server: self, scope, admits_lock_holders: false }
    }

    /// Like [`hold_requests`](Self::hold_requests), but first lets long transactions run out.
    ///
    /// If they overlap, no moment is free of them, and holding everything until they end would stall
    /// the short ones. Here each session waits at most as long as its own transactions take. The
    /// call must not be cancelled.
    pub async fn drain_and_hold_requests(self: &Rc<Self>, scope: HoldScope) -> RequestHold<'_> {
        let deadline = self.predict_idle_time(scope).min(Instant::now() + MAX_DRAIN_DURATION);
        let drain = Rc::new(Drain { scope, deadline, deferred_jobs: RefCell::default() });
        self.drains.borrow_mut().push(Rc::clone(&drain));
        while deadline.min(self.predict_idle_time(scope)) > Instant::now() {
            sleep(IDLE_POLL_INTERVAL).await;
        }
        let mut hold = self.hold_requests(scope);
        hold.admits_lock_holders = true;
        self.drains.borrow_mut().retain(|other| !Rc::ptr_eq(other, &drain));
        drain.deferred_jobs.take().into_iter().for_each(|job| self.queue_job(job));
        hold
    }

    /// Returns `job`, unless its transaction would outlast a drain.
    pub(super) fn defer_long_job(&self, job: QueuedJob) -> Option<QueuedJob> {
        let is_outlasted = |drain: &&Rc<Drain>| {
            job.slot.is_in(drain.scope)
                && Instant::now() + job.slot.work.get_expected_duration() > drain.deadline
        };
        let drains = self.drains.borrow();
        let Some(drain) = drains.iter().find(is_outlasted) else { return Some(job) };
        drain.deferred_jobs.borrow_mut().push(job);
        None
    }

    /// Tells the gateways that the requests in `scope` that can wait on the next owner have committed
    /// nothing. That owner could not prove it once a receipt that is newer than them has been evicted.
    fn advance_waiters(&self, scope: HoldScope) -> Vec<oneshot::Receiver<CallAnswer>> {
        let slots = self.active_slots.borrow();
        let waiters =
            slots.values().filter(|slot| slot.is_in(scope) && slot.can_wait_on_next_owner());
        let call_gateway = |Slot { attachment, .. }: &Slot| {
            let lsn = attachment.database.get_log().get_committed_lsn();
            let wait = attachment.wait_clock.describe_wait();
            attachment.get_link().call_gateway(GatewayCall::AdvanceRetry(
                attachment.get_id(),
                lsn,
                wait,
            ))
        };
        waiters.map(Rc::as_ref).map(call_gateway).collect()
    }

    /// Waits until the gateways have the replies that have ended transactions and locks in `scope`.
    /// A gateway that learned of the next owner first would take those for lost.
    async fn confirm_replies(&self, scope: HoldScope) {
        let mut answers = BTreeMap::new();
        for slot in self.slots.borrow().values().filter(|slot| slot.is_in(scope)) {
            let link = slot.attachment.get_link();
            if link.get_confirmed_count() < slot.required_message_count.get() {
                let call_gateway = || link.call_gateway(GatewayCall::ConfirmReplies);
                answers.entry((link.id.gateway, link.id.gateway_boot)).or_insert_with(call_gateway);
            }
        }
        for answer in answers.into_values() {
            // The end of a link has detached its sessions.
            drop(answer.await);
        }
    }

    /// Counts the sessions in `scope` that have an open transaction or a running request, unless that
    /// [can wait on the next owner](Slot::can_wait_on_next_owner).
    pub fn count_open_transactions(&self, scope: HoldScope) -> usize {
        self.active_slots
            .borrow()
            .values()
            .filter(|slot| {
                slot.is_in(scope) && slot.work.is_open() && !slot.can_wait_on_next_owner()
            })
            .count()
    }

    /// Counts, per group, the sessions that have an open transaction, or a request that runs or awaits
    /// admission.
    pub fn count_active_sessions(&self) -> FxHashMap<GroupId, usize> {
        let (queue, mut counts) = (self.queue.borrow(), FxHashMap::default());
        for Slot { attachment, .. } in queue.list_first_jobs().map(|job| job.slot.as_ref()) {
            *counts.entry(attachment.group).or_default() +=
                queue.count_requests(attachment.database.get_id()) as usize;
        }
        for slot in self.active_slots.borrow().values().filter(|slot| slot.work.is_open()) {
            *counts.entry(slot.attachment.group).or_default() += 1;
        }
        counts
    }

    fn predict_idle_time(&self, scope: HoldScope) -> Instant {
        let slots = self.active_slots.borrow();
        let end_times = slots
            .values()
            .filter(|slot| slot.is_in(scope))
            .filter_map(|slot| slot.work.predict_end_time());
        end_times.max().unwrap_or_else(Instant::now)
    }
}

impl Slot {
    pub(super) fn is_in(&self, scope: HoldScope) -> bool {
        scope.contains(self.attachment.group, self.attachment.database.get_id())
    }

    fn has_paused_notifications(&self) -> bool {
        self.find_listener().is_some_and(|listener| listener.has_paused_notifications())
    }

    /// Returns whether the request waits for an advisory lock, which may take for ever, and a retry
    /// would lose nothing: it has not committed, and its client has seen nothing.
    pub(super) fn can_wait_on_next_owner(&self) -> bool {
        self.was_restorable.get()
            && self.attachment.engine.is_waiting_for_advisory_lock()
            && self.attachment.is_request_repeatable()
            && (self.was_idle.get() || !self.has_paused_notifications())
    }
}

impl RequestHold<'_> {
    /// Returns whether the open transactions have finished in time, and their gateways know it.
    pub async fn wait_until_idle(&self) -> bool {
        self.wait_for_transactions(IDLE_WAIT_TIMEOUT).await
    }

    /// Like [`wait_until_idle`](Self::wait_until_idle), but each transaction that ends restarts the
    /// timeout. A busy group is never idle within one timeout if its transactions take longer.
    pub async fn wait_while_transactions_end(&self) -> bool {
        self.wait_for_transactions(MAX_EXTENDED_WAIT).await
    }

    async fn wait_for_transactions(&self, max_duration: Duration) -> bool {
        self.poll_transactions(max_duration, || {}).await;
        self.confirm_idle().await
    }

    /// Returns when no transaction is open, when none has ended for [`IDLE_WAIT_TIMEOUT`], or after
    /// `max_duration`. It calls `before_sleep` between two polls.
    async fn poll_transactions(&self, max_duration: Duration, before_sleep: impl Fn()) {
        let max_deadline = Instant::now() + max_duration;
        let (mut min_open_count, mut deadline) = (usize::MAX, max_deadline);
        loop {
            let (open_count, now) =
                (self.server.count_open_transactions(self.scope), Instant::now());
            if open_count < min_open_count {
                (min_open_count, deadline) =
                    (open_count, max_deadline.min(now + IDLE_WAIT_TIMEOUT));
            }
            if open_count == 0 || now >= deadline {
                return;
            }
            before_sleep();
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    fn is_idle(&self) -> bool {
        self.server.count_open_transactions(self.scope) == 0
    }

    async fn confirm_idle(&self) -> bool {
        // A forced handoff or cutover goes ahead even if the result is `false`.
        let answers = self.server.advance_waiters(self.scope);
        let confirmation = async {
            self.server.confirm_replies(self.scope).await;
            for answer in answers {
                drop(answer.await);
            }
        };
        self.is_idle()
            && timeout(CONFIRMATION_TIMEOUT, confirmation).await.is_ok()
            && self.is_idle()
    }

    /// Like [`wait_while_transactions_end`](Self::wait_while_transactions_end), but every session must
    /// also be able to [migrate](SessionServer::migrate_sessions).
    pub async fn wait_until_migratable(&self) -> bool {
        let is_migratable = || self.is_idle() && self.server.can_migrate_sessions(self.scope);
        self.poll_transactions(MAX_EXTENDED_WAIT, || self.unblock_sessions()).await;
        if self.is_idle() {
            // Listeners may still have to be sent the notifications of the last commits.
            self.unblock_sessions_until(is_migratable).await;
        }
        self.confirm_idle().await && is_migratable()
    }

    /// Returns after [`IDLE_WAIT_TIMEOUT`] at the latest.
    async fn unblock_sessions_until(&self, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + IDLE_WAIT_TIMEOUT;
        while !condition() && Instant::now() < deadline {
            self.unblock_sessions();
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Lets those sessions proceed that the hold itself keeps from becoming migratable.
    fn unblock_sessions(&self) {
        let mut blocked_databases = FxHashSet::default();
        let slots = self.server.active_slots.borrow();
        for slot in slots.values().filter(|slot| slot.is_in(self.scope)) {
            if slot.can_wait_on_next_owner() {
                // The client has no output of the request, so for it these precede the transaction.
                let listener = slot.find_listener().filter(|_| slot.was_idle.get());
                listener.inspect(|listener| listener.set_paused(false));
            } else if self.admits_lock_holders
                && slot.attachment.engine.is_waiting_for_advisory_lock()
            {
                blocked_databases.insert(slot.attachment.database.get_id());
            }
        }
        drop(slots);
        let is_blocking = |QueuedJob { slot, session, .. }: &QueuedJob| {
            (!session.is_idle() && slot.has_paused_notifications())
                || (blocked_databases.contains(&slot.attachment.database.get_id())
                    && slot.attachment.engine.holds_contended_lock())
        };
        let jobs = self.server.queue.borrow_mut().take_held_jobs(self.scope, is_blocking);
        for job in jobs {
            self.server.start_job(Admission { job, is_refused: false });
        }
    }

    /// Leaves the end of a group's hold to [`SessionServer::drop_group`].
    pub fn keep_until_group_drop(self) {
        std::mem::forget(self);
    }
}

impl Drop for RequestHold<'_> {
    fn drop(&mut self) {
        let Self { server, scope, .. } = *self;
        server.queue.borrow_mut().release_requests(scope);
        // An overloaded node often holds requests, and those of operators could not skip the queue then.
        let is_operator = |job: &QueuedJob| job.slot.is_operator && job.slot.is_in(scope);
        let jobs = server.queue.borrow_mut().take_waiting_jobs(is_operator);
        for job in jobs {
            match server.try_admit_operator(&job.slot) {
                true => server.start_job(Admission { job, is_refused: false }),
                false => server.queue_job(job),
            }
        }
    }
}
