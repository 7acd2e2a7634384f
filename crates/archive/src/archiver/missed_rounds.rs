//! Makes up for the rounds that no writer ran, so that their times can be restored.
//!
//! A head fixes the times of its records permanently, so a writer that cannot date some of them
//! waits for the members that have not replied yet, or have not confirmed their samples yet.

use std::collections::BTreeSet;
use std::time::Duration;

use celldb_protocol::history::EpochSpan;
use tracing::warn;

use super::cell_view::CellView;
use super::downtime::merge_downtimes;
use super::get_time_tolerance;
use super::sample_client::SampleQuery;
use super::timeline::{MIN_REPLICA_COUNT, Observation, has_undated_records, merge_samples};
use super::writer::GroupWriter;

/// Counts from the round's view, so the groups that share a node's client wait concurrently.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(15);
/// The attempts that a group gets even if its turn comes after `MEMBER_TIMEOUT`. They take 3 s.
const MIN_ATTEMPT_COUNT: u32 = 15;

impl GroupWriter {
    /// Returns `polled` and the earlier observations since the last round that `span` decides, oldest
    /// first.
    pub(super) async fn add_missed_observations(
        &self,
        view: &CellView,
        span: EpochSpan,
        polled: Vec<Observation>,
    ) -> Vec<Observation> {
        let tolerance = get_time_tolerance(&self.archiver.cell.settings);
        let is_sufficient = |observations: &[_]| {
            !has_undated_records(&self.state.borrow(), observations, tolerance)
        };
        if is_sufficient(&polled) {
            return polled;
        }
        let (group, last_time) = (self.group, self.state.borrow().time);
        let polled_nodes =
            BTreeSet::from_iter(view.get_replicas(group).iter().map(|&(node, _)| node));
        // A view lacks the members that were slower than most nodes.
        let members = view.map.groups[&group].members.iter().map(|member| member.node);
        let members = BTreeSet::from_iter(members);
        let all_nodes = &polled_nodes | &members;
        let mut client = self.archiver.sample_client.lock().await;
        let (mut query, mut attempt_count) = (client.start_query(group, last_time, view.clock), 0);
        loop {
            query
                .request_samples(if attempt_count == 0 { &polled_nodes } else { &all_nodes })
                .await;
            attempt_count += 1;
            let mut observations = self.merge_replies(&query, view);
            observations.retain(|missed| {
                missed.is_decided(span)
                    && last_time < missed.start_time
                    && polled.last().is_some_and(|newest| missed.end_time < newest.end_time)
            });
            observations.extend(&polled);
            observations.sort_by_key(|observation| observation.end_time);
            if is_sufficient(&observations) {
                return observations;
            }
            let is_turn_complete = attempt_count >= MIN_ATTEMPT_COUNT
                || (polled_nodes.len() > MIN_REPLICA_COUNT
                    && query.has_prompt_replies(&polled_nodes));
            let has_timed_out = view.clock.get_current_time() >= view.time + MEMBER_TIMEOUT;
            let unconfirmed_nodes = &query.list_unconfirmed_nodes() & &members;
            if !unconfirmed_nodes.is_empty() && !has_timed_out {
                query.refresh_samples(&unconfirmed_nodes).await;
            } else if query.has_prompt_replies(&all_nodes) || (has_timed_out && is_turn_complete) {
                warn!(%group, "some times since {last_time} lack samples and cannot be restored");
                return observations;
            }
        }
    }

    fn merge_replies(&self, query: &SampleQuery, view: &CellView) -> Vec<Observation> {
        let (state, mut downtimes) = (self.state.borrow(), query.list_downtimes());
        // A flush before the last round dates no record that the round lacks: its clock may have been slow.
        for downtime in downtimes.values_mut() {
            if downtime.first_time <= state.time
                && downtime.log_end.tail_lsn > state.cursor.last_lsn
            {
                downtime.first_time = downtime.last_time;
            }
        }
        let mut observations = merge_samples(query.list_samples());
        observations.extend(merge_downtimes(&downtimes, &view.map.groups[&self.group].members));
        observations
    }
}
