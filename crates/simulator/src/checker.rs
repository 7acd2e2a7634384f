//! The safety properties, checked against everything that nodes send and clients see.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_protocol::log::{Append, LogBody, LogMessage};
use celldb_protocol::map_service::{ChangeOutcome, MapMessage};
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{CellMap, DatabaseId, Epoch, GroupId, Lsn, NodeId};
use celldb_replication::Message;

use crate::Violation;
use crate::compute_node::Request;
use crate::database::{Access, DatabaseHistory, Outcome};

/// Identifies a client request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub(crate) usize);

/// Counts events by name, to show what a run has exercised.
pub type Statistics = BTreeMap<&'static str, u64>;

/// Checks that every LSN of one group is committed with one record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LogChecker {
    /// The checksums of the records that each epoch has sent and not yet committed.
    proposed_records: BTreeMap<Epoch, BTreeMap<Lsn, u64>>,
    committed_records: BTreeMap<Lsn, u64>,
}

impl LogChecker {
    pub fn observe_append(&mut self, group: GroupId, append: &Append) -> Result<(), Violation> {
        let epoch = append.epoch;
        let proposed = self.proposed_records.entry(epoch).or_default();
        for record in &append.records {
            if *proposed.entry(record.lsn).or_insert(record.checksum) != record.checksum {
                return Err(Violation::ReusedLsn { group, epoch, lsn: record.lsn });
            }
        }
        self.observe_commit(group, epoch, append.commit_lsn)
    }

    pub fn observe_commit(
        &mut self,
        group: GroupId,
        epoch: Epoch,
        commit_lsn: Lsn,
    ) -> Result<(), Violation> {
        while let Some(proposed) = self.proposed_records.get_mut(&epoch)
            && let Some(entry) = proposed.first_entry().filter(|entry| *entry.key() <= commit_lsn)
        {
            let (lsn, checksum) = entry.remove_entry();
            if !self.commit_record(lsn, checksum) {
                return Err(Violation::ConflictingCommit { group, epoch, lsn });
            }
        }
        Ok(())
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.committed_records.last_key_value().map_or(Lsn::ZERO, |(lsn, _)| *lsn)
    }

    pub fn get_committed_checksum(&self, lsn: Lsn) -> Option<u64> {
        self.committed_records.get(&lsn).copied()
    }

    /// Returns false if another record is committed at `lsn`.
    pub fn commit_record(&mut self, lsn: Lsn, checksum: u64) -> bool {
        *self.committed_records.entry(lsn).or_insert(checksum) == checksum
    }
}

#[derive(Default)]
pub(crate) struct Checker {
    pub databases: BTreeMap<DatabaseId, DatabaseHistory>,
    /// The outcome of each ticket; `None` while the request is pending.
    pub outcomes: Vec<Option<Outcome>>,
    pub statistics: Statistics,
    /// The highest epoch of each group in which a record has been sent.
    pub epochs: BTreeMap<GroupId, Epoch>,
    logs: BTreeMap<GroupId, LogChecker>,
    maps: BTreeMap<u64, Arc<CellMap>>,
    /// The highest map version that had been seen when each map request was first sent.
    min_map_versions: BTreeMap<u64, u64>,
    map_version: u64,
}

impl Checker {
    pub fn count_event(&mut self, name: &'static str) {
        *self.statistics.entry(name).or_default() += 1;
    }

    pub fn create_request(&mut self, database: DatabaseId, access: Access) -> Request {
        let ticket = Ticket(self.outcomes.len());
        self.outcomes.push(None);
        Request { ticket, database, access, min_state: self.databases[&database].visible_state }
    }

    pub fn list_commit_lsns(&self) -> BTreeMap<GroupId, Lsn> {
        self.logs.iter().map(|(group, log)| (*group, log.get_commit_lsn())).collect()
    }

    pub fn forget_logs(&mut self) {
        self.logs.clear();
        self.epochs.clear();
    }

    pub fn get_newest_map(&self) -> Option<&Arc<CellMap>> {
        self.maps.values().last()
    }

    pub fn observe_message(&mut self, sender: NodeId, message: &Message) -> Result<(), Violation> {
        match message {
            Message::Log(LogMessage { group, body: LogBody::Append(append) }) => {
                let epoch = self.epochs.entry(*group).or_default();
                *epoch = append.epoch.max(*epoch);
                self.logs.entry(*group).or_default().observe_append(*group, append)?;
            }
            Message::Transfer(TransferMessage::Records { group, records, .. }) => {
                let log = self.logs.entry(*group).or_default();
                if let Some(record) =
                    records.iter().find(|record| !log.commit_record(record.lsn, record.checksum))
                {
                    return Err(Violation::WrongRecord {
                        node: sender,
                        group: *group,
                        lsn: record.lsn,
                    });
                }
                self.count_event("backfill replies");
            }
            Message::Transfer(TransferMessage::Fetch(fetch)) => {
                self.observe_commit(fetch.group, fetch.epoch, fetch.min_lsn)?;
            }
            Message::Map(
                MapMessage::Change { request_id, .. } | MapMessage::RelayReadVersion { request_id },
            ) => {
                self.min_map_versions.entry(*request_id).or_insert(self.map_version);
            }
            Message::Map(
                MapMessage::ChangeReply { request_id, outcome: ChangeOutcome::Applied { version } }
                | MapMessage::RelayedVersion { request_id, version, .. },
            ) => {
                let expected = self.min_map_versions[request_id];
                if *version < expected {
                    return Err(Violation::StaleMap { expected, actual: *version });
                }
                self.map_version = self.map_version.max(*version);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn observe_commit(
        &mut self,
        group: GroupId,
        epoch: Epoch,
        lsn: Lsn,
    ) -> Result<(), Violation> {
        self.logs.entry(group).or_default().observe_commit(group, epoch, lsn)
    }

    pub fn observe_map(&mut self, map: &Arc<CellMap>) -> Result<(), Violation> {
        self.map_version = self.map_version.max(map.version);
        if self.maps.entry(map.version).or_insert_with(|| map.clone()) != map {
            return Err(Violation::ConflictingMap { version: map.version });
        }
        Ok(())
    }
}
