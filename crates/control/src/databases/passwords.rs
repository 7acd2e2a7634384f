//! The operations on the passwords of databases.

use std::convert::identity;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use celldb_protocol::credentials::{Access, Credentials, Password};
use celldb_protocol::map::ScramVerifier;
use celldb_protocol::map_service::MapChange;
use tokio::task::spawn_blocking;

use super::{Databases, Location};
use crate::credentials::{PasswordSeed, build_user_url, compute_verifiers};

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
            ensure!(
                password.verifier == verifier,
                "the password of database {:?} was made with another control secret; \
                 `celldb db rotate-password` sets a new one",
                location.entry.name
            );
            let cell = &self.cells[location.cell_index].config;
            urls.push(build_user_url(
                &self.config,
                cell,
                location.id,
                &location.entry,
                access,
                password,
            ));
        }
        Ok(urls)
    }

    pub async fn get_read_only_urls(&self, names: &[String]) -> anyhow::Result<Vec<String>> {
        let mut locations = self.locate_databases(names)?;
        locations.retain(|location| location.get_password(Access::ReadOnly).is_err());
        self.replace_passwords(&locations, Access::ReadOnly, None).await?;
        self.get_urls(names, Access::ReadOnly).await
    }

    pub async fn rotate_passwords(
        &self,
        names: &[String],
        access: Access,
        overlap: Option<Duration>,
    ) -> anyhow::Result<Vec<String>> {
        let get_end_time =
            |overlap| SystemTime::now().checked_add(overlap).context("the overlap is too long");
        let end_time = overlap.map(get_end_time).transpose()?;
        self.replace_passwords(&self.locate_databases(names)?, access, end_time).await?;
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
        let locations = self.locate_databases(names)?;
        self.change_credentials(
            locations.iter().map(|location| location.create_change(revoke)).collect(),
        )
        .await
    }

    async fn replace_passwords(
        &self,
        locations: &[Location],
        access: Access,
        overlap_end_time: Option<SystemTime>,
    ) -> anyhow::Result<()> {
        let create_seed = |location: &Location| {
            let previous = location.get_password(access).ok().map(PasswordSeed::from);
            PasswordSeed {
                number: previous.map_or(0, |previous| previous.number + 1),
                salt: overlap_end_time
                    .and(previous)
                    .map_or_else(rand::random, |previous| previous.salt),
            }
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
        self.change_maps(changes.into_iter(), identity).await?;
        self.clean_up_moves().await;
        Ok(())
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
