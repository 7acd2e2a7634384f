//! Database passwords, their SCRAM verifiers, and connection URLs.
//!
//! A password is an HMAC of its number and its random salt under the control secret. Nothing stores
//! it, yet control can print a database's URL again.

use std::num::NonZeroU32;
use std::sync::Mutex;
use std::thread;

use anyhow::ensure;
use celldb_config::{CellConfig, RegionConfig, Secret};
use celldb_protocol::DatabaseId;
use celldb_protocol::credentials::{Access, Password};
use celldb_protocol::map::{DatabaseEntry, Role, ScramVerifier};
use ring::{digest, hmac, pbkdf2};

/// A 128-bit password needs no stretching, but some drivers refuse fewer iterations.
const ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();
const PASSWORD_BYTES: usize = 16;
/// Without them, libpq waits for many minutes for a dark gateway. An idle connection ends after
/// four lost keepalive probes in a row. See `journal/client-timeouts.md`.
const URL_PARAMETERS: &str =
    "connect_timeout=2&tcp_user_timeout=5000&keepalives_idle=1&keepalives_interval=1";

type Salt = [u8; 16];

/// What a password is derived from.
#[derive(Clone, Copy)]
pub(crate) struct PasswordSeed {
    pub number: u32,
    pub salt: Salt,
}

impl From<&Password> for PasswordSeed {
    fn from(password: &Password) -> Self {
        Self { number: password.number, salt: password.verifier.salt }
    }
}

/// Returns the verifier for each of `seeds`. It blocks, and uses all cores.
pub(crate) fn compute_verifiers(secret: &Secret, seeds: &[PasswordSeed]) -> Vec<ScramVerifier> {
    let compute_chunk = |chunk: &[PasswordSeed]| -> Vec<_> {
        chunk
            .iter()
            .map(|&seed| compute_verifier(&derive_password(secret, seed), seed.salt))
            .collect()
    };
    if seeds.len() == 1 {
        return compute_chunk(seeds);
    }
    // Concurrent calls would each start a thread per core, and starve control's event loop.
    static ALL_CORES: Mutex<()> = Mutex::new(());
    let _guard = ALL_CORES.lock();
    let thread_count = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        let chunks = seeds.chunks(seeds.len().div_ceil(thread_count).max(1));
        let threads: Vec<_> =
            chunks.map(|chunk| scope.spawn(move || compute_chunk(chunk))).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("hashing cannot panic"))
            .collect()
    })
}

/// Fails unless `derived`, the verifier that the control secret gives, is that of `password`.
pub(crate) fn require_derivable(
    database_name: &str,
    password: &Password,
    derived: &ScramVerifier,
) -> anyhow::Result<()> {
    ensure!(
        password.verifier == *derived,
        "the password of database {database_name:?} was made with another control secret; \
         `celldb db rotate-password` sets a new one"
    );
    Ok(())
}

/// Returns the URL of the owner of `database`.
pub(crate) fn build_url(
    config: &RegionConfig,
    cell: &CellConfig,
    database: DatabaseId,
    entry: &DatabaseEntry,
) -> String {
    let password = &entry.credentials.read_write.current;
    build_user_url(config, cell, database, entry, Access::ReadWrite, password)
}

/// Returns a URL that lists one gateway per zone. The first zone, and the gateway within each zone,
/// rotate with `database`, which spreads the connections of many databases evenly. So does the order
/// of the other zones, so that the clients of a lost gateway spread over both.
pub(crate) fn build_user_url(
    config: &RegionConfig,
    cell: &CellConfig,
    database: DatabaseId,
    entry: &DatabaseEntry,
    access: Access,
    password: &Password,
) -> String {
    let (zone_count, rotation) = (config.zones.len(), database.0.saturating_sub(1) as usize);
    let pick_gateway = |zone: &String| {
        let gateways = cell.list_nodes(Role::Gateway).filter(|node| node.zone == *zone);
        let addresses: Vec<_> = gateways.flat_map(|node| &node.client_address).collect();
        addresses[rotation / zone_count % addresses.len()].to_string()
    };
    let mut hosts: Vec<_> = config.zones.iter().map(pick_gateway).collect();
    hosts.rotate_left(rotation % zone_count);
    let gateways_per_zone = cell.list_nodes(Role::Gateway).count().div_ceil(zone_count);
    if rotation / zone_count / gateways_per_zone % 2 == 1 {
        hosts[1..].reverse();
    }
    let password = derive_password(&config.control.secret, password.into());
    let (user, name) = (access.format_user_name(&entry.user), &entry.name);
    let tls_parameters = config.security.format_url_parameters();
    format!(
        "postgresql://{user}:{password}@{}/{name}?{URL_PARAMETERS}{tls_parameters}",
        hosts.join(",")
    )
}

fn derive_password(secret: &Secret, PasswordSeed { number, salt }: PasswordSeed) -> String {
    // The passwords of release 0.1.0 have the number 0, which was no part of the message.
    let suffix = if number == 0 { &[][..] } else { &number.to_le_bytes() };
    let tag = compute_hmac(secret.as_bytes(), &[b"database password", &salt[..], suffix].concat());
    tag[..PASSWORD_BYTES].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Follows RFC 5802, section 3.
fn compute_verifier(password: &str, salt: Salt) -> ScramVerifier {
    let mut salted_password = [0; 32];
    let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
    pbkdf2::derive(algorithm, ITERATION_COUNT, &salt, password.as_bytes(), &mut salted_password);
    let client_key = compute_hmac(&salted_password, b"Client Key");
    ScramVerifier {
        iteration_count: ITERATION_COUNT.get(),
        salt,
        stored_key: to_array(digest::digest(&digest::SHA256, &client_key)),
        server_key: compute_hmac(&salted_password, b"Server Key"),
    }
}

fn compute_hmac(key: &[u8], message: &[u8]) -> [u8; 32] {
    to_array(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message))
}

fn to_array(hash: impl AsRef<[u8]>) -> [u8; 32] {
    hash.as_ref().try_into().expect("SHA-256 yields 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::path::Path;

    use celldb_config::LocalLayout;
    use celldb_protocol::GroupId;

    use super::*;
    use celldb_protocol::credentials::Credentials;

    const SEED: PasswordSeed = PasswordSeed { number: 0, salt: [1; 16] };

    fn create_entry(config: &RegionConfig) -> DatabaseEntry {
        let credentials =
            Credentials::new(compute_verifiers(&config.control.secret, &[SEED]).remove(0));
        DatabaseEntry { name: "shop".into(), group: GroupId(1), user: "shop".into(), credentials }
    }

    #[test]
    fn clients_of_each_gateway_fail_over_to_both_other_zones_equally() {
        for gateways_per_zone in [1, 2, 3] {
            let layout = LocalLayout { gateways_per_zone, ..LocalLayout::default() };
            let config = layout.build_config(Path::new("data"), 7000);
            let (entry, mut pair_counts) = (create_entry(&config), BTreeMap::<_, u32>::new());
            for database in (1..=360).map(DatabaseId) {
                let url = build_url(&config, &config.cells[0], database, &entry);
                let first_hosts = url.split_once('@').unwrap().1.rsplit_once(',').unwrap().0;
                *pair_counts.entry(first_hosts.to_owned()).or_default() += 1;
            }
            let pair_count = 6 * gateways_per_zone as usize;
            let expected = vec![360 / pair_count as u32; pair_count];
            assert_eq!(Vec::from_iter(pair_counts.into_values()), expected);
        }
    }

    #[test]
    fn rotates_zones_and_gateways_by_database() {
        let layout = LocalLayout { gateways_per_zone: 2, ..LocalLayout::default() };
        let config = layout.build_config(Path::new("data"), 7000);
        let (entry, password) =
            (create_entry(&config), derive_password(&config.control.secret, SEED));
        for (database, ports) in
            [(1, [7000, 7004, 7008]), (2, [7004, 7008, 7000]), (4, [7002, 7006, 7010])]
        {
            let hosts = ports.map(|port| format!("127.0.0.1:{port}")).join(",");
            assert_eq!(
                build_url(&config, &config.cells[0], DatabaseId(database), &entry),
                format!("postgresql://shop:{password}@{hosts}/shop?{URL_PARAMETERS}")
            );
        }
    }
}
