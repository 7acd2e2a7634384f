//! Decides from the origins of the log nodes' directories whether one of them belongs to the cell.
//!
//! The agreement on a new incarnation needs no leader. Each founder's proposal is fixed, and the
//! result is a function of a majority of equal proposals or else of all nine, so all nodes that
//! reach a result reach the same one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use celldb_protocol::identity::{DirectoryOrigin, LegacyFingerprint};
use celldb_protocol::{CellIncarnation, NodeId};

use super::page_sample::{PageSample, compare_samples};

/// A write quorum. Fewer log nodes commit nothing, so waiting for this many costs no availability.
const MIN_HOLDER_COUNT: usize = 4;

/// What a starting log node knows about the cell's log nodes.
pub(super) struct Survey {
    pub names: BTreeMap<NodeId, String>,
    pub zones: BTreeMap<NodeId, String>,
    pub founders: BTreeSet<NodeId>,
    /// Of this node, and of each log node that answers.
    pub origins: BTreeMap<NodeId, DirectoryOrigin>,
    /// The members of the cell map, according to each log node that has been admitted.
    pub map_members: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The incarnation that has answered a quorum read of the cell map.
    pub serving_incarnation: Option<CellIncarnation>,
    /// Whether every log node that runs has had the time to answer.
    pub has_timed_out: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// The node may use its directory.
    Admit(CellIncarnation),
    /// The node must store this incarnation in its directory, which has none.
    Assign(CellIncarnation),
    Wait,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Refusal {
    #[error(
        "it belongs to incarnation {actual} of the cell, but the other log nodes have incarnation \
         {expected}, so it comes from another region or from before the cell was rebuilt"
    )]
    Incarnation { expected: CellIncarnation, actual: CellIncarnation },
    #[error("it has data but no identity, and shares no history with the cell's other log nodes")]
    UnrelatedData,
    #[error("it has no identity, and its page files hold the databases of another cell")]
    UnrelatedPages,
    #[error("it has no identity, and it and the data_dir of {0} are copies of one directory")]
    Copy(String),
    #[error("it has no identity, and `celldb accept-state` has continued the cell without it")]
    Excluded,
}

impl Survey {
    pub fn decide_admission(&self, node: NodeId) -> Result<Decision, Refusal> {
        let origin = &self.origins[&node];
        if let Some(incarnation) = origin.incarnation {
            return self.confirm_incarnation(incarnation);
        }
        match (self.find_cell_incarnation(), &origin.legacy) {
            (None, _) => Ok(Decision::Wait),
            (Some(incarnation), None) => Ok(Decision::Assign(incarnation)),
            (Some(incarnation), Some(legacy)) => self.decide_adoption(node, legacy, incarnation),
        }
    }

    fn confirm_incarnation(&self, actual: CellIncarnation) -> Result<Decision, Refusal> {
        let incarnations =
            Vec::from_iter(self.origins.values().filter_map(|origin| origin.incarnation));
        let spans_zones = |incarnation: &CellIncarnation| {
            let holders =
                self.origins.iter().filter(|(_, origin)| origin.incarnation == Some(*incarnation));
            CellIncarnation::exceeds_fault_budget(&Vec::from_iter(
                holders.map(|(node, _)| &self.zones[node]),
            ))
        };
        let (own, mut others): (Vec<_>, Vec<_>) =
            incarnations.into_iter().partition(|incarnation| *incarnation == actual);
        // However many nodes an excluded zone has, it neither outvotes the cell nor is admitted.
        others.retain(spans_zones);
        match find_most_common(others) {
            Some((count, expected)) if count >= CellIncarnation::QUORUM && count > own.len() => {
                Err(Refusal::Incarnation { expected, actual })
            }
            Some((count, _)) if count >= own.len() => Ok(Decision::Wait),
            _ if own.len() >= MIN_HOLDER_COUNT && spans_zones(&actual) => {
                Ok(Decision::Admit(actual))
            }
            _ => Ok(Decision::Wait),
        }
    }

    /// Returns the incarnation for a directory that has none. That of a minority does not qualify:
    /// a disk that was overlooked in a rebuild would pass its incarnation on to the new cell.
    fn find_cell_incarnation(&self) -> Option<CellIncarnation> {
        let founders: Vec<_> =
            self.founders.iter().filter_map(|node| self.origins.get(node)).collect();
        match find_most_common(founders.iter().filter_map(|origin| origin.incarnation)) {
            Some((count, incarnation)) if count >= CellIncarnation::QUORUM => Some(incarnation),
            _ => (self.serving_incarnation.or_else(|| self.find_map_incarnation()))
                .or_else(|| self.combine_proposals(&founders)),
        }
    }

    /// Returns the incarnation of a majority of the map's members, which need not be founders. Their
    /// cold start may need the node that asks.
    fn find_map_incarnation(&self) -> Option<CellIncarnation> {
        let votes = (self.map_members.iter())
            .filter(|(node, members)| members.contains(node))
            .filter_map(|(node, members)| Some((members, self.origins.get(node)?.incarnation?)));
        let (count, (members, incarnation)) = find_most_common(votes)?;
        (count > members.len() / 2).then_some(incarnation)
    }

    fn combine_proposals(&self, founders: &[&DirectoryOrigin]) -> Option<CellIncarnation> {
        let is_complete = founders.len() == self.founders.len();
        let legacy_founders = founders.iter().filter(|origin| origin.legacy.is_some());
        let legacy_proposals = legacy_founders.map(|origin| origin.proposal);
        if let Some((count, proposal)) = find_most_common(legacy_proposals.clone()) {
            let vote_count = if is_complete { legacy_proposals.count() } else { count };
            return (vote_count >= CellIncarnation::QUORUM).then_some(CellIncarnation(proposal));
        }
        let result = CellIncarnation(founders.iter().fold(0, |sum, origin| sum ^ origin.proposal));
        let mut assigned = founders.iter().filter_map(|origin| origin.incarnation);
        (is_complete && assigned.all(|incarnation| incarnation == result)).then_some(result)
    }

    fn decide_adoption(
        &self,
        node: NodeId,
        fingerprint: &LegacyFingerprint,
        incarnation: CellIncarnation,
    ) -> Result<Decision, Refusal> {
        if self.origins.values().any(|origin| origin.last_change.is_some()) {
            return Err(Refusal::Excluded);
        }
        let has_same_salt =
            |other: &LegacyFingerprint| !other.salts.is_disjoint(&fingerprint.salts);
        for (peer, origin) in self.origins.iter().filter(|(peer, _)| **peer != node) {
            if origin.legacy.as_ref().is_some_and(has_same_salt) {
                return Err(Refusal::Copy(self.names[peer].clone()));
            }
        }
        let is_of_cell = |origin: &DirectoryOrigin| {
            origin.incarnation.unwrap_or(CellIncarnation(origin.proposal)) == incarnation
        };
        let related_origins = self.list_related_origins(fingerprint);
        if related_origins.iter().copied().any(is_of_cell) {
            check_map_sample(fingerprint, &related_origins)?;
            let is_confirmed = self.confirm_page_sample(fingerprint, &related_origins)?;
            // Only the answer of the original's node reveals a copy, and it may be the slowest.
            let may_be_copy = !self.is_complete() && !self.has_timed_out;
            Ok(if is_confirmed && !may_be_copy {
                Decision::Assign(incarnation)
            } else {
                Decision::Wait
            })
        } else if self.founders.contains(&node) || self.is_complete() {
            Err(Refusal::UnrelatedData)
        } else {
            // Founders share the log of the map. Other nodes may be related through an absent one.
            Ok(Decision::Wait)
        }
    }

    /// Returns the page samples of the other directories that are related to `fingerprint`.
    pub fn list_peer_samples(&self, fingerprint: &LegacyFingerprint) -> Vec<&PageSample> {
        (self.list_related_origins(fingerprint).into_iter())
            .filter_map(|origin| origin.legacy.as_ref().filter(|other| *other != fingerprint))
            .map(|other| &other.page_sample)
            .collect()
    }

    pub fn is_complete(&self) -> bool {
        self.origins.len() == self.names.len()
    }

    /// Returns whether other replicas vouch for the page files, or none can. A single replica that
    /// differs may be the foreign one, so it decides only once every log node has answered.
    fn confirm_page_sample(
        &self,
        fingerprint: &LegacyFingerprint,
        related_origins: &[&DirectoryOrigin],
    ) -> Result<bool, Refusal> {
        let (similar, different): (Vec<_>, Vec<_>) =
            (self.list_peer_samples(fingerprint).into_iter())
                .filter_map(|other| compare_samples(&fingerprint.page_sample, other))
                .partition(|is_similar| *is_similar);
        let is_ahead = has_pages_ahead_of_logs(fingerprint, related_origins);
        if (different.len() > similar.len() && (different.len() > 1 || self.is_complete()))
            || (self.is_complete() && is_ahead)
        {
            return Err(Refusal::UnrelatedPages);
        }
        let is_empty = fingerprint.page_sample.values().all(|group| group.versions.is_empty());
        Ok((!similar.is_empty() && !is_ahead) || is_empty || self.is_complete())
    }

    /// Returns the directories that share a writer with `fingerprint`, directly or through others.
    fn list_related_origins(&self, fingerprint: &LegacyFingerprint) -> Vec<&DirectoryOrigin> {
        let mut writers = fingerprint.writers.clone();
        let mut remaining: Vec<_> = (self.origins.values())
            .filter_map(|origin| Some((origin, &origin.legacy.as_ref()?.writers)))
            .collect();
        let mut related = Vec::new();
        while let Some(index) = remaining.iter().position(|(_, other)| !other.is_disjoint(&writers))
        {
            let (origin, other_writers) = remaining.swap_remove(index);
            writers.extend(other_writers);
            related.push(origin);
        }
        related
    }
}

/// Lists the log nodes by what their directories hold.
impl fmt::Display for Survey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut names_by_state = BTreeMap::<_, Vec<&str>>::new();
        for (node, name) in &self.names {
            let state = match self.origins.get(node) {
                None => "no answer".to_owned(),
                Some(DirectoryOrigin { incarnation: Some(id), .. }) => format!("incarnation {id}"),
                Some(DirectoryOrigin { legacy: Some(_), .. }) => "data without identity".to_owned(),
                Some(_) => "empty data_dir".to_owned(),
            };
            names_by_state.entry(state).or_default().push(name);
        }
        let parts =
            names_by_state.iter().map(|(state, names)| format!("{state}: {}", names.join(", ")));
        formatter.write_str(&parts.collect::<Vec<_>>().join("; "))
    }
}

/// Refuses page files whose cell map has no password in common with most of `related_origins`.
fn check_map_sample(
    fingerprint: &LegacyFingerprint,
    related_origins: &[&DirectoryOrigin],
) -> Result<(), Refusal> {
    let (different, similar): (Vec<_>, Vec<_>) = (related_origins.iter())
        .filter_map(|origin| Some(&origin.legacy.as_ref()?.map_sample))
        .filter(|sample| !sample.is_empty())
        .partition(|sample| sample.is_disjoint(&fingerprint.map_sample));
    let is_foreign = !fingerprint.map_sample.is_empty() && different.len() > similar.len();
    if is_foreign { Err(Refusal::UnrelatedPages) } else { Ok(()) }
}

/// Returns whether a checkpoint is past the end of its group's log on every node. Pages hold only
/// committed records, and a read quorum of logs has those.
fn has_pages_ahead_of_logs(
    fingerprint: &LegacyFingerprint,
    related_origins: &[&DirectoryOrigin],
) -> bool {
    let logs = related_origins.iter().filter_map(|origin| Some(&origin.legacy.as_ref()?.last_lsns));
    logs.clone().all(|last_lsns| !last_lsns.is_empty())
        && fingerprint.page_sample.iter().any(|(group, sample)| {
            let mut last_lsns = logs.clone().filter_map(|last_lsns| last_lsns.get(group));
            last_lsns.clone().count() >= MIN_HOLDER_COUNT
                && last_lsns.all(|lsn| *lsn < sample.checkpoint_lsn)
        })
}

/// Returns the count and the value of the most common of `values`. The highest value wins a tie.
fn find_most_common<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<(usize, T)> {
    let mut counts = BTreeMap::new();
    for value in values {
        *counts.entry(value).or_default() += 1;
    }
    counts.into_iter().map(|(value, count)| (count, value)).max()
}

#[cfg(test)]
mod tests {
    use celldb_protocol::identity::GroupSample;
    use celldb_protocol::{BootId, GroupId, Lsn};

    use super::*;

    const OLD: CellIncarnation = CellIncarnation(1000);
    const NEW: CellIncarnation = CellIncarnation(2000);

    /// Builds a survey with one character per log node: `-` is absent, `e` is empty, `o` and `n`
    /// hold [`OLD`] and [`NEW`], and a digit is a legacy directory with that writer and the next.
    fn build_survey(layout: &str) -> Survey {
        let build_origin = |index: u32, state: char| {
            let writer = state.to_digit(10).map(u64::from);
            DirectoryOrigin {
                incarnation: BTreeMap::from([('o', OLD), ('n', NEW)]).remove(&state),
                last_change: None,
                proposal: writer.unwrap_or(1 << index),
                legacy: writer.map(|writer| LegacyFingerprint {
                    writers: [BootId(writer), BootId(writer + 1)].into(),
                    salts: [index.into()].into(),
                    map_sample: [].into(),
                    page_sample: [].into(),
                    last_lsns: [].into(),
                }),
            }
        };
        let states = (0..).zip(layout.chars());
        Survey {
            names: states
                .clone()
                .map(|(index, _)| (NodeId(index), format!("log{index}")))
                .collect(),
            zones: states
                .clone()
                .map(|(index, _)| (NodeId(index), (index % 3).to_string()))
                .collect(),
            founders: (0..9).map(NodeId).collect(),
            origins: states
                .filter(|(_, state)| *state != '-')
                .map(|(index, state)| (NodeId(index), build_origin(index, state)))
                .collect(),
            map_members: BTreeMap::new(),
            serving_incarnation: None,
            has_timed_out: true,
        }
    }

    fn decide_for_last_node(layout: &str) -> Result<Decision, Refusal> {
        build_survey(layout).decide_admission(NodeId(layout.len() as u32 - 1))
    }

    #[test]
    fn founders_reach_same_incarnation_one_after_another() {
        let (mut survey, expected) = (build_survey("eeeeeeeee"), CellIncarnation(0x1ff));
        for node in (0..9).map(NodeId) {
            assert_eq!(survey.decide_admission(node), Ok(Decision::Assign(expected)));
            survey.origins.get_mut(&node).unwrap().incarnation = Some(expected);
        }
    }

    #[test]
    fn empty_directory_joins_only_majority_or_serving_cell() {
        for layout in ["-eeeeeeee", "oeeeeeeee", "ooooeeeee", "1111eeeee", "oooo----eoooe"] {
            assert_eq!(decide_for_last_node(layout), Ok(Decision::Wait), "{layout}");
        }
        assert_eq!(decide_for_last_node("nnnnnoooe"), Ok(Decision::Assign(NEW)));
        let survey = Survey { serving_incarnation: Some(NEW), ..build_survey("ennnn----") };
        assert_eq!(survey.decide_admission(NodeId(0)), Ok(Decision::Assign(NEW)));
    }

    #[test]
    fn empty_directory_joins_majority_of_current_map_members() {
        for (members, expected) in [
            (&[0, 1, 2, 4, 5, 6, 7, 8, 9][..], Decision::Assign(NEW)),
            (&[0, 1, 4, 5, 6, 7, 8], Decision::Assign(NEW)),
            (&[0, 1, 2, 3, 4, 5, 6, 7, 8], Decision::Wait),
        ] {
            let members = BTreeSet::from_iter(members.iter().copied().map(NodeId));
            let map_members = (5..11).map(|node| (NodeId(node), members.clone())).collect();
            let survey = Survey { map_members, ..build_survey("----ennnnnn") };
            assert_eq!(survey.decide_admission(NodeId(4)), Ok(expected), "{members:?}");
        }
    }

    #[test]
    fn refuses_pages_that_are_ahead_of_every_log() {
        for (checkpoint_lsn, expected) in
            [(8, Ok(Decision::Assign(CellIncarnation(1)))), (9, Err(Refusal::UnrelatedPages))]
        {
            let mut survey = build_survey("111111111");
            for (node, origin) in &mut survey.origins {
                origin.legacy.as_mut().unwrap().last_lsns.insert(GroupId(1), Lsn(node.0.into()));
            }
            let sample = GroupSample {
                checkpoint_lsn: Lsn(checkpoint_lsn),
                is_in_log: false,
                versions: Vec::new(),
                max_unlisted_lsn: None,
                digests: [].into(),
            };
            let legacy = survey.origins.get_mut(&NodeId(0)).unwrap().legacy.as_mut().unwrap();
            legacy.page_sample.insert(GroupId(1), sample);
            assert_eq!(survey.decide_admission(NodeId(0)), expected);
        }
    }

    #[test]
    fn assigned_directory_needs_write_quorum_and_yields_to_majority() {
        assert_eq!(decide_for_last_node("ooo--nnnn"), Ok(Decision::Admit(NEW)));
        assert_eq!(decide_for_last_node("eee---nnn"), Ok(Decision::Wait));
        assert_eq!(decide_for_last_node("oooo-nnnn"), Ok(Decision::Wait));
        let expected = Err(Refusal::Incarnation { expected: NEW, actual: OLD });
        assert_eq!(decide_for_last_node("nnnnnoooo"), expected);
    }

    /// Every third node is in the same zone.
    #[test]
    fn excluded_zone_neither_outvotes_cell_nor_is_admitted() {
        for (layout, expected) in [
            ("o--o--o--o--o--o-n", Ok(Decision::Wait)),
            ("oo-o--o--o--onnonn", Ok(Decision::Admit(NEW))),
            ("-o-o--o--o--o--o", Ok(Decision::Wait)),
            ("onnonnonno--o", Err(Refusal::Incarnation { expected: NEW, actual: OLD })),
        ] {
            assert_eq!(decide_for_last_node(layout), expected, "{layout}");
        }
    }

    #[test]
    fn adopts_only_legacy_directory_that_shares_history_with_cell() {
        for layout in ["----11111", "11111---2", "1111222e3", "11111----234"] {
            let expected = Ok(Decision::Assign(CellIncarnation(1)));
            assert_eq!(decide_for_last_node(layout), expected, "{layout}");
        }
        for layout in ["1111-2222", "11111-----34"] {
            assert_eq!(decide_for_last_node(layout), Ok(Decision::Wait), "{layout}");
        }
        for layout in ["111117777", "nnnnn1111", "1111111117"] {
            assert_eq!(decide_for_last_node(layout), Err(Refusal::UnrelatedData), "{layout}");
        }
    }

    #[test]
    fn refuses_copy_whose_original_answers_last() {
        let (original, copy) = (NodeId(0), NodeId(8));
        let mut survey = Survey { has_timed_out: false, ..build_survey("---111111") };
        assert_eq!(survey.decide_admission(copy), Ok(Decision::Wait));
        survey.origins.insert(original, survey.origins[&copy].clone());
        assert_eq!(survey.decide_admission(copy), Err(Refusal::Copy("log0".to_owned())));
    }
}
