//! The record of a request that has an `Idempotency-Key`.
//!
//! A change of a cell map cannot commit together with this record. So the record first gets the
//! *fingerprint* of the password that the change will add or remove, and a repeated request compares
//! that with the database's. A password identifies a database also after a move.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};

use celldb_control::Operation;

use super::Api;
use super::error::{ApiResult, ErrorCode};
use super::tokens::format_secret;

const DELETE_EXPIRED: &str = "DELETE FROM requests WHERE (token_name, key) IN (
    SELECT token_name, key FROM requests WHERE created_at < now() - interval '24 hours'
    ORDER BY created_at LIMIT 10)";
const BEGIN_REQUEST: &str = "INSERT INTO requests (token_name, key, digest) VALUES ($1, $2, $3)
    ON CONFLICT (token_name, key) DO UPDATE SET digest = requests.digest
    RETURNING digest, fingerprint, is_complete";
const UPDATE_REQUEST: &str = "UPDATE requests SET fingerprint = $3, is_complete = $4::boolean WHERE token_name = $1 AND key = $2";

/// A token's name and one of its idempotency keys.
pub type RequestKey = (String, String);

/// The keys of the requests that this process is running.
#[derive(Default)]
pub struct RunningKeys(Mutex<BTreeSet<RequestKey>>);

impl RunningKeys {
    fn lock(&self) -> MutexGuard<'_, BTreeSet<RequestKey>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Without a key, it stores nothing and has no earlier attempt.
pub struct RequestRecord<'a> {
    api: &'a Api,
    key: Option<RequestKey>,
    /// What an earlier attempt has stored.
    fingerprint: Option<String>,
    pub is_complete: bool,
}

impl<'a> RequestRecord<'a> {
    /// `description` must differ between any two requests that differ.
    pub async fn begin(
        api: &'a Api,
        key: Option<RequestKey>,
        description: &str,
    ) -> ApiResult<Self> {
        if key.clone().is_some_and(|key| !api.running_keys.lock().insert(key)) {
            return Err(ErrorCode::InProgress.with_message("a request with this key is running"));
        }
        let mut record = Self { api, key, fingerprint: None, is_complete: false };
        let Some((token_name, key)) = &record.key else { return Ok(record) };
        let digest = record.compute_digest(description);
        let (_, rows) = tokio::try_join!(api.store.query(DELETE_EXPIRED, &[]), async {
            api.store.query(BEGIN_REQUEST, &[token_name, key, &digest]).await
        },)?;
        for row in rows {
            if row.get::<_, &str>(0) != digest {
                return Err(ErrorCode::KeyReused.with_message("another request has used this key"));
            }
            (record.fingerprint, record.is_complete) = (row.get(1), row.get(2));
        }
        Ok(record)
    }

    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Returns whether an earlier attempt has stored a fingerprint.
    pub fn has_fingerprint(&self) -> bool {
        self.fingerprint.is_some()
    }

    pub fn matches_url(&self, url: &str) -> bool {
        self.fingerprint == Some(self.compute_fingerprint(url))
    }

    /// Stores the fingerprint of `url`. Call it before the change.
    pub async fn prepare(&self, url: &str) -> anyhow::Result<()> {
        self.update(url, false).await
    }

    /// Returns the fingerprint that the first attempt has stored. A first attempt stores that of `url`.
    pub async fn prepare_once(&self, url: &str) -> anyhow::Result<String> {
        match &self.fingerprint {
            Some(fingerprint) => Ok(fingerprint.clone()),
            None => self.prepare(url).await.map(|()| self.compute_fingerprint(url)),
        }
    }

    /// Returns a number that only the attempts of this request to change `fingerprint` have.
    pub fn derive_nonce(&self, fingerprint: &str) -> u64 {
        let (token_name, key) = self.key.clone().unwrap_or_default();
        let digest = self.compute_digest(&format!("nonce {fingerprint} {token_name} {key}"));
        u64::from_str_radix(&digest[..16], 16).expect("a digest is hexadecimal")
    }

    pub async fn complete(&self, url: &str) -> anyhow::Result<()> {
        self.update(url, true).await
    }

    /// Makes the next attempt a first one. Call it only if no attempt has had an effect.
    pub async fn delete(&self) -> anyhow::Result<()> {
        let Some((token_name, key)) = &self.key else { return Ok(()) };
        let delete = "DELETE FROM requests WHERE token_name = $1 AND key = $2";
        self.api.store.query(delete, &[token_name, key]).await.map(drop)
    }

    async fn update(&self, url: &str, is_complete: bool) -> anyhow::Result<()> {
        let Some((token_name, key)) = &self.key else { return Ok(()) };
        let (fingerprint, is_complete) = (self.compute_fingerprint(url), is_complete.to_string());
        let parameters = [token_name.as_str(), key, &fingerprint, &is_complete];
        self.api.store.query(UPDATE_REQUEST, &parameters).await.map(drop)
    }

    fn compute_fingerprint(&self, url: &str) -> String {
        Operation::compute_fingerprint(&self.api.config.control.secret, url)
    }

    fn compute_digest(&self, text: &str) -> String {
        format_secret(&self.api.config.control.secret.derive(&format!("API request {text}")))
    }
}

impl Drop for RequestRecord<'_> {
    fn drop(&mut self) {
        if let Some(key) = &self.key {
            self.api.running_keys.lock().remove(key);
        }
    }
}
