//! Three page threads, driven as their log nodes would drive them.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use celldb_log_node::PageThread;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{GroupId, Lsn, NodeId, Record};
use celldb_replication::TICK_INTERVAL;
use celldb_storage::{FetchToken, FileDisk, PageCommand, PageEvent, PageOptions};
use futures_util::FutureExt;

use crate::workload::GROUP_COUNT;

const REPLICA_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_micros(250);

type Reply = (FetchToken, Option<FetchedPages>);

struct Replica {
    thread: PageThread,
    commands: Vec<PageCommand>,
    /// For each group, the records that the thread has not received.
    logs: Vec<VecDeque<Record>>,
    copying_groups: BTreeSet<GroupId>,
}

impl Replica {
    fn feed_group(&mut self, group: GroupId) {
        if self.copying_groups.contains(&group) {
            return;
        }
        let records = Vec::from_iter(self.logs[usize::from(group.0)].drain(..));
        self.commands
            .extend((!records.is_empty()).then_some(PageCommand::Apply { group, records }));
    }
}

pub struct Replicas {
    replicas: Vec<Replica>,
    next_tick_time: Instant,
    /// When the last copy of a group ended.
    pub copy_end_time: Option<Instant>,
}

impl Replicas {
    pub fn start(directory: &Path, options: &PageOptions) -> anyhow::Result<Replicas> {
        let start_replica = |index: usize| {
            let disk = Arc::new(FileDisk::open(&directory.join(index.to_string()))?);
            let add_group = |id| PageCommand::AddGroup { group: GroupId(id), peers: Vec::new() };
            anyhow::Ok(Replica {
                thread: PageThread::start(disk, options.clone())?,
                commands: (0..GROUP_COUNT).map(add_group).collect(),
                copying_groups: BTreeSet::new(),
                logs: vec![VecDeque::new(); GROUP_COUNT.into()],
            })
        };
        let replicas = (0..REPLICA_COUNT).map(start_replica).collect::<Result<_, _>>()?;
        Ok(Replicas { replicas, copy_end_time: None, next_tick_time: Instant::now() })
    }

    /// Deletes the pages of the last replica, which then copies them from the others.
    pub fn replace_last_replica(&mut self) {
        let replica = &mut self.replicas[REPLICA_COUNT - 1];
        for group in (0..GROUP_COUNT).map(GroupId) {
            replica.copying_groups.insert(group);
            replica.commands.extend([
                PageCommand::RemoveGroup { group },
                PageCommand::AddGroup { group, peers: vec![NodeId(0), NodeId(1)] },
                PageCommand::StartCopy { group, source: NodeId(0) },
            ]);
        }
    }

    pub fn is_copying(&self) -> bool {
        self.replicas.iter().any(|replica| !replica.copying_groups.is_empty())
    }

    pub fn append_record(&mut self, group: GroupId, record: &Record) {
        for replica in &mut self.replicas {
            replica.logs[usize::from(group.0)].push_back(record.clone());
        }
    }

    pub fn count_waiting_records(&self) -> usize {
        self.replicas.iter().flat_map(|replica| &replica.logs).map(VecDeque::len).sum()
    }

    pub fn submit_fetch(
        &mut self,
        replica_index: usize,
        group: GroupId,
        min_lsn: Lsn,
        fetch: PageCommand,
    ) {
        let replica = &mut self.replicas[replica_index];
        if replica.logs[usize::from(group.0)].front().is_some_and(|record| record.lsn <= min_lsn) {
            replica.feed_group(group);
        }
        replica.commands.push(fetch);
    }

    /// Submits what is due, waits briefly, and returns the replies to fetches.
    pub fn poll_replies(&mut self) -> anyhow::Result<Vec<Reply>> {
        let is_tick = self.next_tick_time <= Instant::now();
        if is_tick {
            self.next_tick_time += TICK_INTERVAL;
        }
        for replica in &mut self.replicas {
            if is_tick && !replica.thread.has_backlog() {
                (0..GROUP_COUNT).for_each(|id| replica.feed_group(GroupId(id)));
            }
            replica.thread.submit_commands(std::mem::take(&mut replica.commands), is_tick);
        }
        std::thread::sleep(POLL_INTERVAL);
        let mut replies = Vec::new();
        for index in 0..REPLICA_COUNT {
            while let Some(events) = self.replicas[index].thread.receive_events().now_or_never() {
                replies.extend(
                    events?.into_iter().filter_map(|event| self.handle_event(index, event)),
                );
            }
        }
        Ok(replies)
    }

    fn handle_event(&mut self, index: usize, event: PageEvent) -> Option<Reply> {
        match event {
            PageEvent::Fetched { token, pages } => return Some((token, pages)),
            PageEvent::Send { to, message } => {
                let command = PageCommand::Peer { from: NodeId(index as u32), message };
                self.replicas[to.0 as usize].commands.push(command);
            }
            PageEvent::Progress { group, progress } => {
                let groups = &mut self.replicas[index].copying_groups;
                if progress.copy.is_some() {
                    groups.insert(group);
                } else if progress.applied_lsn > Lsn::ZERO && groups.remove(&group) {
                    self.copy_end_time = Some(Instant::now());
                }
            }
            _ => {}
        }
        None
    }
}
