//! Loads a rebuilt database into a new, empty one, through its owner.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_config::RegionConfig;
use celldb_protocol::import::{ImportMessage, ImportOutcome, ImportPages};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{Epoch, PAGE_SIZE};
use celldb_transport::Channel;
use tokio::time::{Instant, sleep};

use crate::DatabaseImage;
use crate::cell_reader::CellReader;

/// 1 MiB per commit, which delays the other databases of the group only briefly.
const PAGES_PER_COMMIT: u32 = 256;
/// How long one commit may take, including a takeover.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Writes `image` to the new database `name` of the cell `cell_name`. It passes the numbers of
/// written and of all pages to `report_progress`, and must run on a `LocalSet`.
///
/// The first page is zero until the last commit, so an unfinished database refuses every statement
/// instead of showing a part of its rows.
pub async fn import_image(
    config: &RegionConfig,
    cell_name: &str,
    name: &str,
    image: &DatabaseImage,
    mut report_progress: impl FnMut(usize, usize),
) -> anyhow::Result<()> {
    if image.page_count == 0 {
        return Ok(());
    }
    let reader = CellReader::connect(config, cell_name)?;
    let map = reader.change_map(MapChange::ReadVersion).await?;
    let entry = map.databases.iter().find(|(_, entry)| entry.name == name);
    let (&database, entry) = entry.with_context(|| format!("database {name:?} does not exist"))?;
    let mut request = ImportPages {
        group: entry.group,
        epoch: Epoch::default(),
        database,
        page_count: 0,
        first_page: 0,
        pages: Default::default(),
    };

    while request.page_count < image.page_count {
        let range = request.page_count..image.page_count.min(request.page_count + PAGES_PER_COMMIT);
        let read_page =
            |number| if number == 0 { Ok([0; PAGE_SIZE]) } else { image.read_page(number) };
        let pages = range.clone().map(read_page).collect::<Result<Vec<_>, _>>()?;
        (request.first_page, request.page_count, request.pages) =
            (range.start, range.end, pages.into_flattened().into());
        commit_pages(&reader, &mut request).await?;
        report_progress(range.end as usize, image.page_count as usize);
    }
    (request.first_page, request.pages) = (0, image.read_page(0)?.to_vec().into());
    commit_pages(&reader, &mut request).await
}

/// Commits `request`, and leaves the epoch of the group's owner in it.
async fn commit_pages(reader: &CellReader, request: &mut ImportPages) -> anyhow::Result<()> {
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    // An epoch in which the request may still arrive, and so must not be sent again.
    let mut uncertain_epoch = Epoch::default();
    loop {
        if request.epoch > uncertain_epoch {
            let message = ImportMessage::Write(request.clone());
            match reader
                .network
                .send_request(request.epoch.node, Channel::Control, &message, REPLY_TIMEOUT)
                .await
            {
                Ok(ImportMessage::Reply(ImportOutcome::Committed)) => return Ok(()),
                Ok(ImportMessage::Reply(ImportOutcome::DiskFull)) => {
                    bail!("the cell's log is full")
                }
                Ok(ImportMessage::Reply(ImportOutcome::NotNew)) => {
                    bail!("the new database was used or deleted during the restore")
                }
                Ok(ImportMessage::Reply(ImportOutcome::NotOwner)) => {}
                _ => uncertain_epoch = request.epoch,
            }
        }
        ensure!(
            Instant::now() < deadline,
            "group {} has not committed the pages within {COMMIT_TIMEOUT:?}",
            request.group
        );
        sleep(OWNER_POLL_INTERVAL).await;
        let replicas = reader.list_replicas().await.remove(&request.group).unwrap_or_default();
        let live_epochs = replicas
            .iter()
            .filter(|(_, replica)| replica.is_owner_live)
            .map(|(_, replica)| replica.promised);
        request.epoch = live_epochs.fold(request.epoch, Epoch::max);
    }
}
