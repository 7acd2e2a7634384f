//! Predicts, from a statement, the rows on which its transaction would get 40001.
//!
//! The predictor has only hashes and row ids, and a wrong prediction only changes the order in which
//! transactions run. `journal/row-reservations.md` compares it with other designs.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use celldb_sql_executor::Plan;
use celldb_sql_types::Value;
use celldb_transaction::{RowId, TableId};
use rustc_hash::{FxHashMap, FxHasher};
use smallvec::SmallVec;
use tokio::time::Instant;

/// A row is predicted from this score on. Its retry confirms any feature of a failed statement, so
/// that takes a second transaction.
const MIN_PREDICTED_SCORE: u8 = 3;
const MAX_SCORE: u8 = 16;
/// A use of the row adds 1, so a feature keeps predicting a row only with a precision above 80%.
const MISPREDICTION_PENALTY: u8 = 4;
const MAX_FEATURE_ROW_COUNT: usize = 4;
const MAX_PARAMETER_FEATURE_COUNT: usize = 16;
pub(crate) const MAX_RETRY_ROW_COUNT: usize = 8;
const MAX_SESSION_SCORE: i8 = 8;
/// Reservations block a row's ordinary writers for at most one part in this many of the time.
const WRITER_DELAY_DIVISOR: u32 = 3;
/// The share of this much earlier time, if unused, can be used at once.
const MAX_UNUSED_TIME: Duration = Duration::from_millis(500);
const MAX_COOLDOWN: Duration = Duration::from_secs(4);
/// With full generations, the maps take about 2 MiB.
const MAX_GENERATION_LENGTH: usize = 1792;

pub(crate) type RowKey = (TableId, RowId);
pub(crate) type RowList = SmallVec<[RowKey; 2]>;

/// The hashes by which later statements are found to resemble one.
pub(crate) struct StatementFeatures {
    /// The role, the command, the tables and the number of parameters. A role therefore reserves only
    /// rows that its own transactions have requested to lock.
    pub shape: u64,
    /// All of the statement, which a retry on any session repeats.
    pub fingerprint: u64,
    /// `shape` alone, with the text, and with each parameter.
    features: SmallVec<[u64; 8]>,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = FxHasher::default();
    value.hash(&mut hasher);
    hasher.finish()
}

impl StatementFeatures {
    pub fn new(plan: &Plan, text: &str, parameters: &[Value]) -> Self {
        let tables = plan.get_table_locks().iter();
        let table_hash =
            tables.fold(0, |hash, lock| compute_hash((hash, lock.table_id, lock.mode)));
        let role_id = plan.get_catalog().get_role_id();
        let shape = compute_hash((role_id, plan.get_command(), table_hash, parameters.len()));
        let text_feature = compute_hash((shape, text));
        let parameter_features = (parameters.iter().take(MAX_PARAMETER_FEATURE_COUNT).enumerate())
            .map(|parameter| compute_hash((shape, parameter)));
        Self {
            shape,
            fingerprint: compute_hash((text_feature, parameters)),
            features: [shape, text_feature].into_iter().chain(parameter_features).collect(),
        }
    }

    fn get_parameter_features(&self) -> &[u64] {
        &self.features[2..]
    }
}

/// A map that drops the entries that have not been used for longest.
#[derive(Default)]
struct GenerationalMap<T> {
    current: FxHashMap<u64, T>,
    previous: FxHashMap<u64, T>,
}

impl<T: Default> GenerationalMap<T> {
    fn find_entry(&mut self, key: u64) -> Option<&mut T> {
        match self.previous.contains_key(&key) {
            true => Some(self.get_or_insert(key)),
            false => self.current.get_mut(&key),
        }
    }

    fn get_or_insert(&mut self, key: u64) -> &mut T {
        let value = self.previous.remove(&key);
        if self.current.len() >= MAX_GENERATION_LENGTH && !self.current.contains_key(&key) {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.entry(key).or_insert_with(|| value.unwrap_or_default())
    }

    fn remove(&mut self, key: u64) -> Option<T> {
        self.current.remove(&key).or_else(|| self.previous.remove(&key))
    }
}

#[derive(Default)]
struct ShapeStatistics {
    /// The moving average of the time from the statement to the end of its transaction.
    duration: Duration,
    /// Negative if the next transaction of a session that has failed tends to use other rows.
    session_score: i8,
}

/// The rows that the retry of a failed transaction reserves.
#[derive(Clone)]
pub(crate) struct RetryHint {
    pub shape: u64,
    pub fingerprint: u64,
    /// The first is the one on which it has failed.
    pub rows: RowList,
    /// The time from the statement to the failure.
    pub duration: Duration,
}

#[derive(Default)]
pub(crate) struct ConflictPredictor {
    shapes: GenerationalMap<ShapeStatistics>,
    /// The rows on which statements with a feature have failed, each with its score.
    feature_rows: GenerationalMap<SmallVec<[(RowKey, u8); 1]>>,
    /// By row.
    cooldown_end_times: GenerationalMap<Option<Instant>>,
    /// By fingerprint.
    retry_rows: GenerationalMap<RowList>,
    /// By shape and row: for each parameter, the feature that usually precedes a use of the row, and
    /// its score.
    usual_parameters: GenerationalMap<Vec<(u64, u8)>>,
}

impl ConflictPredictor {
    /// Returns the usual remaining duration of a transaction, if one has failed after `shape`.
    pub fn find_duration(&mut self, shape: u64) -> Option<Duration> {
        self.shapes.find_entry(shape).map(|statistics| statistics.duration)
    }

    /// Returns the rows of the failed transaction that `statement` is likely to repeat, only once.
    /// `session_hint` is from the previous transaction of the same session.
    pub fn take_retry_rows(
        &mut self,
        statement: &StatementFeatures,
        session_hint: Option<&RetryHint>,
    ) -> RowList {
        let shared_rows = self.retry_rows.remove(statement.fingerprint);
        let is_session_reliable =
            self.shapes.find_entry(statement.shape).is_some_and(|shape| shape.session_score >= 0);
        match session_hint {
            Some(hint) if hint.fingerprint == statement.fingerprint => hint.rows.clone(),
            Some(hint)
                if shared_rows.is_none()
                    && is_session_reliable
                    && self.matches_usual_parameters(statement, hint.rows[0]) =>
            {
                hint.rows.clone()
            }
            _ => shared_rows.unwrap_or_default(),
        }
    }

    pub fn predict_rows(&mut self, statement: &StatementFeatures) -> RowList {
        let mut rows = RowList::new();
        for &feature in &statement.features {
            let scores = self.feature_rows.find_entry(feature).into_iter().flatten();
            rows.extend(scores.filter(|entry| entry.1 >= MIN_PREDICTED_SCORE).map(|entry| entry.0));
        }
        rows.retain(|row| self.matches_usual_parameters(statement, *row));
        rows
    }

    /// Returns false if a parameter has one value in over 80% of the uses of `row`, and another in
    /// `statement`. That parameter probably selects the row, however well the other features predict it.
    fn matches_usual_parameters(&mut self, statement: &StatementFeatures, row: RowKey) -> bool {
        let entries = self.usual_parameters.find_entry(compute_hash((statement.shape, row)));
        (entries.into_iter().flatten().zip(statement.get_parameter_features()))
            .all(|((usual, score), feature)| usual == feature || *score < MIN_PREDICTED_SCORE)
    }

    fn record_parameters(&mut self, statement: &StatementFeatures, row: RowKey) {
        let features = statement.get_parameter_features();
        let entries = self.usual_parameters.get_or_insert(compute_hash((statement.shape, row)));
        entries.resize(features.len(), (0, 0));
        for ((usual, score), &feature) in entries.iter_mut().zip(features) {
            if *usual == feature {
                *score = (*score + 1).min(MAX_SCORE);
            } else if *score > MISPREDICTION_PENALTY {
                *score -= MISPREDICTION_PENALTY;
            } else {
                (*usual, *score) = (feature, 1);
            }
        }
    }

    /// Learns that the transaction of `statement` has failed on the first of `rows` after `duration`.
    pub fn record_failure(
        &mut self,
        statement: &StatementFeatures,
        rows: RowList,
        duration: Duration,
    ) -> RetryHint {
        self.shapes.get_or_insert(statement.shape).add_duration(duration);
        self.record_parameters(statement, rows[0]);
        for &feature in &statement.features {
            let scores = self.feature_rows.get_or_insert(feature);
            if let Some((_, score)) = scores.iter_mut().find(|(row, _)| *row == rows[0]) {
                *score = (*score + 1).min(MAX_SCORE);
            } else if scores.len() < MAX_FEATURE_ROW_COUNT {
                scores.push((rows[0], 1));
            } else {
                scores.iter_mut().for_each(|(_, score)| *score -= 1);
                scores.retain(|(_, score)| *score > 0);
            }
        }
        self.retry_rows.get_or_insert(statement.fingerprint).clone_from(&rows);
        RetryHint { shape: statement.shape, fingerprint: statement.fingerprint, rows, duration }
    }

    /// Learns that the transaction of `statement` has ended without a conflict after `duration`, and
    /// which rows it has needed unchanged.
    pub fn record_success(
        &mut self,
        statement: &StatementFeatures,
        is_used: impl Fn(RowKey) -> bool,
        duration: Duration,
    ) {
        let Some(statistics) = self.shapes.find_entry(statement.shape) else { return };
        statistics.add_duration(duration);
        self.update_scores(statement, is_used);
    }

    /// Learns that no reservation at `statement` has led, or could have led, to a commit.
    pub fn record_misprediction(&mut self, statement: &StatementFeatures) {
        self.update_scores(statement, |_| false);
    }

    fn update_scores(&mut self, statement: &StatementFeatures, is_used: impl Fn(RowKey) -> bool) {
        let mut used_rows = RowList::new();
        for &feature in &statement.features {
            let Some(scores) = self.feature_rows.find_entry(feature) else { continue };
            scores.retain(|(row, score)| {
                let is_used = is_used(*row);
                if is_used && !used_rows.contains(row) {
                    used_rows.push(*row);
                }
                *score = match is_used {
                    true => (*score + 1).min(MAX_SCORE),
                    false => score.saturating_sub(MISPREDICTION_PENALTY),
                };
                *score > 0
            });
            if scores.is_empty() {
                self.feature_rows.remove(feature);
            }
        }
        used_rows.into_iter().for_each(|row| self.record_parameters(statement, row));
    }

    /// Returns the time until `row` may be reserved again.
    pub fn get_cooldown(&mut self, row: RowKey) -> Duration {
        let end_time = self.cooldown_end_times.find_entry(compute_hash(row)).and_then(|time| *time);
        end_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    }

    /// Learns that a reservation of `row` has blocked its ordinary writers for `delay`.
    pub fn record_writer_delay(&mut self, row: RowKey, delay: Duration) {
        let now = Instant::now();
        let earliest_time = now.checked_sub(delay + MAX_UNUSED_TIME).unwrap_or(now);
        let end_time = self.cooldown_end_times.get_or_insert(compute_hash(row));
        let start_time = end_time.map_or(earliest_time, |time| time.max(earliest_time));
        *end_time = Some((start_time + delay * WRITER_DELAY_DIVISOR).min(now + MAX_COOLDOWN));
    }

    /// Learns whether a session's transaction has used the row on which its previous one had failed.
    pub fn record_session_retry(&mut self, shape: u64, is_same_row: bool) {
        if let Some(ShapeStatistics { session_score, .. }) = self.shapes.find_entry(shape) {
            let change = if is_same_row { 1 } else { -1 };
            *session_score = (*session_score + change).clamp(-MAX_SESSION_SCORE, MAX_SESSION_SCORE);
        }
    }
}

impl ShapeStatistics {
    fn add_duration(&mut self, duration: Duration) {
        self.duration = match self.duration.is_zero() {
            true => duration,
            false => (self.duration * 7 + duration) / 8,
        };
    }
}
