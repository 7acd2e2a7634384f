//! Keeps a statement on the event loop while the reader declines it often.

use std::cell::Cell;

/// The penalty grows if more than a third of the attempts are declined.
const PENALTY_PER_DECLINE: u8 = 2;
const MAX_PENALTY: u8 = 64;

#[derive(Default)]
pub struct Backoff {
    penalty: Cell<u8>,
    skip_count: Cell<u8>,
}

impl Backoff {
    /// Counts one execution, and returns whether to offer it to the reader.
    pub fn try_attempt(&self) -> bool {
        self.skip_count.replace(self.skip_count.get().saturating_sub(1)) == 0
    }

    pub fn record_attempt(&self, is_answered: bool) {
        if is_answered {
            self.penalty.update(|penalty| penalty.saturating_sub(1));
        } else {
            self.skip_count.set(self.penalty.get() / PENALTY_PER_DECLINE);
            self.penalty.update(|penalty| MAX_PENALTY.min(penalty + PENALTY_PER_DECLINE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of attempts in 1,000 executions.
    fn count_attempts(backoff: &Backoff, is_answered: impl Fn(usize) -> bool) -> usize {
        let attempts = (0..1000).filter(|_| backoff.try_attempt()).enumerate();
        attempts.inspect(|&(index, _)| backoff.record_attempt(is_answered(index))).count()
    }

    #[test]
    fn skips_executions_only_while_declines_are_frequent() {
        let backoff = Backoff::default();
        assert_eq!(count_attempts(&backoff, |index| index % 4 != 0), 1000);
        assert!(count_attempts(&backoff, |_| false) < 50);
        assert!(count_attempts(&backoff, |_| true) > 950);
    }
}
