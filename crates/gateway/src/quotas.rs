//! The memory that a gateway holds for clients, which is charged to their databases.

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_quota::{Account, Charge, Pool, Refusal};
use celldb_sql_types::{SqlResult, SqlState};

/// What a queued delivery takes besides its data: its slot, its owner and their allocations.
const DELIVERY_OVERHEAD_BYTES: usize = 256;

/// One value for each kind of memory: the gateway's pools, or one database's accounts.
#[derive(Clone)]
pub struct Quotas<T> {
    /// Requests in flight, and replies that the client has not read.
    pub buffers: T,
    /// The copies of prepared statements and settings from which another owner restores a session.
    pub session_state: T,
}

impl Quotas<Pool> {
    pub fn new(settings: &CellSettings) -> Self {
        let create_pool = |message| {
            let refusal =
                Refusal { state: SqlState::INSUFFICIENT_RESOURCES, message, unit: "bytes" };
            Pool::new(settings.get_session_memory_bytes() as usize, refusal)
        };
        Self {
            buffers: create_pool(
                "the gateway holds too many requests and unread replies of the database",
            ),
            session_state: create_pool(
                "the gateway holds too many prepared statements of the database",
            ),
        }
    }

    pub fn open_accounts(&self) -> Quotas<Account> {
        Quotas {
            buffers: self.buffers.open_account(),
            session_state: self.session_state.open_account(),
        }
    }
}

/// Charges `data` to `account` for as long as it exists.
pub fn charge_bytes(data: &mut Bytes, account: &Account) -> SqlResult<()> {
    struct ChargedBytes {
        data: Bytes,
        _charge: Charge,
    }

    impl AsRef<[u8]> for ChargedBytes {
        fn as_ref(&self) -> &[u8] {
            &self.data
        }
    }

    let _charge = account.charge(data.len() + DELIVERY_OVERHEAD_BYTES)?;
    *data = Bytes::from_owner(ChargedBytes { data: std::mem::take(data), _charge });
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_message_counts_with_its_overhead() {
        let settings = CellSettings { session_memory_mib: 1, ..CellSettings::default() };
        let account = Quotas::new(&settings).open_accounts().buffers;
        let charge_message = || {
            let mut data = Bytes::from_static(&[0; 20]);
            charge_bytes(&mut data, &account).ok().map(|()| data)
        };
        let messages = Vec::from_iter(std::iter::from_fn(charge_message));
        assert!((1000..4000).contains(&messages.len()), "{} messages", messages.len());
    }
}
