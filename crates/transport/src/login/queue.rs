//! The order in which accepted clients start their logins.
//!
//! Under overload, a first-in, first-out queue serves every client just before its timeout, so no
//! login completes. A client that has waited for [`MAX_FRESH_AGE`] therefore yields to later ones.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Half of the shortest connect timeout in `docs/clients.md`, which leaves the other half for the
/// login.
const MAX_FRESH_AGE: Duration = Duration::from_millis(500);

pub(super) struct LoginQueue<T> {
    /// With their arrival times, oldest first.
    fresh_clients: VecDeque<(Instant, T)>,
    /// Oldest first.
    stale_clients: Vec<T>,
}

impl<T> LoginQueue<T> {
    pub fn new() -> Self {
        Self { fresh_clients: VecDeque::new(), stale_clients: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.fresh_clients.len() + self.stale_clients.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, client: T, arrival_time: Instant) {
        self.fresh_clients.push_back((arrival_time, client));
    }

    /// Returns the oldest fresh client, or else the newest stale one that `is_waiting`.
    pub fn pop(&mut self, now: Instant, is_waiting: impl Fn(&T) -> bool) -> Option<T> {
        self.move_stale_clients(now);
        let fresh_client = self.fresh_clients.pop_front().map(|(_, client)| client);
        fresh_client.or_else(|| std::iter::from_fn(|| self.stale_clients.pop()).find(is_waiting))
    }

    /// Drops each stale client unless it `is_waiting`.
    pub fn remove_departed_clients(&mut self, now: Instant, is_waiting: impl Fn(&T) -> bool) {
        self.move_stale_clients(now);
        self.stale_clients.retain(is_waiting);
    }

    fn move_stale_clients(&mut self, now: Instant) {
        while let Some((_, client)) =
            self.fresh_clients.pop_front_if(|(arrival_time, _)| now - *arrival_time > MAX_FRESH_AGE)
        {
            self.stale_clients.push(client);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serves_fresh_clients_in_order_and_then_stale_ones_that_still_wait() {
        let (mut queue, start_time) = (LoginQueue::new(), Instant::now());
        for arrival_ms in [0, 100, 200, 1500, 1600] {
            queue.push(arrival_ms, start_time + Duration::from_millis(arrival_ms));
        }
        let now = start_time + Duration::from_millis(1700);
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop(now, |client| *client != 100)));
        assert_eq!(order, [1500, 1600, 200, 0]);
    }

    #[test]
    fn no_login_is_wasted_in_a_storm_of_ten_times_the_capacity() {
        assert_storm_wastes_no_login(Duration::from_secs(2));
    }

    #[test]
    fn no_login_is_wasted_on_clients_with_a_timeout_of_one_second() {
        assert_storm_wastes_no_login(Duration::from_secs(1));
    }

    /// Clients retry at once after `timeout`, and a login takes 300 ms after its start.
    fn assert_storm_wastes_no_login(timeout: Duration) {
        const CLIENT_COUNT: usize = 20_000;
        let login_time = Duration::from_millis(300);
        let (mut queue, start_time) = (LoginQueue::new(), Instant::now());
        let mut deadlines: Vec<_> = (0..CLIENT_COUNT as u32)
            .map(|index| Some(start_time + timeout * index / CLIENT_COUNT as u32))
            .collect();
        let mut wasted_count = 0;
        for now in (0..2200).map(|index| start_time + Duration::from_millis(10) * index) {
            for (client, deadline) in deadlines.iter_mut().enumerate() {
                if deadline.is_some_and(|deadline| deadline <= now) {
                    *deadline = Some(now + timeout);
                    queue.push((client, now + timeout), now);
                }
            }
            for _ in 0..10 {
                match queue.pop(now, |(_, deadline)| now < *deadline) {
                    Some((client, deadline)) if now + login_time < deadline => {
                        deadlines[client] = None
                    }
                    Some(_) => wasted_count += 1,
                    None => {}
                }
            }
        }
        assert_eq!((deadlines.iter().flatten().count(), wasted_count), (0, 0));
    }
}
