//! Commits the pages of a database that is being restored.

use std::rc::Rc;

use celldb_engine::{DatabaseLog, LogError};
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::import::{ImportMessage, ImportOutcome, ImportPages};
use celldb_protocol::page::stamp_page;
use celldb_protocol::{PAGE_SIZE, Round};
use celldb_transport::{Channel, Event, Network};

use crate::directory::Directory;
use crate::group_log::DatabaseLogHandle;

/// Handles one request at a time, which bounds the share of the log that restores can take.
pub(crate) async fn run_imports(network: Network, directory: Rc<Directory>) {
    let (sender, mut receiver) = network.open_channel(Channel::Control);
    loop {
        if let Event::Message(peer, ImportMessage::Write(request)) = receiver.recv().await {
            let outcome = match import_pages(&directory, &request).await {
                Ok(outcome) => outcome,
                Err(LogError::Fenced) => ImportOutcome::Fenced,
                Err(LogError::DiskFull) => ImportOutcome::DiskFull,
            };
            sender.send(peer, &ImportMessage::Reply(outcome));
        }
    }
}

async fn import_pages(
    directory: &Directory,
    request: &ImportPages,
) -> Result<ImportOutcome, LogError> {
    let &ImportPages { group, epoch, database, page_count, first_page, ref pages } = request;
    let Some(group_log) = directory.find_log(group).filter(|log| log.get_epoch() == epoch) else {
        return Ok(ImportOutcome::NotOwner);
    };
    let log = DatabaseLogHandle { group_log, database };
    log.wait_for_capacity().await?;
    // The engine caches what it has read of an open database, and would not see these pages.
    if !directory.is_unopened(group, database) {
        return Ok(ImportOutcome::NotNew);
    }
    let (first_lsn, mut encoder) = (log.get_next_lsn(), CommitEncoder::new(database, page_count));
    for (page_number, &(mut page)) in (first_page..page_count).zip(pages.as_chunks::<PAGE_SIZE>().0)
    {
        stamp_page(&mut page, database, page_number, first_lsn);
        encoder.add_page(page_number, None, &page);
    }
    let lsn = log.append(encoder.finish())?;
    log.wait_for_quorum(lsn, Round(0)).await?;
    log.group_log.imported_lsn.set(lsn);
    Ok(ImportOutcome::Committed)
}
