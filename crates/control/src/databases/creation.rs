//! Group commit of creations. Every node fetches the whole map after each change, so concurrent
//! requests for one cell share a change.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Context, anyhow};
use celldb_protocol::map_service::{MapChange, NewDatabase};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use crate::MAX_NAMES_PER_REQUEST;
use crate::cell::CellHandle;

/// The names of creations that may still commit, each with the index of its cell.
pub(super) type PendingNames = Rc<RefCell<BTreeMap<String, usize>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Visibility {
    Published,
    Staged,
}

struct Creation {
    /// The term in which the names were found to be unused.
    control_term: u64,
    visibility: Visibility,
    databases: Vec<NewDatabase>,
    reply: oneshot::Sender<Result<(), String>>,
}

/// The creations for one cell. Control's limit on concurrent requests bounds them.
pub(super) struct CreationQueue(mpsc::UnboundedSender<Creation>);

impl CreationQueue {
    pub fn start(cell: Rc<CellHandle>, pending_names: PendingNames) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        spawn_local(commit_creations(cell, pending_names, receiver));
        Self(sender)
    }

    /// Creates `databases` if the cell still has `control_term`, and ends their names' reservation.
    pub async fn create_databases(
        &self,
        control_term: u64,
        visibility: Visibility,
        databases: Vec<NewDatabase>,
    ) -> anyhow::Result<()> {
        let (reply, result) = oneshot::channel();
        self.0.send(Creation { control_term, visibility, databases, reply }).ok();
        result.await.context("control is stopping")?.map_err(|message| anyhow!(message))
    }
}

async fn commit_creations(
    cell: Rc<CellHandle>,
    pending_names: PendingNames,
    mut receiver: mpsc::UnboundedReceiver<Creation>,
) {
    let mut waiting = Vec::new();
    while !waiting.is_empty() || receiver.recv_many(&mut waiting, 1).await > 0 {
        waiting.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        let batch = take_batch(&mut waiting);
        commit_batch(&cell, &pending_names, batch).await;
    }
}

/// Removes the first creation, and the following ones that fit into the same change.
fn take_batch(waiting: &mut Vec<Creation>) -> Vec<Creation> {
    let (first, mut name_count) = (&waiting[0], 0);
    let fitting = waiting.iter().take_while(|creation| {
        name_count += creation.databases.len();
        (creation.control_term, creation.visibility) == (first.control_term, first.visibility)
            && name_count <= MAX_NAMES_PER_REQUEST
    });
    let batch_length = fitting.count().max(1);
    waiting.drain(..batch_length).collect()
}

/// After an error the change may still be in flight. Its names then stay pending until the cell has
/// fenced it off, so that a repeated creation cannot put them into a second cell.
async fn commit_batch(cell: &Rc<CellHandle>, pending_names: &PendingNames, batch: Vec<Creation>) {
    let Creation { control_term, visibility, .. } = batch[0];
    let (databases, replies): (Vec<_>, Vec<_>) =
        batch.into_iter().map(|creation| (creation.databases, creation.reply)).unzip();
    let databases = databases.concat();
    let names: Vec<_> = databases.iter().map(|database| database.name.clone()).collect();
    let (cell, pending_names) = (Rc::clone(cell), Rc::clone(pending_names));
    let release_names = move || {
        names.iter().for_each(|name| _ = pending_names.borrow_mut().remove(name));
    };
    let change = match visibility {
        Visibility::Published => MapChange::CreateDatabasesInTerm { control_term, databases },
        Visibility::Staged => MapChange::StageDatabases { control_term, databases },
    };
    let result = cell.change_map(vec![change]).await.map_err(|error| format!("{error:#}"));
    if result.is_ok() {
        release_names();
    } else {
        spawn_local(async move {
            cell.raise_control_term(control_term + 1).await;
            release_names();
        });
    }
    replies.into_iter().for_each(|reply| _ = reply.send(result.clone()));
}
