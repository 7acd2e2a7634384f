//! Exponential back-off for actions that interrupt a group.

use crate::time::{TICKS_PER_SECOND, Tick};

const MAX_FACTOR: Tick = 64;
/// The factor halves after this long, times the factor, without an attempt.
const DECAY_TICKS: Tick = 15 * TICKS_PER_SECOND;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    factor: Tick,
    attempted_at: Tick,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { factor: 1, attempted_at: 0 }
    }
}

impl Backoff {
    /// Returns the number by which the caller multiplies its base delay.
    pub fn get_factor(&self, now: Tick) -> Tick {
        let halving_count = (now - self.attempted_at) / (DECAY_TICKS * self.factor);
        self.factor >> halving_count.min(self.factor.ilog2().into())
    }

    /// Returns whether `base_delay` times the factor has passed since the last attempt.
    pub fn has_elapsed(&self, base_delay: Tick, now: Tick) -> bool {
        now - self.attempted_at >= base_delay * self.factor
    }

    /// Doubles the factor.
    pub fn record_attempt(&mut self, now: Tick) {
        *self = Self { factor: (2 * self.get_factor(now)).min(MAX_FACTOR), attempted_at: now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_doubles_up_to_its_bound_and_decays_to_one() {
        let mut backoff = Backoff::default();
        let factors = [(); 8].map(|()| {
            backoff.record_attempt(0);
            backoff.get_factor(0)
        });
        assert_eq!(factors, [2, 4, 8, 16, 32, 64, 64, 64]);
        assert_eq!(backoff.get_factor(64 * DECAY_TICKS), 32);
        assert_eq!(backoff.get_factor(Tick::MAX), 1);
    }
}
