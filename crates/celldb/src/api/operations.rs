//! The changes that the HTTP API makes, each at most once per idempotency key.

use std::sync::Arc;
use std::time::Duration;

use celldb_control::{
    Operation, StagedDatabase, StagingConflict, apply_operation, create_database_atomically,
    find_url,
};
use celldb_event_loop::run_on_event_loop;
use celldb_protocol::credentials::Access;
use tokio::sync::oneshot;

use super::Api;
use super::error::{ApiError, ApiResult, ErrorCode};
use super::idempotency::RequestRecord;
use crate::restore::{RestoreArgs, restore_database};

impl Api {
    /// Returns the URL, which is empty for an operation without one.
    pub async fn apply_operation(
        &self,
        operation: Operation,
        name: &str,
    ) -> anyhow::Result<String> {
        Ok(apply_operation(&self.config, &operation, &[name.to_owned()]).await?.concat())
    }

    pub async fn get_url(&self, name: &str, access: Access) -> anyhow::Result<String> {
        let operation = match access {
            Access::ReadWrite => Operation::GetUrl,
            Access::ReadOnly => Operation::GetReadOnlyUrl,
            Access::Role(_) | Access::RoleLookup => anyhow::bail!("a role has no URL"),
        };
        self.apply_operation(operation, name).await
    }

    /// Calls `create`, unless an earlier attempt of `record` has created the database `name`.
    async fn create_once(
        &self,
        record: &RequestRecord<'_>,
        name: &str,
        create: impl AsyncFnOnce(StagingConflict) -> anyhow::Result<String>,
    ) -> ApiResult<String> {
        // A staged database is this request's only if an earlier attempt has been interrupted.
        let conflict = if record.has_fingerprint() {
            match find_url(&self.config, name).await?.filter(|url| record.matches_url(url)) {
                Some(url) => return Ok(record.complete(&url).await.map(|()| url)?),
                None if record.is_complete => return Err(create_superseded_error(name)),
                None => StagingConflict::Replace,
            }
        } else {
            record.prepare("").await?;
            StagingConflict::Fail
        };
        match create(conflict).await.map_err(ApiError::from) {
            Ok(url) => Ok(record.complete(&url).await.map(|()| url)?),
            Err(error) if matches!(error.code, ErrorCode::Unavailable | ErrorCode::NotFound) => {
                Err(ErrorCode::Unavailable.with_message(error.message))
            }
            Err(error) => {
                // The publication of the earlier attempt may have been in flight.
                let url = find_url(&self.config, name).await?;
                if let Some(url) = url.filter(|url| record.matches_url(url)) {
                    return Ok(record.complete(&url).await.map(|()| url)?);
                }
                record.delete().await?;
                Err(error)
            }
        }
    }

    pub async fn create_database(
        &self,
        record: &RequestRecord<'_>,
        name: &str,
        cell: Option<&str>,
    ) -> ApiResult<String> {
        let prepare = async |staged: &StagedDatabase| record.prepare(&staged.url).await;
        let create = async |conflict| match record.has_key() {
            true => create_database_atomically(&self.config, cell, name, conflict, prepare).await,
            false => {
                self.apply_operation(Operation::Create { cell: cell.map(Into::into) }, name).await
            }
        };
        self.create_once(record, name, create).await
    }

    pub async fn clone_database(
        &self,
        record: &RequestRecord<'_>,
        arguments: RestoreArgs,
    ) -> ApiResult<String> {
        let name = arguments.name.clone();
        let restore = async |conflict| {
            self.check_not_suspended(&arguments.source, arguments.time).await?;
            self.restore_on_thread(record, RestoreArgs { conflict, ..arguments }).await
        };
        self.create_once(record, &name, restore).await
    }

    /// A restore needs much CPU. It pauses before the publication, while `record` is written here.
    async fn restore_on_thread(
        &self,
        record: &RequestRecord<'_>,
        arguments: RestoreArgs,
    ) -> anyhow::Result<String> {
        let _permit = self.clone_permits.acquire().await?;
        let config = Arc::clone(&self.config);
        let (url_sender, url_receiver) = oneshot::channel();
        let (result_sender, result_receiver) = oneshot::channel();
        let restore = run_on_event_loop(async move || {
            let prepare = async move |url: &str| {
                url_sender.send(url.to_owned()).ok();
                result_receiver.await?
            };
            restore_database(&config, arguments, |_| {}, prepare).await
        });
        let prepare = async {
            if let Ok(url) = url_receiver.await {
                result_sender.send(record.prepare(&url).await).ok();
            }
        };
        Ok(tokio::join!(restore, prepare).0??.url)
    }

    pub async fn delete_database(&self, record: &RequestRecord<'_>, name: &str) -> ApiResult<()> {
        if record.is_complete {
            return Ok(());
        }
        if record.has_key() {
            match find_url(&self.config, name).await? {
                None if record.has_fingerprint() => return Ok(record.complete("").await?),
                Some(url) if !record.has_fingerprint() => record.prepare(&url).await?,
                Some(url) if !record.matches_url(&url) => {
                    return Err(create_superseded_error(name));
                }
                _ => {}
            }
        }
        self.record_suspension(name).await?;
        self.apply_operation(Operation::Delete, name).await?;
        Ok(record.complete("").await?)
    }

    pub async fn rotate_password(
        &self,
        record: &RequestRecord<'_>,
        name: &str,
        access: Access,
        overlap: Option<Duration>,
    ) -> ApiResult<String> {
        if !record.has_key() {
            let operation = Operation::RotatePassword { access, overlap };
            return Ok(self.apply_operation(operation, name).await?);
        }
        // The record has the old password's fingerprint until it is complete, and then the new one's.
        let url = self.get_url(name, access).await?;
        if record.is_complete {
            return record.matches_url(&url).then_some(url).ok_or(create_superseded_error(name));
        }
        let fingerprint = record.prepare_once(&url).await?;
        let nonce = record.derive_nonce(&fingerprint);
        let operation = Operation::RotatePasswordOnce { access, overlap, fingerprint, nonce };
        let url = self.apply_operation(operation, name).await?;
        record.complete(&url).await?;
        Ok(url)
    }

    pub async fn revoke_old_passwords(
        &self,
        record: &RequestRecord<'_>,
        name: &str,
        access: Access,
    ) -> ApiResult<()> {
        if !record.is_complete {
            self.apply_operation(Operation::RevokeOldPasswords(access), name).await?;
        }
        Ok(record.complete("").await?)
    }
}

fn create_superseded_error(name: &str) -> ApiError {
    ErrorCode::Superseded.with_message(format!(
        "since the first request with this key, database {name:?} was deleted or got a new password"
    ))
}
