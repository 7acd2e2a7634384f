//! The life cycle of one fault under the history workload.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Context;
use celldb_control::status::RegionStatus;
use rand::rngs::SmallRng;
use serde::Serialize;

use super::{FaultKind, LocalCell, PROMISED_RECOVERY_TIME};
use crate::history::HistoryRun;

#[derive(Debug, Serialize)]
pub struct FaultResult {
    pub kind: FaultKind,
    pub victims: String,
    /// From the injection until every database had committed a new write, with the fault in place.
    pub writable_seconds: f64,
    /// From the end of the fault until every replica had caught up.
    pub healthy_seconds: f64,
    /// The most epochs that any one group went through. Many would mean a fight over ownership.
    pub max_epoch_count: u64,
}

impl fmt::Display for FaultResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, victims, writable_seconds, healthy_seconds, max_epoch_count } = self;
        write!(
            formatter,
            "{kind:<24}writable after {writable_seconds:4.1} s, healthy {healthy_seconds:4.1} s \
             after healing, new epochs per group <= {max_epoch_count} ({victims})"
        )
    }
}

/// Injects a fault and keeps it for at least `min_duration`. Fails unless every database accepts
/// writes during the fault, and the cell becomes healthy after it.
pub async fn run_fault(
    cell: &LocalCell,
    clients: &HistoryRun,
    kind: FaultKind,
    min_duration: Duration,
    random: &mut SmallRng,
) -> anyhow::Result<FaultResult> {
    let status_before = cell.wait_until_healthy().await?;
    let victims =
        kind.inject(cell, random).await.with_context(|| format!("cannot inject {kind}"))?;
    let wait_until_writable = async |phase| {
        let result = clients.wait_until_writable(PROMISED_RECOVERY_TIME).await;
        cell.check_no_crash().and(result).with_context(|| format!("{phase} {kind} ({victims})"))
    };
    let writable_time = wait_until_writable("during").await?;
    tokio::time::sleep(min_duration.saturating_sub(writable_time)).await;
    cell.heal()?;
    let heal_time = Instant::now();
    let status_after =
        cell.wait_until_healthy().await.with_context(|| format!("after {kind} ({victims})"))?;
    let healthy_seconds = heal_time.elapsed().as_secs_f64();
    wait_until_writable("after").await?;
    let max_epoch_count = count_new_epochs(&status_before, &status_after).max().unwrap_or(0);
    Ok(FaultResult {
        kind,
        victims,
        writable_seconds: writable_time.as_secs_f64(),
        healthy_seconds,
        max_epoch_count,
    })
}

/// Returns, for each group, the number of takeovers or new generations between the two statuses.
pub fn count_new_epochs<'a>(
    before: &'a RegionStatus,
    after: &'a RegionStatus,
) -> impl Iterator<Item = u64> {
    let [before, after] =
        [before, after].map(|status| status.cells.iter().flat_map(|cell| &cell.groups));
    // A repair starts new generations, whose counters are unrelated to the earlier ones.
    before.zip(after).map(|(before, after)| {
        match after.generation.saturating_sub(before.generation) {
            0 => after.epoch_counter.saturating_sub(before.epoch_counter),
            generation_count => generation_count.into(),
        }
    })
}
