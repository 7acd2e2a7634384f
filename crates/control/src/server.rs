//! The control process's request loop.

use std::rc::Rc;
use std::sync::Arc;

use anyhow::ensure;
use celldb_config::RegionConfig;
use celldb_protocol::credentials::Access;
use celldb_transport::{Channel, Event, Network};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tracing::info;

use crate::api::{ControlMessage, MAX_NAMES_PER_REQUEST, Operation, Reply, Request};
use crate::databases::Databases;

pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 64;

/// Serves the admin API. The transport admits only callers that know the control secret.
pub async fn run(config: Arc<RegionConfig>, node_name: &str) -> anyhow::Result<()> {
    let network = Network::bind(&config, node_name)?;
    let (sender, mut receiver) = network.open_channel(Channel::Control);
    let databases = Rc::new(Databases::start(config)?);
    spawn_local(Rc::clone(&databases).claim_first_term());
    spawn_local(Rc::clone(&databases).run_move_cleanup());
    spawn_local(Rc::clone(&databases).export_duplicate_count());
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
    loop {
        let permit = Arc::clone(&permits).acquire_owned().await?;
        if let Event::Message(caller, ControlMessage::Request(request)) = receiver.recv().await {
            let (sender, databases) = (sender.clone(), Rc::clone(&databases));
            spawn_local(async move {
                let reply = handle_request(&databases, request).await;
                sender.send(caller, &ControlMessage::Reply(reply.map_err(Into::into)));
                drop(permit);
            });
        }
    }
}

async fn handle_request(databases: &Databases, request: Request) -> anyhow::Result<Reply> {
    databases.wait_for_startup().await;
    let (operation, names) = match request {
        Request::List => return Ok(Reply::Listing(databases.list_current_databases().await)),
        Request::BeginMove { name, cell } => {
            let result = databases.begin_move(&name, &cell).await;
            info!(name, cell, is_success = result.is_ok(), "handled a request to move a database");
            return result.map(|(source, map_version)| Reply::MoveBegun { source, map_version });
        }
        Request::Refresh { cells } => {
            return databases.refresh_cells(&cells).await.map(|()| Reply::Urls(Vec::new()));
        }
        Request::Stage { name, cell, conflict, min_format_version } => {
            databases.refresh_duplicates(std::slice::from_ref(&name)).await.require_empty()?;
            databases.release_unused_names(std::slice::from_ref(&name)).await;
            return databases
                .stage_database(cell.as_deref(), &name, conflict, min_format_version)
                .await
                .map(Some)
                .map(Reply::Staged);
        }
        Request::FindStaged { name } => {
            return databases.find_staged_database(&name).await.map(Reply::Staged);
        }
        Request::Publish(location) => {
            let result = databases.publish_database(&location).await;
            info!(location.name, is_success = result.is_ok(), "handled a request to publish");
            return result.map(|()| Reply::Urls(Vec::new()));
        }
        Request::Discard(location) => {
            return databases.discard_database(&location).await.map(|()| Reply::Urls(Vec::new()));
        }
        Request::CheckSuspension { name } => {
            return Ok(Reply::IsSuspended(databases.is_suspended(&name).await));
        }
        Request::Apply { operation, names } => (operation, names),
    };
    ensure!(
        names.len() <= MAX_NAMES_PER_REQUEST,
        "a request may have at most {MAX_NAMES_PER_REQUEST} names"
    );
    match operation {
        Operation::Create { .. } => databases.release_unused_names(&names).await,
        Operation::DeleteInCell { .. } => {}
        // The last known URL of a cell that is down is better than none.
        Operation::GetUrl | Operation::GetReadOnlyUrl => {
            databases.find_missing_databases(&names).await?;
            databases.refresh_duplicates(&names).await.require_empty()?;
        }
        _ => databases.refresh_locations(&names).await?,
    }
    let urls = match &operation {
        Operation::Create { cell } => databases.create_databases(cell.as_deref(), &names).await,
        Operation::Delete => databases.delete_databases(&names).await.map(|()| Vec::new()),
        Operation::DeleteInCell { cell } => {
            databases.delete_in_cell(cell, &names).await.map(|()| Vec::new())
        }
        Operation::DropForwards => databases.drop_forwards(&names).await.map(|()| Vec::new()),
        Operation::CancelMove => databases.cancel_moves(&names).await.map(|()| Vec::new()),
        Operation::GetUrl => databases.get_urls(&names, Access::ReadWrite).await,
        Operation::GetReadOnlyUrl => databases.get_read_only_urls(&names).await,
        &Operation::RotatePassword { access, overlap } => {
            databases.rotate_passwords(&names, access, overlap).await
        }
        &Operation::RotatePasswordOnce { access, overlap, ref fingerprint, nonce } => {
            databases.rotate_password_once(&names, access, overlap, fingerprint, nonce).await
        }
        &Operation::RevokeOldPasswords(access) => {
            databases.revoke_old_passwords(&names, access).await.map(|()| Vec::new())
        }
    };
    info!(?operation, ?names, is_success = urls.is_ok(), "handled a request");
    urls.map(Reply::Urls)
}
