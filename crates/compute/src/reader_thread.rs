//! Runs reader threads for the busiest database, while the event loop is short of time.
//!
//! A reader is woken once per turn of the event loop. A node with time to spare is cheaper without
//! readers, and a database with few requests at once is faster.

use std::rc::Rc;

use celldb_engine::{Database, EngineOptions, dedicate_thread};
use celldb_event_loop::spawn_event_loop;
use celldb_protocol::DatabaseId;
use celldb_session::{Reader, SessionServer};
use tokio::task::JoinHandle;

/// Readers start at this load of the event loop and this many active sessions of one database.
const START_LOAD: f32 = 0.8;
const START_SESSION_COUNT: usize = 16;
/// They stop after [`STOP_SAMPLE_COUNT`] consecutive samples below either of these.
const STOP_LOAD: f32 = 0.55;
const STOP_SESSION_COUNT: usize = 8;
const STOP_SAMPLE_COUNT: u32 = 20;

/// The event loop cannot pass on more look-ups than this many readers answer.
const READER_COUNT: usize = 3;
/// For each reader.
const WORKING_MEMORY_BYTES: usize = 32 << 20;

/// Decides which database has the readers.
#[derive(Default)]
struct ReaderPolicy {
    database: Option<DatabaseId>,
    quiet_sample_count: u32,
}

impl ReaderPolicy {
    /// `busiest` is a database and the number of its active sessions.
    fn handle_sample(&mut self, load: f32, busiest: Option<(DatabaseId, usize)>) {
        let find_database = |min_load, min_session_count| {
            let (database, session_count) = busiest?;
            (load >= min_load && session_count >= min_session_count).then_some(database)
        };
        let is_needed = self.database == find_database(STOP_LOAD, STOP_SESSION_COUNT);
        self.quiet_sample_count = if is_needed { 0 } else { self.quiet_sample_count + 1 };
        if self.database.is_none() || self.quiet_sample_count >= STOP_SAMPLE_COUNT {
            *self = Self {
                database: find_database(START_LOAD, START_SESSION_COUNT),
                quiet_sample_count: 0,
            };
        }
    }
}

/// Dropping it ends the threads.
struct RunningReader {
    database: Database,
    sender_task: JoinHandle<()>,
}

impl Drop for RunningReader {
    fn drop(&mut self) {
        self.sender_task.abort();
    }
}

pub(crate) struct ReaderThread {
    sessions: Rc<SessionServer>,
    options: EngineOptions,
    policy: ReaderPolicy,
    reader: Option<RunningReader>,
    /// They outlive `reader` by up to one batch.
    threads: Vec<std::thread::JoinHandle<()>>,
}

impl ReaderThread {
    pub fn new(sessions: Rc<SessionServer>, node_options: EngineOptions) -> Self {
        let options = EngineOptions { working_memory_bytes: WORKING_MEMORY_BYTES, ..node_options };
        Self {
            sessions,
            options,
            policy: ReaderPolicy::default(),
            reader: None,
            threads: Vec::new(),
        }
    }

    /// Starts or stops the threads. `load` is the part of the time in which the event loop had work.
    pub fn handle_load(&mut self, load: f32) {
        let busiest = self.sessions.find_busiest_database();
        self.policy.handle_sample(
            load,
            busiest.as_ref().map(|(database, count)| (database.get_id(), *count)),
        );
        let chosen_id = self.policy.database;
        let is_chosen =
            |database: &Database| chosen_id == Some(database.get_id()) && !database.is_closed();
        self.reader.take_if(|reader| !is_chosen(&reader.database));
        if self.threads.iter().all(|thread| thread.is_finished())
            && let Some((database, _)) = busiest.filter(|(database, _)| is_chosen(database))
        {
            self.start_readers(database);
        }
    }

    fn start_readers(&mut self, database: Database) {
        let (readers, sender) = self.sessions.attach_readers(&database, READER_COUNT);
        let start_thread = |reader: Reader| {
            let (id, options) = (database.get_id(), self.options.clone());
            let thread = spawn_event_loop("reader", async move || {
                dedicate_thread(id);
                reader.run(options).await;
            });
            thread.inspect_err(|error| tracing::warn!("cannot start a reader thread: {error}")).ok()
        };
        self.threads = readers.into_iter().filter_map(start_thread).collect();
        self.reader =
            Some(RunningReader { database, sender_task: tokio::task::spawn_local(sender) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_a_busy_database_on_a_busy_event_loop() {
        let mut policy = ReaderPolicy::default();
        let mut add_samples = |sample_count, load, database, session_count| {
            for _ in 0..sample_count {
                policy.handle_sample(load, Some((DatabaseId(database), session_count)));
            }
            policy.database.map(|database| database.0)
        };
        assert_eq!(add_samples(100, 0.7, 1, 100), None, "the event loop has time");
        assert_eq!(add_samples(100, 1.0, 1, 4), None, "few closed-loop clients");
        assert_eq!(add_samples(1, 0.9, 1, 100), Some(1));
        assert_eq!(add_samples(100, 0.6, 1, 10), Some(1), "the reader has lowered the load");
        assert_eq!(add_samples(STOP_SAMPLE_COUNT - 1, 0.9, 2, 100), Some(1));
        assert_eq!(add_samples(1, 0.9, 2, 100), Some(2));
        assert_eq!(add_samples(STOP_SAMPLE_COUNT, 0.5, 2, 100), None);
    }
}
