//! A tenant's payments, as a pure function of the seed and the payment's index.
//!
//! A row read from the database can therefore be verified without a stored copy.

use std::fmt;
use std::ops::Neg;
use std::str::FromStr;

use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

/// Accounts below this id only receive money, and the others only pay. Every balance therefore
/// moves in one direction, and payments cannot deadlock.
pub const MERCHANT_COUNT: u32 = 10;
const HOT_MERCHANT: u32 = 0;
const INITIAL_PAYER_BALANCE: Cents = Cents(1_000_000_000_000);
/// One payment in this many exceeds the payer's balance.
const DECLINE_PERIOD: u32 = 256;

/// An amount of money, in the text form of `numeric(18,2)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cents(pub i64);

impl fmt::Display for Cents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, magnitude) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs());
        write!(formatter, "{sign}{}.{:02}", magnitude / 100, magnitude % 100)
    }
}

impl FromStr for Cents {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (units, fraction) = text.split_once('.').filter(|parts| parts.1.len() == 2).ok_or(())?;
        let units: i64 = units.parse().map_err(drop)?;
        let fraction = i64::from(fraction.parse::<u8>().map_err(drop)?);
        let fraction = if text.starts_with('-') { -fraction } else { fraction };
        units.checked_mul(100).and_then(|cents| cents.checked_add(fraction)).map(Self).ok_or(())
    }
}

impl Neg for Cents {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

/// An idempotency key: 32 pseudo-random hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentKey(u128);

impl fmt::Display for PaymentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl FromStr for PaymentKey {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32).map(Self).ok_or(())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Payment {
    pub index: u32,
    pub key: PaymentKey,
    pub payer: u32,
    pub merchant: u32,
    pub amount: Cents,
}

impl Payment {
    /// Whether the amount exceeds every balance that the payer ever has.
    pub fn must_be_declined(&self) -> bool {
        self.amount > INITIAL_PAYER_BALANCE
    }

    /// Returns the (account, amount) pairs of the two ledger rows.
    pub fn get_ledger_entries(&self) -> [(u32, Cents); 2] {
        [(self.payer, -self.amount), (self.merchant, self.amount)]
    }
}

#[derive(Clone, Copy)]
pub struct Dataset {
    /// Different for every tenant, so that another tenant's row is never a valid answer.
    pub seed: u64,
    pub account_count: u32,
    /// Payments below this index are loaded before the run.
    pub history_count: u32,
    /// Whether all payments credit the hot merchant, instead of half of them.
    pub has_single_merchant: bool,
}

impl Dataset {
    pub fn get_payment(&self, index: u32) -> Payment {
        let random_bits = xxh3_128_with_seed(&index.to_le_bytes(), self.seed);
        let [payer, merchant, amount, decline] =
            [0, 32, 64, 96].map(|shift| (random_bits >> shift) as u32);
        let is_declined = index >= self.history_count && decline.is_multiple_of(DECLINE_PERIOD);
        let is_hot = self.has_single_merchant || merchant.is_multiple_of(2);
        let amount = 100 + i64::from(amount % 9900);
        // The key's low 32 bits hold the index, masked by a hash of the other bits.
        let key_prefix = xxh3_128_with_seed(&index.to_le_bytes(), !self.seed) >> 32;
        Payment {
            index,
            key: PaymentKey(key_prefix << 32 | u128::from(index ^ get_index_mask(key_prefix))),
            payer: MERCHANT_COUNT + payer % (self.account_count - MERCHANT_COUNT),
            merchant: if is_hot { HOT_MERCHANT } else { 1 + merchant / 2 % (MERCHANT_COUNT - 1) },
            amount: Cents(if is_declined { INITIAL_PAYER_BALANCE.0 + amount } else { amount }),
        }
    }

    /// Returns the payment with `key`, if this dataset has one.
    pub fn find_payment(&self, key: PaymentKey) -> Option<Payment> {
        let payment = self.get_payment(key.0 as u32 ^ get_index_mask(key.0 >> 32));
        (payment.key == key).then_some(payment)
    }
}

/// Returns the balance of `account` after payments that total `turnover` cents.
pub fn compute_balance(account: u32, turnover: i64) -> Cents {
    Cents(if account < MERCHANT_COUNT { turnover } else { INITIAL_PAYER_BALANCE.0 - turnover })
}

/// The inverse of [`compute_balance`].
pub fn compute_turnover(account: u32, balance: Cents) -> i64 {
    if account < MERCHANT_COUNT {
        balance.0
    } else {
        INITIAL_PAYER_BALANCE.0.saturating_sub(balance.0)
    }
}

fn get_index_mask(key_prefix: u128) -> u32 {
    xxh3_64_with_seed(&key_prefix.to_le_bytes(), 0) as u32
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub const DATASET: Dataset =
        Dataset { seed: 1, account_count: 20, history_count: 100, has_single_merchant: false };

    #[test]
    fn formats_and_parses_cents() {
        for (cents, text) in [(0, "0.00"), (-5, "-0.05"), (12_340, "123.40"), (-199, "-1.99")] {
            assert_eq!(Cents(cents).to_string(), text);
            assert_eq!(text.parse(), Ok(Cents(cents)));
        }
        for text in ["1", "1.5", "1.500", "1e2", ""] {
            assert_eq!(text.parse::<Cents>(), Err(()), "{text:?}");
        }
    }

    #[test]
    fn finds_payment_by_key_in_its_own_dataset_only() {
        let other_dataset = Dataset { seed: 8, ..DATASET };
        for index in [0, 1, 99, 100, u32::MAX] {
            let key = DATASET.get_payment(index).key.to_string().parse().unwrap();
            assert_eq!(DATASET.find_payment(key).unwrap().index, index);
            assert!(other_dataset.find_payment(key).is_none());
        }
    }

    #[test]
    fn credits_hot_merchant_with_half_of_payments() {
        let is_hot = |index: &u32| DATASET.get_payment(*index).merchant == HOT_MERCHANT;
        assert!((49_000..51_000).contains(&(0..100_000).filter(is_hot).count()));
    }
}
