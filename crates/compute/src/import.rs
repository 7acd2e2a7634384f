//! Commits the pages of a database that is being restored, or that arrives from another cell.

use std::rc::Rc;

use celldb_engine::{DatabaseLog, LogError};
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::import::{ImportMessage, ImportOutcome, ImportPages};
use celldb_protocol::page::stamp_page;
use celldb_protocol::{Page, Round};
use celldb_transport::{Channel, Event, Network};

use crate::directory::Directory;
use crate::group_log::DatabaseLogHandle;
use crate::moves::Mover;

/// Handles one request at a time, which bounds the share of the log that imports can take.
pub(crate) async fn run_imports(network: Network, directory: Rc<Directory>, mover: Rc<Mover>) {
    let (sender, mut receiver) = network.open_channel(Channel::Control);
    loop {
        match receiver.recv().await {
            Event::Message(peer, ImportMessage::Write(request)) => {
                let outcome = match import_pages(&directory, &request).await {
                    Ok(outcome) => outcome,
                    Err(LogError::Fenced) => ImportOutcome::Fenced,
                    Err(LogError::DiskFull) => ImportOutcome::DiskFull,
                };
                sender.send(peer, &ImportMessage::Reply(outcome));
            }
            Event::Message(peer, ImportMessage::GetProgress(database)) => {
                sender.send(peer, &ImportMessage::Progress(mover.find_progress(database)));
            }
            _ => {}
        }
    }
}

async fn import_pages(
    directory: &Directory,
    request: &ImportPages,
) -> Result<ImportOutcome, LogError> {
    let &ImportPages { group, epoch, database, page_count, ref pages } = request;
    let Some(group_log) = directory.find_log(group).filter(|log| log.get_epoch() == epoch) else {
        return Ok(ImportOutcome::NotOwner);
    };
    let log = DatabaseLogHandle::new(group_log, database);
    log.wait_for_capacity().await?;
    // The engine caches what it has read of an open database, and would not see these pages.
    if !directory.is_unopened(group, database) {
        return Ok(ImportOutcome::NotNew);
    }
    let (first_lsn, mut encoder) = (log.get_next_lsn(), CommitEncoder::new(database, page_count));
    for &(page_number, ref bytes) in pages {
        let Ok(mut page) = Page::try_from(&bytes[..]) else { return Ok(ImportOutcome::Malformed) };
        stamp_page(&mut page, database, page_number, first_lsn);
        encoder.add_page(page_number, None, &page);
    }
    let lsn = log.append(encoder.finish())?;
    log.wait_for_quorum(lsn, Round(0)).await?;
    log.group_log.raise_min_fetch_lsn(lsn);
    Ok(ImportOutcome::Committed)
}
