//! Runs programs in every order of their statements, commits and lock waits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::{SqlResult, SqlState};
use celldb_transaction::locks::{LockOwner, LockTarget, LockWaiter};
use celldb_transaction::memory::MemoryDatabase;
use celldb_transaction::*;
use corosensei::{Coroutine, Yielder};

use crate::client::*;

/// Its argument is its index among the programs. An error is a rollback.
pub type Program = fn(&Session, i64) -> SqlResult<()>;
pub type State = [Vec<TestRow>; 2];

#[derive(Clone, Debug, Default, PartialEq)]
struct Trace {
    results: Vec<Result<Vec<TestRow>, SqlState>>,
    ids: Vec<i64>,
}

pub struct Session<'a> {
    pub transaction: Transaction,
    trace: RefCell<Trace>,
    yield_turn: &'a dyn Fn(),
    allocate_id: &'a dyn Fn(usize) -> i64,
}

impl Session<'_> {
    pub fn run_statement(
        &self,
        statement: impl Fn(&dyn RowStore) -> SqlResult<Vec<TestRow>>,
    ) -> SqlResult<Vec<TestRow>> {
        (self.yield_turn)();
        let result = self.transaction.run_statement(&*CONTEXT, || statement(&self.transaction));
        self.trace.borrow_mut().results.push(result.clone().map_err(|error| error.state));
        result
    }

    pub fn obtain_id(&self) -> SqlResult<i64> {
        self.run_statement(|store| {
            let _command = store.begin_command(CommandKind::Plain, &[], &*CONTEXT)?;
            self.transaction.freeze_snapshot().map(|()| Vec::new())
        })?;
        let ids = &mut self.trace.borrow_mut().ids;
        ids.push((self.allocate_id)(ids.len()));
        Ok(ids[ids.len() - 1])
    }

    /// Returns whether the commit has written anything.
    fn run_program(
        self,
        database: &MemoryDatabase,
        program: Program,
        index: usize,
    ) -> SqlResult<(Trace, bool)> {
        program(&self, index as i64)?;
        (self.yield_turn)();
        Ok((self.trace.take(), database.commit(self.transaction, &*CONTEXT)?.is_some()))
    }
}

struct CoroutineHost {
    owner: Rc<LockOwner>,
    yielder: *const Yielder<(), ()>,
}

impl LockWaiter for CoroutineHost {
    fn get_monotonic_time(&self) -> Duration {
        Duration::ZERO
    }

    fn suspend_session(&self, _: &LockOwner, _: Duration) -> SqlResult<()> {
        // SAFETY: only the transaction calls its host, and it exists only within the coroutine.
        unsafe { &*self.yielder }.suspend(());
        Ok(())
    }
}

impl TransactionHost for CoroutineHost {
    fn get_lock_owner(&self) -> Rc<LockOwner> {
        self.owner.clone()
    }

    fn begin_lock_wait(&self, _: LockTarget) -> Option<Duration> {
        None
    }
}

/// Numbers of schedules.
#[derive(Debug, Default)]
pub struct Counts {
    pub total: usize,
    pub with_wait: usize,
    /// With 40001 or 40P01.
    pub with_abort: usize,
    pub with_anomaly: usize,
    /// One that equals no serial execution. It is sought only at `SERIALIZABLE`.
    pub non_serial_schedule: Option<Vec<usize>>,
}

#[derive(Clone, Copy)]
pub struct Workload {
    pub programs: &'static [Program],
    /// Takes the final state and the number of commits.
    pub invariant: fn(&State, i64) -> bool,
}

const INITIAL_ROWS: [(TableId, TestRow); 4] = [
    (ACCOUNTS, [0, 0, 0, 1]),
    (ACCOUNTS, [1, 0, 1, 1]),
    (ACCOUNTS, [2, 0, 2, 1]),
    (ENTRIES, [0, 0, 0, 0]),
];

/// The index of a program, its trace, and whether it has written anything.
type Commit = (usize, Trace, bool);

impl Workload {
    pub fn explore_schedules(self, isolation: Isolation, limits: Limits) -> Counts {
        let (mut counts, mut prefixes) = (Counts::default(), vec![Vec::new()]);
        while let Some(mut schedule) = prefixes.pop() {
            let database = create_database(limits, &INITIAL_ROWS);
            let (commits, last_id) =
                (Rc::<RefCell<Vec<Commit>>>::default(), Rc::new(Cell::new(10)));
            let (has_abort, mut has_wait) = (Rc::new(Cell::new(false)), false);
            let mut tasks = Vec::new();
            for (index, &program) in self.programs.iter().enumerate() {
                let owner = Rc::new(LockOwner::default());
                let shared = (
                    database.clone(),
                    commits.clone(),
                    last_id.clone(),
                    has_abort.clone(),
                    owner.clone(),
                );
                let mut task = Coroutine::new(move |yielder: &Yielder<(), ()>, ()| {
                    let (database, commits, last_id, has_abort, owner) = shared;
                    let options = TransactionOptions { isolation, is_read_only: false };
                    let session = Session {
                        transaction: database
                            .begin_with_host(options, Rc::new(CoroutineHost { owner, yielder })),
                        trace: RefCell::default(),
                        yield_turn: &|| yielder.suspend(()),
                        allocate_id: &|_| last_id.replace(last_id.get() + 1),
                    };
                    match session.run_program(&database, program, index) {
                        Ok((trace, is_writer)) => {
                            commits.borrow_mut().push((index, trace, is_writer))
                        }
                        Err(error) if error.state.as_str().starts_with("40") => has_abort.set(true),
                        Err(error) => assert!(error.state.as_str().starts_with("23"), "{error}"),
                    }
                });
                task.resume(());
                tasks.push((task, owner));
            }
            for step in 0.. {
                let open = Vec::from_iter((0..tasks.len()).filter(|&index| !tasks[index].0.done()));
                if open.is_empty() {
                    break;
                }
                assert!(step < 200, "undetected deadlock: schedule={schedule:?}");
                if step == schedule.len() {
                    let mut ready =
                        open.iter().copied().filter(|&index| !tasks[index].1.is_waiting());
                    // If all wait, each in turn checks for a deadlock.
                    let next = ready.next().unwrap_or(open[step % open.len()]);
                    prefixes.extend(ready.map(|index| [&schedule[..], &[index]].concat()));
                    schedule.push(next);
                }
                let (task, owner) = &mut tasks[schedule[step]];
                task.resume(());
                has_wait |= owner.is_waiting();
            }
            assert_eq!(database.get_manager().locks.list_locks(), [], "schedule={schedule:?}");
            let (state, commits) = (read_state(&database), commits.take());
            if isolation == Isolation::Serializable && !self.is_serializable(&commits, &state) {
                counts.non_serial_schedule = Some(schedule);
            }
            counts.total += 1;
            counts.with_wait += usize::from(has_wait);
            counts.with_abort += usize::from(has_abort.get());
            counts.with_anomaly += usize::from(!(self.invariant)(&state, commits.len() as i64));
        }
        println!("{isolation:?}: {counts:?}");
        counts
    }

    /// The writers must be in commit order, and each reader after some of those that precede it.
    fn is_serializable(self, commits: &[Commit], state: &State) -> bool {
        let run_serially = |writer_count: usize, reader: Option<&Commit>| {
            let database = create_database(Limits::default(), &INITIAL_ROWS);
            let writers = commits[..writer_count].iter().filter(|(.., is_writer)| *is_writer);
            let has_equal_traces = writers.chain(reader).all(|(index, expected, _)| {
                let session = Session {
                    transaction: database.begin(Isolation::Serializable),
                    trace: RefCell::default(),
                    yield_turn: &|| (),
                    allocate_id: &|index| expected.ids.get(index).copied().unwrap_or(0),
                };
                session
                    .run_program(&database, self.programs[*index], *index)
                    .is_ok_and(|(trace, _)| trace == *expected)
            });
            has_equal_traces.then(|| read_state(&database))
        };
        run_serially(commits.len(), None).as_ref() == Some(state)
            && commits.iter().enumerate().all(|(index, commit)| {
                commit.2 || (0..=index).any(|count| run_serially(count, Some(commit)).is_some())
            })
    }
}

pub fn read_state(database: &MemoryDatabase) -> State {
    let transaction = database.begin(Isolation::ReadCommitted);
    [ACCOUNTS, ENTRIES].map(|table_id| {
        select_rows(&transaction, CommandKind::Plain, Search::new(table_id, ID, ANY)).unwrap()
    })
}
