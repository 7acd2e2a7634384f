//! The client of the admin API. Its functions can be awaited on any runtime.

use std::time::Duration;

use anyhow::{Context, bail};
use celldb_config::RegionConfig;
use celldb_event_loop::run_on_event_loop;
use celldb_transport::{Channel, Network, SOLE_NODE_ID};

use crate::api::{ControlMessage, Reply, Request};
use crate::{ControlError, ControlErrorKind, DatabaseListing, MAX_NAMES_PER_REQUEST, Operation};

/// Longer than control's own timeouts, whose errors are more specific.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Applies `operation` to the databases `names`, and returns their URLs, unless it deletes them.
pub async fn apply_operation(
    config: &RegionConfig,
    operation: &Operation,
    names: &[String],
) -> anyhow::Result<Vec<String>> {
    let mut urls = Vec::new();
    for names in names.chunks(MAX_NAMES_PER_REQUEST) {
        let request = Request::Apply { operation: operation.clone(), names: names.to_vec() };
        match send_request(config, request).await? {
            Reply::Urls(chunk) => urls.extend(chunk),
            _ => bail!("control sent an unexpected reply"),
        }
    }
    Ok(urls)
}

/// Returns the URL of the owner of database `name`.
pub async fn get_url(config: &RegionConfig, name: &str) -> anyhow::Result<String> {
    Ok(apply_operation(config, &Operation::GetUrl, &[name.to_owned()]).await?.concat())
}

/// Like [`get_url`], but returns `None` if no database has been published under `name`.
pub async fn find_url(config: &RegionConfig, name: &str) -> anyhow::Result<Option<String>> {
    match get_url(config, name).await {
        Err(error) if ControlError::get_kind(&error) == ControlErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Creates the databases `names` and returns their URLs. They are usable when it returns.
pub async fn create_databases(
    config: &RegionConfig,
    cell_name: Option<&str>,
    names: &[String],
) -> anyhow::Result<Vec<String>> {
    apply_operation(config, &Operation::Create { cell: cell_name.map(str::to_owned) }, names).await
}

pub async fn list_databases(config: &RegionConfig) -> anyhow::Result<DatabaseListing> {
    match send_request(config, Request::List).await? {
        Reply::Listing(listing) => Ok(listing),
        _ => bail!("control sent an unexpected reply"),
    }
}

/// Only the control process's own API may ask this, because earlier releases lack the request.
pub async fn is_suspended(config: &RegionConfig, name: &str) -> anyhow::Result<bool> {
    match send_request(config, Request::CheckSuspension { name: name.to_owned() }).await? {
        Reply::IsSuspended(is_suspended) => Ok(is_suspended),
        _ => bail!("control sent an unexpected reply"),
    }
}

pub(crate) async fn send_request(config: &RegionConfig, request: Request) -> anyhow::Result<Reply> {
    let network = Network::connect_to_process(config, &config.control.name)?;
    let request = ControlMessage::Request(request);
    let reply = run_on_event_loop(async move || {
        network.send_request(SOLE_NODE_ID, Channel::Control, &request, REQUEST_TIMEOUT).await
    });
    let reply = reply
        .await?
        .with_context(|| format!("cannot reach control at {}", config.control.address))?;
    match reply {
        ControlMessage::Reply(reply) => Ok(reply?),
        ControlMessage::Request(_) => bail!("control sent an unexpected reply"),
    }
}
