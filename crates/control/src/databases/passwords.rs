//! The operations on the passwords of databases.

use std::collections::BTreeSet;
use std::convert::identity;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use celldb_placement::apply_change;
use celldb_protocol::credentials::{
    Access, Credential, Credentials, PASSWORD_SCOPE_BYTES, Password,
};
use celldb_protocol::map::ScramVerifier;
use celldb_protocol::map_service::MapChange;
use tokio::task::spawn_blocking;

use super::refresh::LOOKUP_TIMEOUT;
use super::{Databases, Location};
use crate::credentials::{PasswordSeed, build_user_url, compute_verifiers, require_derivable};
use crate::{ControlError, ControlErrorKind, Operation};

fn compute_end_time(overlap: Option<Duration>) -> anyhow::Result<Option<SystemTime>> {
    let add = |overlap| SystemTime::now().checked_add(overlap).context("the overlap is too long");
    overlap.map(add).transpose()
}

impl Location {
    fn get_password(&self, access: Access) -> anyhow::Result<&Password> {
        let credential = self.entry.credentials.find_credential(access);
        let describe = || format!("database {:?} has no read-only user", self.entry.name);
        Ok(&credential.with_context(describe)?.current)
    }

    /// Returns the index of the cell, and the change that applies `update` there.
    fn create_change(&self, update: impl FnOnce(&mut Credentials)) -> (usize, MapChange) {
        let previous = Box::new(self.entry.credentials.clone());
        let mut credentials = previous.clone();
        update(&mut credentials);
        (self.cell_index, MapChange::SetCredentials { database: self.id, previous, credentials })
    }
}

impl Databases {
    /// Returns the URLs of existing users, after checking that their passwords are derivable.
    pub async fn get_urls(&self, names: &[String], access: Access) -> anyhow::Result<Vec<String>> {
        let locations = self.locate_databases(names)?;
        let passwords: Vec<_> = locations
            .iter()
            .map(|location| location.get_password(access))
            .collect::<Result<_, _>>()?;
        let verifiers = self
            .compute_verifiers(passwords.iter().map(|&password| password.into()).collect())
            .await?;
        let mut urls = Vec::new();
        for ((location, password), verifier) in locations.iter().zip(passwords).zip(verifiers) {
            require_derivable(&location.entry.name, password, &verifier)?;
            urls.push(self.build_user_url(location, access, password));
        }
        Ok(urls)
    }

    fn build_user_url(&self, location: &Location, access: Access, password: &Password) -> String {
        let cell = &self.cells[location.cell_index].config;
        build_user_url(&self.config, cell, location.id, &location.entry, access, password)
    }

    pub async fn get_read_only_urls(&self, names: &[String]) -> anyhow::Result<Vec<String>> {
        let mut locations = self.locate_distinct_databases(names)?;
        locations.retain(|location| location.get_password(Access::ReadOnly).is_err());
        self.replace_passwords(&locations, Access::ReadOnly, None, None).await?;
        self.get_urls(names, Access::ReadOnly).await
    }

    pub async fn rotate_passwords(
        &self,
        names: &[String],
        access: Access,
        overlap: Option<Duration>,
    ) -> anyhow::Result<Vec<String>> {
        let end_time = compute_end_time(overlap)?;
        let locations = self.locate_distinct_databases(names)?;
        if let Err(error) = self.replace_passwords(&locations, access, end_time, None).await {
            return Err(self.describe_partial_rotation(&locations, error).await);
        }
        self.get_urls(names, access).await
    }

    /// See [`Operation::RotatePasswordOnce`].
    pub async fn rotate_password_once(
        &self,
        names: &[String],
        access: Access,
        overlap: Option<Duration>,
        fingerprint: &str,
        nonce: u64,
    ) -> anyhow::Result<Vec<String>> {
        let (locations, end_time) = (self.locate_databases(names)?, compute_end_time(overlap)?);
        let [location] = &locations[..] else { bail!("expected 1 name, got {}", names.len()) };
        let has_fingerprint = |password: &Password| {
            let url = self.build_user_url(location, access, password);
            Operation::compute_fingerprint(&self.config.control.secret, &url) == fingerprint
        };
        // With an overlap the salt stays, so any such rotation gives the same password. One whose
        // overlap ends no later than `end_time` has had the requested effect.
        let is_rotated = |credential: &Credential| match end_time {
            None => credential.current.verifier.salt.ends_with(&nonce.to_le_bytes()),
            Some(_) => {
                let Password { number, verifier } = credential.current.clone();
                number > 0
                    && has_fingerprint(&Password { number: number - 1, verifier })
                    && credential.get_overlap_end_time() <= end_time
            }
        };
        let credential = location.entry.credentials.find_credential(access);
        if credential.is_some_and(|credential| has_fingerprint(&credential.current)) {
            self.replace_passwords(&locations, access, end_time, Some(nonce)).await?;
            return self.get_urls(names, access).await;
        }
        let message = format!(
            "since the first request with this key, database {:?} was deleted or got a new password",
            location.entry.name
        );
        ensure!(
            credential.is_some_and(is_rotated),
            ControlError { kind: ControlErrorKind::Superseded, message }
        );
        self.get_urls(names, access).await
    }

    pub async fn revoke_old_passwords(
        &self,
        names: &[String],
        access: Access,
    ) -> anyhow::Result<()> {
        let revoke = |credentials: &mut Credentials| {
            if let Some(credential) = credentials.find_credential_mut(access) {
                credential.revoke_old_passwords();
            }
        };
        let locations = self.locate_distinct_databases(names)?;
        self.change_credentials(
            locations.iter().map(|location| location.create_change(revoke)).collect(),
        )
        .await
    }

    fn locate_distinct_databases(&self, names: &[String]) -> anyhow::Result<Vec<Location>> {
        self.locate_databases(&Vec::from_iter(BTreeSet::from_iter(names.iter().cloned())))
    }

    /// Adds to `error` the names of those of `locations` whose passwords have changed.
    async fn describe_partial_rotation(
        &self,
        locations: &[Location],
        error: anyhow::Error,
    ) -> anyhow::Error {
        let get_cell = |location: &Location| &self.cells[location.cell_index];
        let cells = locations.iter().map(|location| get_cell(location).config.name.clone());
        self.refresh_maps(&cells.collect(), LOOKUP_TIMEOUT).await;
        let has_changed = |location: &&Location| {
            let map = get_cell(location).get_map();
            let entry = map.as_ref().and_then(|map| map.databases.get(&location.id));
            entry.is_some_and(|entry| entry.credentials != location.entry.credentials)
        };
        let names: Vec<_> =
            locations.iter().filter(has_changed).map(|location| &*location.entry.name).collect();
        match names.join(" ") {
            names if names.is_empty() => error,
            names => anyhow!("{error:#}; `celldb db url` prints the new passwords of: {names}"),
        }
    }

    /// Without an overlap, each new salt ends with `nonce`, if that is present.
    async fn replace_passwords(
        &self,
        locations: &[Location],
        access: Access,
        overlap_end_time: Option<SystemTime>,
        nonce: Option<u64>,
    ) -> anyhow::Result<()> {
        let create_seed = |location: &Location| {
            let previous = location.get_password(access).ok().map(PasswordSeed::from);
            let mut seed = PasswordSeed { number: 0, salt: rand::random() };
            if let Some(nonce) = nonce {
                seed.salt[PASSWORD_SCOPE_BYTES..].copy_from_slice(&nonce.to_le_bytes());
            }
            if let Some(previous) = previous {
                // The passwords of the database's roles are bound to the start of the salt.
                let kept_bytes = overlap_end_time.map_or(PASSWORD_SCOPE_BYTES, |_| seed.salt.len());
                seed.salt[..kept_bytes].copy_from_slice(&previous.salt[..kept_bytes]);
                seed.number = previous.number + 1;
            }
            seed
        };
        let seeds: Vec<_> = locations.iter().map(create_seed).collect();
        let verifiers = self.compute_verifiers(seeds.clone()).await?;
        let changes =
            locations.iter().zip(seeds).zip(verifiers).map(|((location, seed), verifier)| {
                let password = Password { number: seed.number, verifier };
                location.create_change(|credentials| {
                    credentials.set_password(access, password, overlap_end_time)
                })
            });
        self.change_credentials(changes.collect()).await
    }

    /// Also updates the forwards, with which other cells authenticate the clients of old URLs.
    async fn change_credentials(&self, changes: Vec<(usize, MapChange)>) -> anyhow::Result<()> {
        let mut names = BTreeSet::new();
        for (cell_index, change) in &changes {
            if let (Some(map), MapChange::SetCredentials { database, .. }) =
                (self.cells[*cell_index].get_map(), change)
            {
                names.extend(map.databases.get(database).map(|entry| entry.name.clone()));
                // A refusal that the known maps predict must precede the first change.
                if map.moves.find_active_move(*database).is_some() {
                    apply_change(&map, change)?;
                }
            }
        }
        let result = self.change_maps(changes.into_iter(), identity).await;
        self.clean_up_moves(|name| names.contains(name)).await;
        result
    }

    /// Returns the verifiers of the first passwords of `count` new databases.
    pub(super) async fn generate_verifiers(
        &self,
        count: usize,
    ) -> anyhow::Result<Vec<ScramVerifier>> {
        self.compute_verifiers(
            (0..count).map(|_| PasswordSeed { number: 0, salt: rand::random() }).collect(),
        )
        .await
    }

    async fn compute_verifiers(
        &self,
        seeds: Vec<PasswordSeed>,
    ) -> anyhow::Result<Vec<ScramVerifier>> {
        let secret = self.config.control.secret.clone();
        Ok(spawn_blocking(move || compute_verifiers(&secret, &seeds)).await?)
    }
}
